//! Staged databases, which are filled under a generated name and then take their final name in one step.
//!
//! The switch drops the live database at its home, and then replaces its route with that of the staged one. Between
//! the two a front finds the old route, receives `NotHere`, and retries: the name is never absent.
//!
//! # Invariants
//! - The new route is published only after the old home has logged the drop, so the two never both accept writes.
//! - The new home is told to take the name only after the new route is durable.
//! - A switch replaces only the database that had the name, in the same region, when the copy was staged.
//! - A staged database has a lease, or a task that drops it. It is not dropped once its switch has started.

use super::Catalog;
use super::commands::{CommandResult, Failure, defer_command, reject_command};
use super::databases::describe_database;
use super::state::Blocked;
use super::tasks::{Completion, Step};
use super::waiters::{Condition, Outcome};
use hearthdb_base::DatabaseId;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{Entry, EntryKey, Feed, Reply, Route, STAGING_LEASE, StagedName, StagingRequest};
use hearthdb_protocol::service::LeaderContext;

/// Bounds the memory of the leases.
const MAX_STAGED_DATABASES: usize = 100_000;

fn parse_staged_name(name: &str) -> Result<StagedName<'_>, Failure> {
    match StagedName::parse(name) {
        Some(staged_name) if !staged_name.omits_schema => Ok(staged_name),
        _ => reject_command(ErrorCode::InvalidNamespace, format!("{name:?} is not a stagedName of stageDatabase")),
    }
}

fn reject_missing_database<T>(staged_name: StagedName<'_>) -> Result<T, Failure> {
    let message = format!(
        "the staged copy of database {:?} does not exist: it was aborted, or not renewed within {STAGING_LEASE:?}",
        staged_name.final_name
    );
    reject_command(ErrorCode::NamespaceNotFound, message)
}

impl Catalog {
    pub(super) fn stage_database(
        &mut self,
        context: &mut dyn LeaderContext,
        request: &StagingRequest,
    ) -> CommandResult {
        let name = &request.name;
        let replaced = self.read_route(context, name)?.map(|route| (route.database, route.home.shard.region));
        let region = match (replaced, &request.region, &request.default_region) {
            (Some((_, region)), ..) if !request.should_replace => {
                let message = format!("database {name:?} already exists in region {:?}", self.get_region_name(region));
                return reject_command(ErrorCode::NamespaceExists, message);
            }
            (_, Some(region), _) | (None, None, Some(region)) => self.find_region(region)?,
            (Some((_, region)), None, _) => region,
            (None, None, None) => {
                let message = format!("database {name:?} does not exist, so region or defaultRegion is required");
                return reject_command(ErrorCode::BadValue, message);
            }
        };
        if self.staging_leases.len() >= MAX_STAGED_DATABASES {
            return defer_command(format!("{MAX_STAGED_DATABASES} databases are already staged"));
        }
        let drop_record = self.read_drop_record(context, name)?;
        let route = self.allocate_route(context, region, request.schema.as_deref())?;
        let staged_name = StagedName { database: route.database, replaced, final_name: name, omits_schema: false };
        if route.schema.is_some() {
            let key = EntryKey::Route(StagedName { omits_schema: true, ..staged_name }.to_string());
            self.state.publish_entry(key, Some(Entry::Route(Route { schema: None, ..route })));
        }
        self.staging_leases.insert(staged_name.to_string(), context.get_time() + STAGING_LEASE);
        Ok(self.start_creation(&staged_name.to_string(), route, drop_record))
    }

    pub(super) fn renew_staged_database(&mut self, context: &mut dyn LeaderContext, name: &str) -> CommandResult {
        let staged_name = parse_staged_name(name)?;
        let Some(expiry_time) = self.staging_leases.get_mut(name) else { return reject_missing_database(staged_name) };
        *expiry_time = context.get_time() + STAGING_LEASE;
        Ok(Outcome::new(Reply::Done, []))
    }

    pub(super) fn commit_staged_database(&mut self, context: &mut dyn LeaderContext, name: &str) -> CommandResult {
        let staged_name = parse_staged_name(name)?;
        let final_name = staged_name.final_name;
        let live_route = self.read_route(context, final_name)?;
        if let Some(route) = live_route.clone().filter(|route| route.database == staged_name.database) {
            return Ok(Outcome::new(self.build_database_reply(final_name, route), []));
        }
        if !self.staging_leases.contains_key(name) {
            return reject_missing_database(staged_name);
        }
        let Some(route) = self.read_route(context, name)? else { return reject_missing_database(staged_name) };
        // The copy has not inherited the sessions of a database that was both created and dropped in the meantime.
        // Only a drop with sessions has a record before cluster version 5.
        let session_bound = self.read_drop_record(context, final_name)?.map(|record| record.max_earlier_database);
        let drop_bound = self.read_last_drop(context, final_name)?.map(|record| record.max_earlier_database);
        if Some(route.database) <= session_bound.max(drop_bound)
            || live_route.as_ref().map(|live| (live.database, live.home.shard.region)) != staged_name.replaced
        {
            let message = format!("database {final_name:?} was created, dropped or moved after its copy was staged");
            return reject_command(ErrorCode::WriteConflict, message);
        }
        self.check_reachable(context, route.home.shard.region)?;
        let reply = self.build_database_reply(final_name, route.clone());
        let Some(live_route) = live_route else {
            self.state.metadata.database_count += 1;
            return Ok(Outcome::new(reply, [self.switch_route(name, route)]));
        };
        self.check_reachable(context, live_route.home.shard.region)?;
        let mut live_database = self.read_existing_database(context, final_name)?;
        // The command is deferred below. A repetition finds the move cancelled, and writes nothing.
        self.cancel_rebalancing_move(context, &mut live_database);
        if live_database.get_first_move().is_some() && !live_database.is_only_rebalancing() {
            let message = format!("database {final_name:?} has an unfinished move: wait for it, or cancel it");
            return reject_command(ErrorCode::ConflictingOperationInProgress, message);
        }
        if self.tasks.find_task(live_route.database).is_some() {
            return defer_command(format!("the last move of database {final_name:?} is being completed"));
        }
        let completion = Completion::Replace { staged_name: name.to_owned(), route };
        let Route { database, home, schema } = live_route;
        let task =
            self.tasks.start_task_with_completion(&mut self.state, final_name, database, home, Step::Drop, completion);
        self.tasks.set_schema(task, schema);
        Ok(Outcome::new(reply, [Condition::TaskFinished(task)]))
    }

