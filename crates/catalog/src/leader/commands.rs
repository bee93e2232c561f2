//! Executes each command at most once, and implements those on schemas and regions.
//!
//! Every outcome is stored, failures and repetitions included, in the table of the generation that the command names.
//! A command whose generation has been deleted is never executed. So no duplicate, however late, takes effect.

use super::Catalog;
use super::ordering::Admission;
use super::state::Blocked;
use super::tasks::Task;
use super::waiters::{Condition, Outcome};
use crate::quorum::find_majority_value;
use crate::rows::Table;
use bytes::Bytes;
use hearthdb_base::RegionId;
use hearthdb_document::{ErrorCode, StoredSchema};
use hearthdb_protocol::catalog::{
    Command, CommandId, CommandOrder, Entry, EntryKey, Feed, Rejection, Reply, Schema, UserChange,
};
use hearthdb_protocol::service::{LeaderContext, WritePressure};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use std::time::Duration;

const MAX_SCHEMA_BYTES: usize = 1 << 20;
const MAX_REGIONS: usize = 64;
const MAX_TASKS: usize = 200_000;
const MAX_UNAPPLIED_ROWS: usize = 500_000;
/// A command waits this long for an unreachable region, so that one sent right after the region's return succeeds.
const UNREACHABLE_REGION_WAIT: Duration = Duration::from_millis(1500);

pub enum Failure {
    Blocked(Blocked),
    Rejected(Rejection),
    Unreachable(RegionId),
}

impl From<Blocked> for Failure {
    fn from(blocked: Blocked) -> Self {
        Self::Blocked(blocked)
    }
}

/// A function that fails has written nothing.
pub type CommandResult = Result<Outcome, Failure>;

pub fn build_rejection(code: ErrorCode, message: String) -> Rejection {
    Rejection { code: code.get_number(), message }
}

pub fn reject_command<T>(code: ErrorCode, message: String) -> Result<T, Failure> {
    Err(Failure::Rejected(build_rejection(code, message)))
}

pub fn defer_command<T>(reason: String) -> Result<T, Failure> {
    Err(Blocked::Temporarily(reason).into())
}

pub fn get_region_name(topology: &Topology, region: RegionId) -> &str {
    topology.get_region(region).map_or("", |region| &region.name)
}

fn may_revoke_credential(command: &Command) -> bool {
    matches!(command, Command::ChangeUser { change, .. } if !matches!(change, UserChange::Create { .. }))
}

impl Catalog {
    /// `id.generation` must be retained. `age` is how long this delivery has been waiting.
    pub(super) fn execute_command_once(
        &mut self,
        context: &mut dyn LeaderContext,
        id: CommandId,
        order: CommandOrder,
        command: &Command,
        age: Duration,
    ) -> Result<Outcome, Blocked> {
        let table = Table::Outcomes { generation: id.generation };
        let numbers = [id.client, id.serial, self.state.metadata.outcome_history_number];
        let key = numbers.map(u64::to_be_bytes);
        let key = key[..if numbers[2] == 0 { 2 } else { 3 }].as_flattened();
        if let Some(outcome) = self.state.read_row(context, table, key)?
            && !self.should_stage_again(command, &outcome)
        {
            return Ok(outcome);
        }
        let is_user_change = may_revoke_credential(command);
        if !is_user_change {
            self.check_capacity(context)?;
        }
        let mut outcome = match self.execute_command_in_order(context, order, command) {
            Ok(outcome) => outcome,
            Err(Failure::Blocked(blocked)) => return Err(blocked),
            Err(Failure::Rejected(rejection)) => Outcome::from_rejection(rejection),
            Err(Failure::Unreachable(region)) => {
                let reason = format!("region {:?} is unreachable", self.get_region_name(region));
                if age < UNREACHABLE_REGION_WAIT {
                    return Err(Blocked::Temporarily(reason));
                }
                let message = format!("{reason}: the command was not executed");
                Outcome::from_rejection(build_rejection(ErrorCode::FailedToSatisfyReadPreference, message))
            }
        };
        if is_user_change && !matches!(outcome.result, Ok(Reply::Resubmit(_))) {
            // A rejection waits too: a client that repeats `dropUser` takes "not found" as its acknowledgement.
            outcome.conditions.push(Condition::ControlAcknowledged(self.state.get_last_sequence(Feed::Control)));
        }
        self.record_drop_during_scan(&outcome);
        self.state.put_row(table, key, &outcome);
        Ok(outcome)
    }

