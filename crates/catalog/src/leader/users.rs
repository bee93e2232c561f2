//! Creates, changes and drops users, on behalf of an actor whose roles are read in the same atomic step.

use super::Catalog;
use super::commands::{CommandResult, Failure, build_rejection, reject_command};
use super::waiters::{Condition, Outcome};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{
    Actor, Entry, EntryKey, Feed, History, MAX_ROLE_COUNT, NamesPosition, Reply, Role, RoleGrant, ScramVerifier, User,
    UserChange, UserFieldVersions, UserId,
};
use hearthdb_protocol::service::LeaderContext;
use std::collections::BTreeSet;
use std::sync::Arc;

const USER_EXISTS_CODE: i32 = 51003;

pub fn is_root(user: &User) -> bool {
    user.roles.iter().any(|grant| grant.role == Role::Root)
}

fn can_manage_user(actor: &User, user: &User) -> bool {
    actor.can_manage_user(&user.roles, user.auto_create_region.is_some())
}

pub fn build_grant_key(grant: &RoleGrant) -> (Role, &str) {
    (grant.role, &grant.database_pattern)
}

pub fn index_grants(grants: &[RoleGrant]) -> BTreeSet<(Role, &str)> {
    grants.iter().map(build_grant_key).collect()
}

/// Returns `old_user` as `change` at `position` leaves it, or `None` if `change` is not an update.
fn build_updated_user(
    old_user: &User,
    change: &UserChange,
    history: &History,
    position: NamesPosition,
) -> Option<User> {
    let (verifier, new_roles, auto_create_region) = match change {
        UserChange::Create { .. } | UserChange::Drop => return None,
        UserChange::Update { verifier, roles, auto_create_region } => (verifier, roles.clone(), auto_create_region),
        UserChange::GrantRoles(grants) => {
            let mut known_grants = index_grants(&old_user.roles);
            let new_grants = grants.iter().filter(|grant| known_grants.insert(build_grant_key(grant)));
            (&None, Some(old_user.roles.iter().chain(new_grants).cloned().collect()), &None)
        }
        UserChange::RevokeRoles(grants) => {
            let revoked_grants = index_grants(grants);
            let roles = old_user.roles.iter().filter(|grant| !revoked_grants.contains(&build_grant_key(grant)));
            (&None, Some(roles.cloned().collect()), &None)
        }
    };
    let roles = new_roles.as_ref().unwrap_or(&old_user.roles).clone();
    let is_revocation = verifier.is_some() || !index_grants(&old_user.roles).is_subset(&index_grants(&roles));
    let next_revocation_count = increment_in_history(old_user.revocation_count, history);
    let old_versions = old_user.field_versions;
    let version = position.0.max(old_versions.get_highest() + 1);
    Some(User {
        id: old_user.id,
        name: old_user.name.clone(),
        revocation_count: if is_revocation { next_revocation_count } else { old_user.revocation_count },
        verifier: verifier.as_deref().unwrap_or(&old_user.verifier).clone(),
        roles,
        auto_create_region: auto_create_region.as_ref().unwrap_or(&old_user.auto_create_region).clone(),
        field_versions: UserFieldVersions {
            verifier: if verifier.is_some() { version } else { old_versions.verifier },
            roles: if new_roles.is_some() { version } else { old_versions.roles },
            auto_create_region: if auto_create_region.is_some() { version } else { old_versions.auto_create_region },
        },
    })
}

/// The result starts with the history's number, so it exceeds every value that the catalog has lost.
fn increment_in_history(value: u64, history: &History) -> u64 {
    value.max(history.build_id(0)) + 1
}

/// Returns `user` without the access that `lost`, a state that the catalog has lost, had revoked. A field that a later
/// update has set keeps its value.
pub fn merge_lost_user(user: &User, lost: &User, history: &History) -> User {
    let mut merged = user.clone();
    let (versions, lost_versions) = (&mut merged.field_versions, lost.field_versions);
    if lost_versions.verifier > versions.verifier {
        (merged.verifier, versions.verifier) = (lost.verifier.clone(), lost_versions.verifier);
    }
    if lost_versions.roles > versions.roles {
        merged.roles.retain(|grant| lost.roles.contains(grant));
        versions.roles = lost_versions.roles;
    }
    if lost_versions.auto_create_region > versions.auto_create_region {
        merged.auto_create_region.take_if(|_| lost.auto_create_region.is_none());
        versions.auto_create_region = lost_versions.auto_create_region;
    }
    if (&merged.verifier, &merged.roles) != (&user.verifier, &user.roles) {
        merged.revocation_count = increment_in_history(user.revocation_count, history);
    }
    merged
}

impl Catalog {
    pub(super) fn read_user(&self, context: &mut dyn LeaderContext, name: &str) -> Result<Option<Arc<User>>, Failure> {
        Ok(self.state.read_entry(context, &EntryKey::User(name.to_owned()))?.and_then(Entry::into_user))
    }

