//! Merges the lost changes that a directory still holds, if it was unreachable when the catalog recovered.
//!
//! Such a directory has diverged: it follows no push, and no other directory counts it. The catalog reads its changes
//! after the fork, publishes those that must survive, and only then tells it to discard its copy.
//!
//! | Lost change | Effect |
//! | --- | --- |
//! | A revocation | Repeated, unless the user was created or revoked after the loss |
//! | A new user or role | None: a `dropUser` since the loss has reported that the user does not exist |
//! | A new database | Gets its name back, or `build_recovered_name` if another database has the name |
//! | A move, drop or switch | Repeated, because the data shards have carried it out |
//! | A schema version | Superseded by a higher version, because databases may have adopted it |

use super::commands::Failure;
use super::state::Blocked;
use super::tasks::Step;
use super::{Catalog, Work};
use crate::rows::decode_value;
use hearthdb_base::{RegionId, ShardId};
use hearthdb_protocol::catalog::{
    Change, DirectoryRequest, DirectoryResponse, Entry, EntryKey, Feed, FeedSequences, History, Route,
    STAGED_NAME_PREFIX, STAGING_LEASE, Schema, StagedName, User, build_recovered_name, split_id,
};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the time that merging takes from other requests.
const MAX_CHANGES_PER_CALL: usize = 1024;

pub struct Salvage {
    /// The directory's history.
    pub history: Arc<History>,
    /// The changes up to these have been read, or are not lost.
    read_sequences: FeedSequences,
    pub end_sequences: FeedSequences,
    call: Option<(CallId, Feed)>,
    changes: VecDeque<Change>,
    /// `Work::MergeLostChanges` is blocked.
    is_merging: bool,
    /// The commit that holds the effects of the merged changes.
    commit_number: u64,
}

impl Salvage {
    pub fn new(history: Arc<History>, fork_sequences: FeedSequences, end_sequences: FeedSequences) -> Self {
        Self {
            history,
            read_sequences: fork_sequences,
            end_sequences,
            call: None,
            changes: VecDeque::new(),
            is_merging: false,
            commit_number: 0,
        }
    }

    pub fn is_finished(&self, applied_commit_number: u64) -> bool {
        self.find_unread_feed().is_none() && self.changes.is_empty() && self.commit_number <= applied_commit_number
    }

    fn find_unread_feed(&self) -> Option<Feed> {
        Feed::ALL.into_iter().find(|feed| self.read_sequences[*feed] < self.end_sequences[*feed])
    }

    /// Ignores a `call` that is not this salvage's.
    pub fn handle_response(&mut self, call: CallId, response: Option<&Response>) {
        let Some((_, feed)) = self.call.take_if(|(own_call, _)| *own_call == call) else { return };
        let batches = match response {
            Some(Response::Directory(DirectoryResponse::Batches(batches))) => &batches[..],
            Some(Response::Directory(DirectoryResponse::FeedTrimmed)) => &[],
            _ => return,
        };
        let changes = batches.iter().map(|batch| decode_value::<Vec<Change>>(&batch.changes));
        let (Some(last_batch), Ok(changes)) = (batches.last(), changes.collect::<Result<Vec<_>, _>>()) else {
            tracing::error!(?feed, "a directory holds changes that the catalog has lost, but not in its feed");
            self.read_sequences[feed] = self.end_sequences[feed];
            return;
        };
        self.read_sequences[feed] = last_batch.last_sequence;
        // The control feed repeats every change of an existing user.
        let is_needed = |change: &Change| feed == Feed::Control || !matches!(change.key, EntryKey::User(_));
        self.changes.extend(changes.into_iter().flatten().filter(is_needed));
    }
}

impl Catalog {
    pub(super) fn advance_salvages(&mut self, context: &mut dyn LeaderContext) {
        let mut merging_regions = Vec::new();
        for (region, salvage) in self.regions.iterate_salvages() {
            if !salvage.changes.is_empty() {
                merging_regions.extend((!std::mem::replace(&mut salvage.is_merging, true)).then_some(region));
            } else if let Some(feed) = salvage.find_unread_feed().filter(|_| salvage.call.is_none()) {
                let (history_number, after_sequence) = (salvage.history.get_number(), salvage.read_sequences[feed]);
                let request = Request::Directory(DirectoryRequest::ReadFeed { history_number, feed, after_sequence });
                salvage.call = Some((context.start_call(ShardId::for_directory(region), request, READ_TIMEOUT), feed));
            }
        }
        merging_regions.into_iter().for_each(|region| self.run_work(context, Work::MergeLostChanges(region)));
    }