    fn check_capacity(&self, context: &dyn LeaderContext) -> Result<(), Blocked> {
        let reason = match context.get_write_pressure() {
            WritePressure::Overloaded => "the catalog is overloaded",
            _ if self.state.get_unapplied_row_count() >= MAX_UNAPPLIED_ROWS => "the catalog's replication lags",
            _ if self.tasks.get_task_count() >= MAX_TASKS => "the catalog has too many operations in progress",
            _ => return Ok(()),
        };
        Err(Blocked::Temporarily(reason.to_owned()))
    }

    fn execute_command_in_order(
        &mut self,
        context: &mut dyn LeaderContext,
        order: CommandOrder,
        command: &Command,
    ) -> CommandResult {
        if let Command::ChangeUser { actor, name, change } = command {
            self.authorize_user_change(context, actor, name, change)?;
        }
        let Some(name) = command.get_ordered_name() else { return self.execute_command(context, command) };
        let is_change_expected = self.ordering.expects_change(&name);
        let has_no_effect = is_change_expected && self.has_no_effect(context, &name, command)?;
        if has_no_effect && !order.is_reserved {
            return defer_command("an earlier command on the same name is in progress".to_owned());
        }
        let must_wait = match self.ordering.admit_command(&name, order) {
            Admission::Execute => false,
            Admission::Wait => true,
            // A reserved position would be recorded in place of the later one with which it conflicts.
            Admission::Conflict
                if order.skips_reservation && !order.is_reserved && self.has_no_effect(context, &name, command)? =>
            {
                self.ordering.has_reservation(&name, u64::MAX)
            }
            Admission::Conflict => {
                if !order.skips_reservation && !self.has_no_effect(context, &name, command)? {
                    self.ordering.expect_change(name.clone(), context.get_time());
                }
                let order = self.ordering.reserve_position(name, order, context.get_time());
                return Ok(Outcome::new(Reply::Resubmit(order), []));
            }
        };
        if must_wait {
            return defer_command("an earlier command on the same name is in progress".to_owned());
        }
        let open_size_bytes = self.state.get_open_size_bytes();
        let result = self.execute_command(context, command);
        debug_assert!(
            !matches!(result, Err(Failure::Blocked(Blocked::OnRow(_))))
                || self.state.get_open_size_bytes() == open_size_bytes,
            "a command has written before a read that blocked, so it cannot be repeated: name={name:?}"
        );
        if matches!(result, Ok(_) | Err(Failure::Rejected(_))) {
            if is_change_expected && !has_no_effect {
                self.ordering.end_expectation(&name);
            }
            self.ordering.record_command(name, order);
        }
        result
    }

    /// Returns whether `command` would leave the entry `key` and its moves as they are, and so may run however late it is.
    fn has_no_effect(
        &self,
        context: &mut dyn LeaderContext,
        key: &EntryKey,
        command: &Command,
    ) -> Result<bool, Blocked> {
        let Some(entry) = self.state.read_entry(context, key)? else {
            use Command::{CancelMove, DropDatabase, MoveDatabase};
            let needs_database = matches!(command, DropDatabase { .. } | MoveDatabase { .. } | CancelMove { .. });
            return Ok(needs_database || may_revoke_credential(command));
        };
        Ok(match (command, entry) {
            (Command::CreateDatabase { .. }, _) => true,
            (Command::ChangeUser { .. }, _) => !may_revoke_credential(command),
            (Command::DropDatabase { .. }, Entry::Route(route)) => {
                self.tasks.find_task(route.database).is_some_and(Task::is_dropping)
            }
            (Command::CancelMove { name }, _) => {
                self.read_database(context, name)?.is_some_and(|database| database.get_first_move().is_none())
            }
            (Command::MoveDatabase { name, to_region, should_wait }, _) => {
                let target = self.read_database(context, name)?.zip(self.find_region(to_region).ok());
                target.is_none_or(|(database, region)| self.is_repeated_move(&database, region, *should_wait))
            }
            (Command::ApplySchema { collections, .. }, Entry::Schema(schema)) => {
                StoredSchema::decode_bytes(&schema.collections).collections == &collections[..]
            }
            _ => false,
        })
    }