    pub(super) fn abort_staged_database(&mut self, context: &mut dyn LeaderContext, name: &str) -> CommandResult {
        let staged_name = parse_staged_name(name)?;
        if self.is_switching(name) {
            return defer_command(format!("the staged copy of {:?} is being switched", staged_name.final_name));
        }
        self.drop_staged_database(context, name)?;
        Ok(Outcome::new(Reply::Done, []))
    }

    /// Gives `route` the final name of the staged database `name`. Returns the condition for the command's reply.
    pub(super) fn switch_route(&mut self, name: &str, route: Route) -> Condition {
        let staged_name = StagedName::parse(name).expect("the switch has validated the name");
        let Route { database, home, .. } = route;
        self.delete_staged_routes(staged_name);
        self.state.publish_entry(EntryKey::Route(staged_name.final_name.to_owned()), Some(Entry::Route(route)));
        if is_version_5_active() {
            self.tasks.start_task(&mut self.state, staged_name.final_name, database, home, Step::TakeName);
        }
        Condition::InDirectory(home.shard.region, self.state.get_last_sequence(Feed::Names))
    }

    pub(super) fn delete_staged_routes(&mut self, staged_name: StagedName<'_>) {
        self.staging_leases.remove(&staged_name.to_string());
        for omits_schema in [false, true] {
            self.state.publish_entry(EntryKey::Route(StagedName { omits_schema, ..staged_name }.to_string()), None);
        }
    }

    /// Starts to drop the staged databases whose leases have expired.
    pub(super) fn expire_staged_databases(&mut self, context: &mut dyn LeaderContext) {
        let now = context.get_time();
        let expired_leases = self.staging_leases.iter_mut().filter(|(_, expiry_time)| **expiry_time <= now);
        let renew_lease = |(name, expiry_time): (&String, &mut _)| {
            // The lease stays if the database cannot be dropped yet.
            *expiry_time = now + STAGING_LEASE;
            name.clone()
        };
        for name in expired_leases.map(renew_lease).collect::<Vec<_>>() {
            self.run_work(context, super::Work::DropStaged(name));
        }
    }

    /// The directory of the database's region may hold a switch that the catalog has lost, so it must have agreed first.
    pub(super) fn drop_expired_database(&mut self, context: &mut dyn LeaderContext, name: &str) -> Result<(), Blocked> {
        let route = self.state.read_entry(context, &EntryKey::Route(name.to_owned()))?.and_then(Entry::into_route);
        match route {
            Some(route) if !self.regions.is_in_current_history(route.home.shard.region) => Ok(()),
            _ => self.drop_staged_database(context, name),
        }
    }

    /// Starts to drop the databases that are staged for `final_name`.
    pub(super) fn drop_staged_copies(
        &mut self,
        context: &mut dyn LeaderContext,
        final_name: &str,
    ) -> Result<(), Blocked> {
        let names = self.staging_leases.keys().filter(|name| name.rsplit('*').next() == Some(final_name));
        Vec::from_iter(names.cloned()).iter().try_for_each(|name| self.drop_staged_database(context, name))
    }

    /// Does nothing if the database is gone, or is being dropped or switched.
    fn drop_staged_database(&mut self, context: &mut dyn LeaderContext, name: &str) -> Result<(), Blocked> {
        let route = self.state.read_entry(context, &EntryKey::Route(name.to_owned()))?.and_then(Entry::into_route);
        if !self.is_switching(name)
            && self.staging_leases.remove(name).is_some()
            && let Some(route) = route
        {
            self.start_drop(name, &route);
        }
        Ok(())
    }

    pub(super) fn find_staged_name(&self, database: DatabaseId) -> Option<String> {
        let (name, _) = self.staging_leases.range(StagedName::build_prefix(database)..).next()?;
        (StagedName::parse(name)?.database == database).then(|| name.clone())
    }

    fn is_switching(&self, name: &str) -> bool {
        let replaced = StagedName::parse(name).and_then(|staged_name| staged_name.replaced);
        let task = replaced.and_then(|(database, _)| self.tasks.find_task(database));
        task.is_some_and(|task| task.get_staged_name() == Some(name))
    }

    pub(super) fn build_database_reply(&self, name: &str, route: Route) -> Reply {
        Reply::Database(Box::new(describe_database(&self.state.metadata.topology, name, route, None)))
    }
}
