//! Merges the lost changes that a directory still holds, if it was unreachable when the catalog recovered.
//!
//! Such a directory has diverged: it follows no push, and no other directory counts it. The catalog reads its changes
//! after the fork, publishes those that must survive, and only then tells it to discard its copy.
//!
//! | Lost change | Effect |
//! | --- | --- |
//! | A `dropUser` | Repeated, unless the user was created or updated after the loss |
//! | Another revocation | Repeated for each field that no update has set after the loss |
//! | A new user or role | None: a `dropUser` since the loss has reported that the user does not exist |
//! | A new database | If it exists, gets its name back, or `build_recovered_name` if another database has the name |
//! | A move, drop or switch | Repeated. A name is removed only if its database is gone from its home |
//! | A schema version | Superseded by a higher version, because databases may have adopted it |

use crate::leader::commands::{Failure, defer_command};
use crate::leader::presence::{Presence, PresenceQueries};
use crate::leader::state::Blocked;
use crate::leader::tasks::Step;
use crate::leader::users::merge_lost_user;
use crate::leader::{Catalog, Work};
use crate::pull_timeout::PullTimeout;
use crate::rows::decode_value;
use hearthdb_base::{DatabaseId, Instant, RegionId, ShardId};
use hearthdb_protocol::catalog::{
    Change, DirectoryRequest, DirectoryResponse, Entry, EntryKey, Feed, FeedSequences, History, Route,
    STAGED_NAME_PREFIX, STAGING_LEASE, Schema, StagedName, build_recovered_name, split_id,
};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::service::LeaderContext;
use rustc_hash::FxHashSet;
use std::collections::VecDeque;
use std::sync::Arc;

/// Bounds the time that merging takes from other requests.
const MAX_CHANGES_PER_CALL: usize = 1024;

pub struct DivergenceMerge {
    /// The directory's history.
    pub history: Arc<History>,
    /// The catalog has the directory's names feed up to this.
    fork_names_sequence: u64,
    /// The changes up to these have been read, or are not lost.
    read_sequences: FeedSequences,
    pub end_sequences: FeedSequences,
    call: Option<(CallId, Feed)>,
    timeout: PullTimeout,
    changes: VecDeque<Change>,
    presence_queries: PresenceQueries,
    /// The databases whose lost creation was not repeated, because their first home does not know them. A later change
    /// may name another home.
    skipped_creations: FxHashSet<DatabaseId>,
    /// `Work::MergeLostChanges` is blocked.
    is_merging: bool,
    /// The commit that holds the effects of the merged changes.
    commit_number: u64,
}