    fn execute_command(&mut self, context: &mut dyn LeaderContext, command: &Command) -> CommandResult {
        use Command::{AbortStagedDatabase, CancelMove, DropDatabase, FinishErasure};
        if context.get_write_pressure() == WritePressure::DiskFull
            && !matches!(
                command,
                DropDatabase { .. } | CancelMove { .. } | AbortStagedDatabase { .. } | FinishErasure { .. }
            )
            && !may_revoke_credential(command)
        {
            let message = "the catalog's disk is full: the command was not executed".to_owned();
            return reject_command(ErrorCode::OutOfDiskSpace, message);
        }
        match command {
            Command::CreateDatabase { name, region, schema } => {
                self.create_database(context, name, self.find_region(region)?, schema.as_deref())
            }
            Command::CreateDatabaseForWrite { name, region, write } => {
                self.check_write_is_new(context, name, *write)?;
                self.create_database(context, name, self.find_region(region)?, None)
            }
            Command::DropDatabase { name } => self.drop_database(context, name),
            Command::MoveDatabase { name, to_region, should_wait } => {
                self.queue_move(context, name, self.find_region(to_region)?, *should_wait)
            }
            Command::CancelMove { name } => self.cancel_database_moves(context, name),
            Command::StageDatabase(request) => self.stage_database(context, request),
            Command::RenewStagedDatabase { staged_name } => self.renew_staged_database(context, staged_name),
            Command::CommitStagedDatabase { staged_name } => self.commit_staged_database(context, staged_name),
            Command::AbortStagedDatabase { staged_name } => self.abort_staged_database(context, staged_name),
            Command::ApplySchema { name, collections, expected_version } => {
                self.apply_schema(context, name, collections, *expected_version)
            }
            Command::ChangeUser { actor, name, change } => self.change_user(context, actor, name, change),
            Command::AddRegion { name, stores } => self.add_region(context, name, stores),
            Command::ConfigureArchive { region, archive } => {
                self.configure_archive(context, region, archive.as_deref())
            }
            Command::FinishErasure { name, dropped_database } => self.finish_erasure(context, name, *dropped_database),
            Command::SetRegionDraining { name, is_draining } => self.set_draining(name, *is_draining),
            Command::RemoveRegion { name } => self.remove_region(context, name),
            Command::AddCatalogNode { node, replaced_name } => self.add_catalog_node(node, replaced_name.as_deref()),
        }
    }

    pub(super) fn get_region_name(&self, region: RegionId) -> &str {
        get_region_name(&self.state.metadata.topology, region)
    }

    pub(super) fn check_reachable(&self, context: &dyn LeaderContext, region: RegionId) -> Result<(), Failure> {
        if self.regions.is_reachable(region, context.get_time()) { Ok(()) } else { Err(Failure::Unreachable(region)) }
    }

    pub(super) fn find_region(&self, name: &str) -> Result<RegionId, Failure> {
        let topology = &self.state.metadata.topology;
        let Some(region) = topology.find_region(name) else {
            let names: Vec<_> = topology.regions.iter().map(|region| &region.name).collect();
            return reject_command(ErrorCode::BadValue, format!("unknown region {name:?}: the regions are {names:?}"));
        };
        Ok(region.id)
    }

    pub(super) fn await_control_feed(&self, reply: Reply) -> Outcome {
        Outcome::new(reply, [Condition::ControlAcknowledged(self.state.get_last_sequence(Feed::Control))])
    }

