//! Orders a user's `DbOwner` grants and the drops of a name, for restores.
//!
//! # Invariants
//! - A grant's position is that in its user's `GrantPositions`, or else `User::get_grant_position`. Neither precedes the command
//!   since which the user has had the grant.
//! - A database that has neither its name nor a recorded drop is beyond every grant.

use super::Catalog;
use super::commands::build_rejection;
use super::last_drops::build_drop_position_key;
use super::state::Blocked;
use super::users::{build_grant_key, index_grants};
use crate::rows::{Row, Table, define_struct_layout, read_entry, read_value};
use hearthdb_base::DatabaseId;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{
    Actor, CatalogResponse, Entry, EntryKey, Feed, NamesPosition, Reply, Role, RoleGrant, User, covers_pattern,
};
use hearthdb_protocol::message::Response;
use hearthdb_protocol::service::{Caller, LeaderContext};
use std::collections::BTreeMap;

/// The grants that precede the latest update of a user, by their patterns. The rows are in `Table::Metadata`.
type GrantPositions = Vec<(String, NamesPosition)>;

define_struct_layout!(NamesPosition { 0 });

impl Row for GrantPositions {}

fn build_grants_key(user_name: &str) -> Vec<u8> {
    [b"grants/", user_name.as_bytes()].concat()
}

fn iterate_owner_grants<'a>(
    user: &'a User,
    earlier_grants: &'a GrantPositions,
) -> impl Iterator<Item = (&'a RoleGrant, NamesPosition)> {
    // The first position of a repeated pattern applies.
    let positions: BTreeMap<_, _> =
        earlier_grants.iter().rev().map(|(pattern, position)| (pattern, *position)).collect();
    user.roles
        .iter()
        .filter(|grant| grant.role == Role::DbOwner)
        .map(move |grant| (grant, positions.get(&grant.database_pattern).copied().unwrap_or(user.get_grant_position())))
}

impl Catalog {
    /// Returns the position that the next change of the names feed gets.
    pub(super) fn get_next_names_position(&self) -> NamesPosition {
        NamesPosition(self.get_max_database().0 + 1)
    }

    /// Returns the positions of the grants of `old_user` that `user` has too.
    pub(super) fn list_retained_grants(
        &self,
        context: &mut dyn LeaderContext,
        old_user: &User,
        user: Option<&User>,
    ) -> Result<GrantPositions, Blocked> {
        let stored =
            self.state.read_row(context, Table::Metadata, &build_grants_key(&old_user.name))?.unwrap_or_default();
        let grants = iterate_owner_grants(old_user, &stored);
        let new_grants = index_grants(user.map_or(&[], |user| &user.roles));
        let grants = grants.filter(|(grant, _)| new_grants.contains(&build_grant_key(grant)));
        Ok(grants.map(|(grant, position)| (grant.database_pattern.clone(), position)).collect())
    }

    pub(super) fn store_earlier_grants(&mut self, user_name: &str, grants: GrantPositions) {
        match grants.is_empty() {
            _ if !is_version_5_active() => {}
            true => self.state.delete_row(Table::Metadata, &build_grants_key(user_name)),
            false => self.state.put_row(Table::Metadata, &build_grants_key(user_name), &grants),
        }
    }

    pub(super) fn serve_ownership_check(
        &mut self,
        context: &mut dyn LeaderContext,
        caller: Caller,
        (actor, name, database): (Actor, String, DatabaseId),
    ) {
        let names = context.get_snapshot(self.state.applied_metadata.get_entries_table(Feed::Names).get_keyspace());
        let grants = context.get_snapshot(Table::Metadata.get_keyspace());
        let drops = self.list_drop_tables().map(|table| context.get_snapshot(table.get_keyspace()));
        self.reader.serve_point_reads(context, caller, move |mode| {
            let user = read_entry(&*names, &EntryKey::User(actor.name.clone()), mode)?.and_then(Entry::into_user);
            let earlier_grants = read_value(&*grants, &build_grants_key(&actor.name), mode)?.unwrap_or_default();
            let grant_position = user.filter(|user| user.id == actor.id).and_then(|user| {
                let grants = iterate_owner_grants(&user, &earlier_grants);
                let grants = grants.filter(|(grant, _)| covers_pattern(&grant.database_pattern, &name));
                grants.map(|(_, position)| position).min()
            });
            let route = read_entry(&*names, &EntryKey::Route(name.clone()), mode)?.and_then(Entry::into_route);
            let mut drop_position = route.filter(|route| route.database == database).map(|_| u64::MAX);
            for table in &drops {
                drop_position = drop_position.or(read_value(&**table, &build_drop_position_key(database), mode)?);
            }
            let reject = |cause| {
                let message = format!(
                    "user {:?} is not authorized to restore that database {name:?}: {cause}; the role restore allows it",
                    actor.name
                );
                Err(build_rejection(ErrorCode::Unauthorized, message))
            };
            Ok(Response::Catalog(CatalogResponse::Completed(match drop_position.map(NamesPosition) {
                Some(position) if grant_position.is_some_and(|granted| granted <= position) => Ok(Reply::Done),
                Some(_) => reject("it was dropped or replaced before the user got the role dbOwner"),
                None => reject("the catalog has no record that the user had the role dbOwner before its drop"),
            })))
        });
    }
}