impl DivergenceMerge {
    pub fn new(history: Arc<History>, fork_sequences: FeedSequences, end_sequences: FeedSequences) -> Self {
        Self {
            history,
            fork_names_sequence: fork_sequences.names,
            read_sequences: fork_sequences,
            end_sequences,
            call: None,
            timeout: PullTimeout::default(),
            changes: VecDeque::new(),
            presence_queries: PresenceQueries::default(),
            skipped_creations: FxHashSet::default(),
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

    /// Ignores a `call` that is not this merge's.
    pub fn handle_response(&mut self, now: Instant, call: CallId, response: Option<&Response>) {
        self.presence_queries.handle_response(call, response);
        let Some((_, feed)) = self.call.take_if(|(own_call, _)| *own_call == call) else { return };
        self.timeout.finish_call(now, response.is_some());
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
        self.presence_queries = PresenceQueries::default();
        // The control feed repeats every change of an existing user.
        let is_needed = |change: &Change| feed == Feed::Control || !matches!(change.key, EntryKey::User(_));
        self.changes.extend(changes.into_iter().flatten().filter(is_needed));
    }
}

impl Catalog {
    pub(crate) fn advance_divergence_merges(&mut self, context: &mut dyn LeaderContext) {
        let mut merging_regions = Vec::new();
        for (region, merge) in self.regions.iterate_divergence_merges() {
            merge.presence_queries.send_queries(context);
            if !merge.changes.is_empty() {
                merging_regions.extend((!std::mem::replace(&mut merge.is_merging, true)).then_some(region));
            } else if let Some(feed) = merge.find_unread_feed().filter(|_| merge.call.is_none()) {
                let (history_number, after_sequence) = (merge.history.get_number(), merge.read_sequences[feed]);
                let request = Request::Directory(DirectoryRequest::ReadFeed { history_number, feed, after_sequence });
                let timeout = merge.timeout.start_call(context.get_time());
                merge.call = Some((context.start_call(ShardId::for_directory(region), request, timeout), feed));
            }
        }
        merging_regions.into_iter().for_each(|region| self.run_work(context, Work::MergeLostChanges(region)));
    }

    pub(crate) fn merge_lost_changes(
        &mut self,
        context: &mut dyn LeaderContext,
        region: RegionId,
    ) -> Result<(), Blocked> {
        for _ in 0..MAX_CHANGES_PER_CALL {
            let Some(merge) = self.regions.get_divergence_merge(region) else { return Ok(()) };
            let Some(change) = merge.changes.front().cloned() else { break };
            match self.merge_lost_change(context, region, &change) {
                Err(Failure::Blocked(blocked @ Blocked::Temporarily(_))) => {
                    return self.start_presence_queries(context, region).and(Err(blocked));
                }
                Err(Failure::Blocked(blocked)) => return Err(blocked),
                Err(Failure::Rejected(rejection)) => {
                    tracing::error!(key = ?change.key, reason = rejection.message, "cannot repeat a lost change");
                }
                Ok(()) | Err(Failure::Unreachable(_)) => {}
            }
            let commit_number = self.state.get_last_commit_number();
            let merge = self.get_active_merge(region);
            merge.changes.pop_front();
            merge.commit_number = commit_number;
        }
        self.regions.get_divergence_merge(region).into_iter().for_each(|merge| merge.is_merging = false);
        Ok(())
    }

    fn get_active_merge(&mut self, region: RegionId) -> &mut DivergenceMerge {
        self.regions.get_divergence_merge(region).expect("merging a change keeps the salvage")
    }

    /// Starts the queries that the next changes need, so that they do not take one round trip each.
    fn start_presence_queries(&mut self, context: &mut dyn LeaderContext, region: RegionId) -> Result<(), Blocked> {
        let changes = self.get_active_merge(region).changes.iter().take(MAX_CHANGES_PER_CALL);
        for change in Vec::from_iter(changes.cloned()) {
            if let EntryKey::Route(name) = &change.key {
                let (route, lost) = (self.read_stored_route(context, name)?, change.entry.and_then(Entry::into_route));
                self.query_presences(context, region, name, route.as_ref(), lost.as_ref());
            }
        }
        Ok(())
    }

    /// Returns whether the databases of the catalog's `route` and of the `lost` one exist, or `None` until their homes
    /// have responded. A database on which the lost change cannot have had an effect counts as present.
    fn query_presences(
        &mut self,
        context: &dyn LeaderContext,
        region: RegionId,
        name: &str,
        route: Option<&Route>,
        lost: Option<&Route>,
    ) -> Option<(Presence, Presence)> {
        if route.map(|route| route.database) == lost.map(|lost| lost.database) {
            return Some((Presence::Present, Presence::Present));
        }
        let route = route.filter(|route| self.tasks.find_task(route.database).is_none());
        // A staged name contains the id of its database, and is deleted also when that takes its final name.
        if route.is_some() && name.starts_with(STAGED_NAME_PREFIX) {
            return Some((Presence::Absent, Presence::Present));
        }
        let DivergenceMerge { history, presence_queries, .. } = self.get_active_merge(region);
        let [presence, lost_presence] =
            [route.filter(|route| history.has_created_database(route.database)), lost].map(|route| {
                route
                    .map_or(Some(Presence::Present), |route| presence_queries.query_presence(route, context.get_time()))
            });
        presence.zip(lost_presence)
    }

    fn merge_lost_change(
        &mut self,
        context: &mut dyn LeaderContext,
        region: RegionId,
        change: &Change,
    ) -> Result<(), Failure> {
        let merge = self.get_active_merge(region);
        let (lost_number, fork_names_sequence) = (merge.history.get_number(), merge.fork_names_sequence);
        match (&change.key, &change.entry, self.state.read_entry(context, &change.key)?) {
            // The names feed has kept the change, and possibly later ones. The fronts may still have the user cached.
            (EntryKey::User(name), _, entry) if change.names_sequence <= fork_names_sequence => {
                self.state.publish_user_change(name, entry);
            }
            (_, None, Some(Entry::User(user)))
                if split_id(user.id.0.max(user.field_versions.get_highest())).0 <= lost_number =>
            {
                self.replace_user(&user, None)?;
                tracing::warn!(user = ?user.name, "repeated a dropUser that the catalog had lost");
            }
            (_, Some(Entry::User(lost)), Some(Entry::User(user))) if lost.id == user.id => {
                let merged = merge_lost_user(&user, lost, &self.state.metadata.history);
                if merged != *user {
                    self.replace_user(&user, Some(merged))?;
                    tracing::warn!(user = ?user.name, "repeated a revocation that the catalog had lost");
                }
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
            (EntryKey::Route(name), lost, entry) => {
                let (route, lost) = (entry.and_then(Entry::into_route), lost.clone().and_then(Entry::into_route));
                let Some((presence, lost_presence)) =
                    self.query_presences(context, region, name, route.as_ref(), lost.as_ref())
                else {
                    return defer_command(format!("the home of database {name:?} has not answered"));
                };
                if presence == Presence::Unknown {
                    tracing::warn!(database = ?name, "kept a name that a lost change may have dropped: its home does not answer");
                } else if presence == Presence::Absent {
                    // If a read below blocks, the repeated merge finds the name free.
                    self.remove_database_route(context, name)?;
                }
                let Some(lost) = lost else { return Ok(()) };
                if lost_presence != Presence::Absent {
                    let is_creation_skipped = self.get_active_merge(region).skipped_creations.contains(&lost.database);
                    self.merge_lost_route(context, name, &lost, is_creation_skipped)?;
                    self.get_active_merge(region).skipped_creations.remove(&lost.database);
                } else if lost.home.epoch == 1 {
                    self.get_active_merge(region).skipped_creations.insert(lost.database);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn read_stored_route(&self, context: &mut dyn LeaderContext, name: &str) -> Result<Option<Route>, Blocked> {
        Ok(self.state.read_entry(context, &EntryKey::Route(name.to_owned()))?.and_then(Entry::into_route))
    }

    fn merge_lost_route(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        lost: &Route,
        is_creation_skipped: bool,
    ) -> Result<(), Blocked> {
        let staged_name = StagedName::parse(name);
        let final_name = staged_name.map_or(name, |staged_name| staged_name.final_name);
        for known_name in [final_name.to_owned(), build_recovered_name(final_name, lost.database)] {
            let route = self.read_stored_route(context, &known_name)?;
            let Some(route) = route.filter(|route| route.database == lost.database) else { continue };
            if route.home.epoch < lost.home.epoch && self.tasks.find_task(lost.database).is_none() {
                let step = Step::Activate { source: route.home };
                self.tasks.start_task(&mut self.state, &known_name, lost.database, lost.home, step);
                self.state.publish_entry(EntryKey::Route(known_name), Some(Entry::Route(lost.clone())));
            }
            return Ok(());
        }
        let name = match self.read_stored_route(context, name)? {
            // A lost move of an absent database means that the database has been dropped since.
            _ if lost.home.epoch > 1 && !is_creation_skipped => return Ok(()),
            Some(route) if route.database == lost.database => return Ok(()),
            Some(_) => build_recovered_name(name, lost.database),
            None => name.to_owned(),
        };
        tracing::warn!(database = ?name, "found a database that the catalog had lost");
        self.state.metadata.database_count += u64::from(!name.starts_with(STAGED_NAME_PREFIX));
        if staged_name.is_some_and(|staged_name| !staged_name.omits_schema) {
            self.staging_leases.insert(name.clone(), context.get_time() + STAGING_LEASE);
        }
        self.state.publish_entry(EntryKey::Route(name), Some(Entry::Route(lost.clone())));
        Ok(())
    }
}