    fn apply_schema(
        &mut self,
        context: &mut dyn LeaderContext,
        name: &str,
        collections: &Bytes,
        expected_version: Option<u64>,
    ) -> CommandResult {
        if collections.len() > MAX_SCHEMA_BYTES {
            let message = format!("schema {name:?} has {} bytes; the limit is {MAX_SCHEMA_BYTES}", collections.len());
            return reject_command(ErrorCode::BadValue, message);
        }
        let key = EntryKey::Schema(name.to_owned());
        let schema = self.state.read_entry(context, &key)?.and_then(Entry::into_schema);
        let current_version = schema.as_ref().map_or(0, |schema| schema.version);
        let current = schema.as_ref().map(|schema| StoredSchema::decode_bytes(&schema.collections));
        let is_unchanged = current.is_some_and(|current| current.collections == &collections[..]);
        // A repetition of the command that made the current version succeeds.
        if let Some(expected_version) = expected_version
            && expected_version != current_version
            && !(is_unchanged && expected_version == current_version - 1)
        {
            let message =
                format!("schema {name:?} has version {current_version}, but expectedVersion is {expected_version}");
            return reject_command(ErrorCode::WriteConflict, message);
        }
        if let Some(Err(error)) = current.map(|current| current.check_successor(collections)) {
            return reject_command(error.code, error.message);
        }
        let version = current_version + u64::from(!is_unchanged);
        if !is_unchanged {
            let collections = current
                .map_or_else(|| collections.clone(), |current| current.encode_successor(collections, version).into());
            self.state.publish_entry(key, Some(Entry::Schema(Schema { version, collections })));
        }
        Ok(self.await_control_feed(Reply::SchemaVersion(version)))
    }

    fn add_region(&mut self, context: &dyn LeaderContext, name: &str, stores: &[NodeDescriptor]) -> CommandResult {
        let mut topology = Topology::clone(&self.state.metadata.topology);
        if let Some(region) = topology.find_region(name) {
            if !stores.iter().any(|store| region.stores.contains(store)) {
                return reject_command(
                    ErrorCode::BadValue,
                    format!("region {name:?} already exists with other stores"),
                );
            }
            // The list is never replaced: a region that is only down would then be created a second time.
            let omitted_store = region.stores.iter().find(|known| stores.iter().all(|store| store.name != known.name));
            if let Some(store) = omitted_store.filter(|_| !self.regions.is_in_current_history(region.id)) {
                let message = format!(
                    "region {name:?} already exists with the store {:?}; if that has never run, name it in \
                     `hearthdb init --region {name} --lost-nodes`",
                    store.name
                );
                return reject_command(ErrorCode::BadValue, message);
            }
            return Ok(self.await_control_feed(Reply::Done));
        }
        if stores.is_empty() || stores.iter().any(|store| store.role != NodeRole::Store || store.region != name) {
            let message = format!("stores must list at least one node, and each must be a store of region {name:?}");
            return reject_command(ErrorCode::BadValue, message);
        }
        if let Some(node) = topology.iterate_nodes().find(|node| stores.iter().any(|store| store.name == node.name)) {
            return reject_command(ErrorCode::BadValue, format!("a node named {:?} already exists", node.name));
        }
        if topology.removed_regions.iter().any(|region| region.name == name) {
            return reject_command(
                ErrorCode::BadValue,
                format!("region {name:?} has been removed; choose another name"),
            );
        }
        if topology.count_region_ids() >= MAX_REGIONS {
            return reject_command(
                ErrorCode::BadValue,
                format!("a cluster has at most {MAX_REGIONS} regions, removed ones included"),
            );
        }
        self.check_regions_are_settled()?;
        let id = RegionId(topology.count_region_ids() as u16 + 1);
        topology.regions.push(RegionDescriptor { id, name: name.to_owned(), stores: stores.to_vec() });
        // The new region counts in every majority from now on, but its stores may start much later.
        let is_responsive = |region| self.regions.is_responsive(region, context.get_time());
        if find_majority_value(&topology, is_responsive) != Some(true) {
            let unresponsive_region = topology.regions.iter().find(|region| !is_responsive(region.id));
            return Err(Failure::Unreachable(unresponsive_region.map_or(id, |region| region.id)));
        }
        self.state.metadata.region_addition_sequence = self.state.publish_topology(topology);
        Ok(self.await_control_feed(Reply::Done))
    }
}
