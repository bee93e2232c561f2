//! Users, their roles, and the rules that say which users they may manage.

use super::STAGED_NAME_PREFIX;
use serde::{Deserialize, Serialize};
use std::fmt;

/// Assigned by the catalog and never reused, even when a user is dropped and created again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UserId(pub u64);

/// The SCRAM-SHA-256 verifier of a password.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScramVerifier {
    pub salt: Vec<u8>,
    pub iteration_count: u32,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

impl fmt::Debug for ScramVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ScramVerifier").finish_non_exhaustive()
    }
}

/// From `Read` to `Root`, each role includes the earlier ones. The roles before `Read` include none, and sort first so
/// that no comparison with a role on data can admit them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Manages the users whose roles are confined to the grant's pattern.
    UserAdmin,
    ClusterMonitor,
    /// Reads every database, schema and verifier.
    Backup,
    /// Stages and switches databases, and creates missing schemas and users.
    Restore,
    Read,
    ReadWrite,
    DbOwner,
    Root,
}

impl Role {
    /// Returns whether the role applies to the whole cluster, so that a grant's pattern has no meaning.
    pub fn is_cluster_wide(self) -> bool {
        matches!(self, Self::ClusterMonitor | Self::Backup | Self::Restore | Self::Root)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleGrant {
    pub role: Role,
    /// A database name, or a prefix followed by `*`.
    pub database_pattern: String,
}

impl RoleGrant {
    fn covers_pattern(&self, pattern: &str) -> bool {
        covers_pattern(&self.database_pattern, pattern)
    }

    /// Returns the pattern of the databases that the grant allows to read, if there are any.
    pub fn find_readable_pattern(&self) -> Option<&str> {
        match self.role {
            Role::Root | Role::Backup => Some("*"),
            role => (role >= Role::Read).then_some(&self.database_pattern),
        }
    }
}

/// Returns whether `outer_pattern` matches `pattern`, which is a name, or every name that `pattern` matches.
pub fn covers_pattern(outer_pattern: &str, pattern: &str) -> bool {
    outer_pattern == pattern || outer_pattern.strip_suffix('*').is_some_and(|prefix| pattern.starts_with(prefix))
}

/// Returns the highest of the roles from `Read` to `Root` that `grants` give on `database_name`.
pub fn find_role(grants: &[RoleGrant], database_name: &str) -> Option<Role> {
    let get_granted_role = |grant: &RoleGrant| match grant.role {
        Role::Root => Some(Role::Root),
        Role::Backup => (!database_name.starts_with(STAGED_NAME_PREFIX)).then_some(Role::Read),
        Role::Restore => database_name.starts_with(STAGED_NAME_PREFIX).then_some(Role::DbOwner),
        Role::UserAdmin | Role::ClusterMonitor => None,
        role => (grant.covers_pattern(database_name) && !database_name.contains('*')).then_some(role),
    };
    grants.iter().filter_map(get_granted_role).max()
}

/// Every request scans its user's roles.
pub const MAX_ROLE_COUNT: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub id: UserId,
    pub name: String,
    /// Increases with each password change and role removal, and never repeats.
    pub revocation_count: u64,
    pub verifier: ScramVerifier,
    pub roles: Vec<RoleGrant>,
    pub auto_create_region: Option<String>,
    pub field_versions: UserFieldVersions,
}

/// The version of the last update that set each field of a user, or 0. A version starts with the number of its history,
/// so it also orders an update that the catalog has lost before the later ones. It is the update's `NamesPosition`,
/// except for the lower ones that release 0.4.0 and its predecessors have stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserFieldVersions {
    pub verifier: u64,
    pub roles: u64,
    pub auto_create_region: u64,
}

/// The position of a change in the names feed, which orders grants and drops. A database's id is that of its creation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NamesPosition(pub u64);

impl UserFieldVersions {
    pub fn get_highest(&self) -> u64 {
        self.verifier.max(self.roles).max(self.auto_create_region)
    }
}

/// The credential with which a command on users was authorized. The catalog checks it again when it executes the command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Actor {
    pub name: String,
    pub id: UserId,
    pub revocation_count: u64,
}

impl User {
    pub fn to_actor(&self) -> Actor {
        Actor { name: self.name.clone(), id: self.id, revocation_count: self.revocation_count }
    }

    /// Returns a position that none of the user's grants follows.
    pub fn get_grant_position(&self) -> NamesPosition {
        NamesPosition(self.field_versions.roles)
    }