    pub(super) fn merge_lost_changes(
        &mut self,
        context: &mut dyn LeaderContext,
        region: RegionId,
    ) -> Result<(), Blocked> {
        for _ in 0..MAX_CHANGES_PER_CALL {
            let Some(salvage) = self.regions.get_salvage(region) else { return Ok(()) };
            let Some(change) = salvage.changes.front().cloned() else { break };
            let lost_history = salvage.history.clone();
            match self.merge_lost_change(context, &lost_history, &change) {
                Err(Failure::Blocked(blocked)) => return Err(blocked),
                Err(Failure::Refused(refusal)) => {
                    tracing::error!(key = ?change.key, reason = refusal.message, "cannot repeat a lost change");
                }
                Ok(()) | Err(Failure::Unreachable(_)) => {}
            }
            let salvage = self.regions.get_salvage(region).expect("merging a change keeps the salvage");
            salvage.changes.pop_front();
            salvage.commit_number = self.state.get_last_commit_number();
        }
        self.regions.get_salvage(region).into_iter().for_each(|salvage| salvage.is_merging = false);
        Ok(())
    }

    fn merge_lost_change(
        &mut self,
        context: &mut dyn LeaderContext,
        lost_history: &History,
        change: &Change,
    ) -> Result<(), Failure> {
        let can_have_been_dropped = |route: &Route| {
            lost_history.has_created_database(route.database) && self.tasks.find_task(route.database).is_none()
        };
        match (&change.key, &change.entry, self.state.read_entry(context, &change.key)?) {
            (_, None, Some(Entry::User(user))) if split_id(user.id.0).0 <= lost_history.get_number() => {
                self.replace_user(&user, None)?;
                tracing::warn!(user = ?user.name, "repeated a dropUser that the catalog had lost");
            }
            (_, Some(Entry::User(lost)), Some(Entry::User(user)))
                if lost.id == user.id && lost.revocation_count > user.revocation_count =>
            {
                let roles = user.roles.iter().filter(|grant| lost.roles.contains(grant)).cloned().collect();
                let (revocation_count, verifier) = (lost.revocation_count, lost.verifier.clone());
                let auto_create_region = user.auto_create_region.clone().filter(|_| lost.auto_create_region.is_some());
                self.replace_user(
                    &user,
                    Some(User { revocation_count, verifier, roles, auto_create_region, ..User::clone(&user) }),
                )?;
                tracing::warn!(user = ?user.name, "repeated a revocation that the catalog had lost");
            }
            (key, Some(Entry::Schema(lost)), entry) => {
                let schema = match entry.and_then(Entry::into_schema) {
                    None => lost.clone(),
                    Some(schema) if schema.version > lost.version || schema == *lost => return Ok(()),
                    Some(schema) => Schema { version: lost.version + 1, ..schema },
                };
                tracing::warn!(?key, version = schema.version, "published a schema again because of a lost version");
                self.state.publish_entry(key.clone(), Some(Entry::Schema(schema)));
            }
            (EntryKey::Route(name), None, Some(Entry::Route(route))) if can_have_been_dropped(&route) => {
                self.forget_database(context, name)?;
            }
            // A switch drops the live database and replaces its route in one change.
            (EntryKey::Route(name), Some(Entry::Route(lost)), Some(Entry::Route(route)))
                if route.database < lost.database && can_have_been_dropped(&route) =>
            {
                self.forget_database(context, name)?;
                self.merge_lost_route(context, name, lost, None)?;
            }
            (EntryKey::Route(name), Some(Entry::Route(lost)), entry) => {
                self.merge_lost_route(context, name, lost, entry.and_then(Entry::into_route))?;
            }
            _ => {}
        }
        Ok(())
    }

    fn merge_lost_route(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        lost: &Route,
        mut route: Option<Route>,
    ) -> Result<(), Blocked> {
        let mut name = name.to_owned();
        if route.as_ref().is_some_and(|route| route.database != lost.database) {
            name = build_recovered_name(&name, lost.database);
            route = self.state.read_entry(context, &EntryKey::Route(name.clone()))?.and_then(Entry::into_route);
        }
        match route {
            Some(route) if route.home.epoch < lost.home.epoch && self.tasks.find_task(lost.database).is_none() => {
                let step = Step::Activate { source: route.home };
                self.tasks.start_task(&mut self.state, &name, lost.database, lost.home, step);
            }
            // A lost move of an absent database means that the database has been dropped since.
            None if lost.home.epoch == 1 => {
                tracing::warn!(database = ?name, "found a database that the catalog had lost");
                self.state.metadata.database_count += u64::from(!name.starts_with(STAGED_NAME_PREFIX));
                if StagedName::parse(&name).is_some_and(|staged_name| !staged_name.omits_schema) {
                    self.staging_leases.insert(name.clone(), context.get_time() + STAGING_LEASE);
                }
            }
            _ => return Ok(()),
        }
        self.state.publish_entry(EntryKey::Route(name), Some(Entry::Route(lost.clone())));
        Ok(())
    }
}