    /// Checks that `actor` may manage the user `name`, both before and after `change`.
    pub(super) fn authorize_user_change(
        &self,
        context: &mut dyn LeaderContext,
        actor: &Actor,
        name: &str,
        change: &UserChange,
    ) -> Result<(), Failure> {
        let is_current = |user: &Arc<User>| (user.id, user.revocation_count) == (actor.id, actor.revocation_count);
        let Some(actor) = self.read_user(context, &actor.name)?.filter(is_current) else {
            let message = format!("the credential of user {:?} has been revoked", actor.name);
            return reject_command(ErrorCode::Unauthorized, message);
        };
        let is_authorized = match change {
            UserChange::Create { roles, auto_create_region, .. } => {
                actor.can_create_user(roles, auto_create_region.is_some())
            }
            _ => match self.read_user(context, name)? {
                Some(user) => {
                    // A grant that the actor may not give is rejected before any work on the user's other roles.
                    !matches!(change, UserChange::GrantRoles(grants) if !grants.is_empty() && !actor.can_manage_user(grants, false))
                        && can_manage_user(&actor, &user)
                        && build_updated_user(&user, change, &self.state.metadata.history, NamesPosition::default())
                            .is_none_or(|user| can_manage_user(&actor, &user))
                }
                None => actor.has_any_role(&[Role::UserAdmin]),
            },
        };
        if is_authorized {
            return Ok(());
        }
        let message = format!(
            "user {:?} is not authorized to manage user {name:?}: that user must have at least one role, and only \
             read, readWrite or dbOwner roles that {0:?} has itself, within a pattern of its userAdmin role",
            actor.name
        );
        reject_command(ErrorCode::Unauthorized, message)
    }

    pub(super) fn change_user(
        &mut self,
        context: &mut dyn LeaderContext,
        actor: &Actor,
        name: &str,
        change: &UserChange,
    ) -> CommandResult {
        match (self.read_user(context, name)?, change) {
            (Some(_), UserChange::Create { .. }) => {
                // A client that repeats `createUser` takes this rejection as its acknowledgement.
                let rejection =
                    build_rejection(ErrorCode::from_number(USER_EXISTS_CODE), format!("user {name:?} already exists"));
                let condition = Condition::InMajority(self.state.get_last_sequence(Feed::Names));
                Ok(Outcome { result: Err(rejection), conditions: [condition].into_iter().collect() })
            }
            (None, UserChange::Create { verifier, roles, auto_create_region }) => {
                if let Some(region) = auto_create_region {
                    self.check_not_draining(self.find_region(region)?)?;
                }
                let sequence = self.insert_user(name, (**verifier).clone(), roles.clone(), auto_create_region.clone());
                Ok(Outcome::new(Reply::Done, [Condition::InMajority(sequence)]))
            }
            (None, _) => {
                // "Not found" acknowledges a repeated `dropUser`. A loss of commits can keep the first one's change in
                // the names feed and lose it in the control feed, and then the fronts still have the user cached.
                if matches!(change, UserChange::Drop) {
                    self.state.publish_user_change(name, None);
                }
                reject_command(ErrorCode::UserNotFound, format!("user {name:?} not found"))
            }
            (Some(old_user), _) => {
                let position = self.get_next_names_position();
                let user = build_updated_user(&old_user, change, &self.state.metadata.history, position);
                if let UserChange::Update { auto_create_region: Some(Some(region)), .. } = change
                    && old_user.auto_create_region.as_ref() != Some(region)
                {
                    self.check_not_draining(self.find_region(region)?)?;
                }
                if let Some(count) = user.as_ref().map(|user| user.roles.len()).filter(|count| *count > MAX_ROLE_COUNT)
                {
                    let message =
                        format!("a user may have {MAX_ROLE_COUNT} roles, and user {name:?} would have {count}");
                    return reject_command(ErrorCode::BadValue, message);
                }
                let retained_grants = self.list_retained_grants(context, &old_user, user.as_ref())?;
                let outcome = self.replace_user(&old_user, user)?;
                self.store_earlier_grants(name, retained_grants);
                // A front that does not learn the outcome cannot tell `name` from a password, and omits it.
                let is_drop = matches!(change, UserChange::Drop);
                tracing::info!(user = actor.name, changed_user = name, is_drop, "changing a user");
                Ok(outcome)
            }
        }
    }

    /// Returns the user's sequence number in the names feed.
    pub(super) fn insert_user(
        &mut self,
        name: &str,
        verifier: ScramVerifier,
        roles: Vec<RoleGrant>,
        auto_create_region: Option<String>,
    ) -> u64 {
        self.state.metadata.user_count += 1;
        self.state.metadata.last_user_id += 1;
        let id = UserId(self.state.metadata.last_user_id);
        let field_versions = UserFieldVersions { roles: self.get_next_names_position().0, ..Default::default() };
        let user = User {
            id,
            name: name.to_owned(),
            revocation_count: 0,
            verifier,
            roles,
            auto_create_region,
            field_versions,
        };
        self.state.metadata.root_user_count += u64::from(is_root(&user));
        self.state.publish_entry(EntryKey::User(name.to_owned()), Some(Entry::User(Arc::new(user))))
    }

    pub(super) fn replace_user(&mut self, old_user: &User, user: Option<User>) -> CommandResult {
        let metadata = &mut self.state.metadata;
        let root_user_count =
            metadata.root_user_count + u64::from(user.as_ref().is_some_and(is_root)) - u64::from(is_root(old_user));
        if root_user_count == 0 {
            let message = format!("user {:?} is the last one with the root role: create another first", old_user.name);
            return reject_command(ErrorCode::IllegalOperation, message);
        }
        metadata.root_user_count = root_user_count;
        metadata.user_count -= u64::from(user.is_none());
        if user.is_none() {
            self.store_earlier_grants(&old_user.name, Vec::new());
        }
        self.state.publish_user_change(&old_user.name, user.map(|user| Entry::User(Arc::new(user))));
        Ok(Outcome::new(Reply::Done, []))
    }
}