    /// Returns the highest of the roles from `Read` to `Root` that the user has on `database_name`.
    pub fn get_role(&self, database_name: &str) -> Option<Role> {
        find_role(&self.roles, database_name)
    }

    /// Returns whether the user has `Root` or one of `roles`, on any pattern.
    pub fn has_any_role(&self, roles: &[Role]) -> bool {
        self.roles.iter().any(|grant| grant.role == Role::Root || roles.contains(&grant.role))
    }

    /// Returns whether the user may create a user with `roles`, and with automatic creation if `can_auto_create`.
    pub fn can_create_user(&self, roles: &[RoleGrant], can_auto_create: bool) -> bool {
        self.can_manage_user(roles, can_auto_create)
            || (self.has_any_role(&[Role::Restore]) && roles.iter().all(|grant| grant.role != Role::Root))
    }

    /// Returns whether the user may also change and drop such a user.
    ///
    /// Without `Root`, each role must be one on data that the user has itself, within a pattern of its `UserAdmin`. A
    /// user without roles belongs to no pattern. Automatic creation of databases counts as `DbOwner`.
    pub fn can_manage_user(&self, roles: &[RoleGrant], can_auto_create: bool) -> bool {
        let can_grant = |grant: &RoleGrant| {
            let has_covering_role = |is_sufficient: &dyn Fn(Role) -> bool| {
                self.roles.iter().any(|own| is_sufficient(own.role) && own.covers_pattern(&grant.database_pattern))
            };
            let min_role = if can_auto_create { Role::DbOwner } else { grant.role };
            (Role::Read..=Role::DbOwner).contains(&grant.role)
                && has_covering_role(&|role| role == Role::UserAdmin)
                && has_covering_role(&|role| role >= min_role)
        };
        self.has_any_role(&[]) || (!roles.is_empty() && roles.iter().all(can_grant))
    }
}

#[cfg(test)]
mod tests {
    use super::Role::{Backup, ClusterMonitor, DbOwner, Read, ReadWrite, Restore, Root, UserAdmin};
    use super::*;

    fn build_grants(grants: &[(Role, &str)]) -> Vec<RoleGrant> {
        grants.iter().map(|&(role, pattern)| RoleGrant { role, database_pattern: pattern.to_owned() }).collect()
    }

    fn build_user(grants: &[(Role, &str)]) -> User {
        let verifier = ScramVerifier { salt: Vec::new(), iteration_count: 0, stored_key: [0; 32], server_key: [0; 32] };
        let roles = build_grants(grants);
        User {
            id: UserId(1),
            name: String::new(),
            revocation_count: 0,
            verifier,
            roles,
            auto_create_region: None,
            field_versions: UserFieldVersions::default(),
        }
    }

    #[test]
    fn user_admin_grants_only_its_own_data_roles_within_its_pattern() {
        let user = build_user(&[(UserAdmin, "app_*"), (ReadWrite, "app*"), (DbOwner, "app_a*"), (Backup, "admin")]);
        let can_manage = |grants, can_auto_create| user.can_manage_user(&build_grants(grants), can_auto_create);
        assert!(can_manage(&[(Read, "app_1"), (ReadWrite, "app_*"), (DbOwner, "app_ab*")], false));
        assert!(can_manage(&[(ReadWrite, "app_a")], true));
        assert!(!can_manage(&[(ReadWrite, "app_1")], true));
        assert!(!can_manage(&[], false));
        let excessive_grants = [
            (DbOwner, "app_1"),
            (DbOwner, "app_*"),
            (Read, "app*"),
            (Read, "apple"),
            (Read, "*"),
            (UserAdmin, "app_1"),
            (Backup, "admin"),
            (Root, "admin"),
        ];
        for grant in excessive_grants {
            assert!(!user.can_create_user(&build_grants(&[(Read, "app_1"), grant]), false), "{grant:?}");
        }
    }

    #[test]
    fn generated_names_are_outside_every_pattern() {
        let names = ["user_1", "*1*0*0*user_1", "user_1*0000000000000001"];
        for (grant, expected_roles) in [
            ((DbOwner, "*"), [Some(DbOwner), None, None]),
            ((UserAdmin, "*"), [None; 3]),
            ((ClusterMonitor, "admin"), [None; 3]),
            ((Backup, "admin"), [Some(Read), None, Some(Read)]),
            ((Restore, "admin"), [None, Some(DbOwner), None]),
            ((Root, "admin"), [Some(Root); 3]),
        ] {
            assert_eq!(names.map(|name| build_user(&[grant]).get_role(name)), expected_roles, "{grant:?}");
        }
    }
}
