//! Executes each command at most once, and implements those on users, schemas and regions.
//!
//! Every outcome is stored, failures and repetitions included, in the table of the generation that the command names.
//! A command whose generation has been deleted is never executed. So no duplicate, however late, takes effect.

use super::Catalog;
use super::state::Blocked;
use super::waiters::{Condition, Outcome};
use crate::rows::Table;
use bytes::Bytes;
use hearthdb_base::RegionId;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{
    Command, CommandId, Entry, EntryKey, Feed, Refusal, Reply, Role, RoleGrant, Schema, ScramVerifier, User, UserId,
};
use hearthdb_protocol::service::{LeaderContext, WritePressure};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use std::sync::Arc;
use std::time::Duration;

const USER_EXISTS_CODE: i32 = 51003;
const MAX_SCHEMA_BYTES: usize = 1 << 20;
const MAX_REGIONS: usize = 64;
const MAX_TASKS: usize = 200_000;
const MAX_UNAPPLIED_ROWS: usize = 500_000;
/// A command waits this long for an unreachable region, so that one sent right after the region's return succeeds.
const UNREACHABLE_REGION_WAIT: Duration = Duration::from_millis(1500);

pub enum Failure {
    Blocked(Blocked),
    Refused(Refusal),
    Unreachable(RegionId),
}

impl From<Blocked> for Failure {
    fn from(blocked: Blocked) -> Self {
        Self::Blocked(blocked)
    }
}

/// A function that fails has written nothing.
pub type CommandResult = Result<Outcome, Failure>;

pub fn build_refusal(code: ErrorCode, message: String) -> Refusal {
    Refusal { code: code.get_number(), message }
}

pub fn refuse_command<T>(code: ErrorCode, message: String) -> Result<T, Failure> {
    Err(Failure::Refused(build_refusal(code, message)))
}

pub fn defer_command<T>(reason: String) -> Result<T, Failure> {
    Err(Blocked::Temporarily(reason).into())
}

pub fn get_region_name(topology: &Topology, region: RegionId) -> &str {
    topology.get_region(region).map_or("", |region| &region.name)
}

fn is_root(user: &User) -> bool {
    user.roles.iter().any(|grant| grant.role == Role::Root)
}

impl Catalog {
    /// `id.generation` must be retained. `age` is how long this delivery has been waiting.
    pub(super) fn execute_command_once(
        &mut self,
        context: &mut dyn LeaderContext,
        id: CommandId,
        command: &Command,
        age: Duration,
    ) -> Result<Outcome, Blocked> {
        let table = Table::Outcomes { generation: id.generation };
        let key = (u128::from(id.client) << 64 | u128::from(id.serial)).to_be_bytes();
        if let Some(outcome) = self.state.read_row(context, table, &key)? {
            return Ok(outcome);
        }
        let is_user_change = matches!(command, Command::UpdateUser { .. } | Command::DropUser { .. });
        if !is_user_change {
            self.check_capacity(context)?;
        }
        let mut outcome = match self.execute_command(context, command) {
            Ok(outcome) => outcome,
            Err(Failure::Blocked(blocked)) => return Err(blocked),
            Err(Failure::Refused(refusal)) => Outcome::from_refusal(refusal),
            Err(Failure::Unreachable(region)) => {
                let reason = format!("region {:?} is unreachable", self.get_region_name(region));
                if age < UNREACHABLE_REGION_WAIT {
                    return Err(Blocked::Temporarily(reason));
                }
                let message = format!("{reason}: the command was not executed");
                Outcome::from_refusal(build_refusal(ErrorCode::FailedToSatisfyReadPreference, message))
            }
        };
        if is_user_change {
            // A refusal waits too: a client that repeats `dropUser` takes "not found" as its acknowledgement.
            outcome.conditions.push(Condition::ControlAcknowledged(self.state.get_last_sequence(Feed::Control)));
        }
        self.state.put_row(table, &key, &outcome);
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

    fn execute_command(&mut self, context: &mut dyn LeaderContext, command: &Command) -> CommandResult {
        use Command::{CancelMove, DropDatabase, DropUser, UpdateUser};
        if context.get_write_pressure() == WritePressure::DiskFull
            && !matches!(command, DropDatabase { .. } | CancelMove { .. } | UpdateUser { .. } | DropUser { .. })
        {
            let message = "the catalog's disk is full: the command was not executed".to_owned();
            return refuse_command(ErrorCode::OutOfDiskSpace, message);
        }
        match command {
            Command::CreateDatabase { name, region, schema } => {
                self.create_database(context, name, self.find_region(region)?, schema.as_deref())
            }
            Command::DropDatabase { name } => self.drop_database(context, name),
            Command::MoveDatabase { name, to_region, should_wait } => {
                self.queue_move(context, name, self.find_region(to_region)?, *should_wait)
            }
            Command::CancelMove { name } => self.cancel_database_moves(context, name),
            Command::ApplySchema { name, collections } => self.apply_schema(context, name, collections),
            Command::CreateUser { name, verifier, roles, auto_create_region } => {
                if self.state.read_entry(context, &EntryKey::User(name.clone()))?.is_some() {
                    let message = format!("user {name:?} already exists");
                    return refuse_command(ErrorCode::from_number(USER_EXISTS_CODE), message);
                }
                auto_create_region.as_ref().map(|region| self.find_region(region)).transpose()?;
                let sequence = self.insert_user(name, (**verifier).clone(), roles.clone(), auto_create_region.clone());
                Ok(Outcome::new(Reply::Done, [Condition::InAnyDirectory(sequence)]))
            }
            Command::UpdateUser { name, verifier, roles, auto_create_region } => {
                let old_user = self.read_user(context, name)?;
                let roles = roles.as_ref().unwrap_or(&old_user.roles).clone();
                let is_revocation = verifier.is_some() || old_user.roles.iter().any(|grant| !roles.contains(grant));
                let user = User {
                    id: old_user.id,
                    name: name.clone(),
                    revocation_count: old_user.revocation_count + u64::from(is_revocation),
                    verifier: verifier.as_deref().unwrap_or(&old_user.verifier).clone(),
                    roles,
                    auto_create_region: auto_create_region.as_ref().unwrap_or(&old_user.auto_create_region).clone(),
                };
                user.auto_create_region.as_ref().map(|region| self.find_region(region)).transpose()?;
                self.replace_user(&old_user, Some(user))
            }
            Command::DropUser { name } => {
                let old_user = self.read_user(context, name)?;
                self.replace_user(&old_user, None)
            }
            Command::AddRegion { name, stores } => self.add_region(name, stores),
        }
    }

    pub(super) fn get_region_name(&self, region: RegionId) -> &str {
        get_region_name(&self.state.metadata.topology, region)
    }

    pub(super) fn check_reachable(&self, context: &dyn LeaderContext, region: RegionId) -> Result<(), Failure> {
        if self.regions.is_reachable(region, context.get_time()) { Ok(()) } else { Err(Failure::Unreachable(region)) }
    }

    fn find_region(&self, name: &str) -> Result<RegionId, Failure> {
        let topology = &self.state.metadata.topology;
        let Some(region) = topology.find_region(name) else {
            let names: Vec<_> = topology.regions.iter().map(|region| &region.name).collect();
            return refuse_command(ErrorCode::BadValue, format!("unknown region {name:?}: the regions are {names:?}"));
        };
        Ok(region.id)
    }

    fn read_user(&self, context: &mut dyn LeaderContext, name: &str) -> Result<Arc<User>, Failure> {
        match self.state.read_entry(context, &EntryKey::User(name.to_owned()))? {
            Some(Entry::User(user)) => Ok(user),
            _ => refuse_command(ErrorCode::UserNotFound, format!("user {name:?} not found")),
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
        let user = User { id, name: name.to_owned(), revocation_count: 0, verifier, roles, auto_create_region };
        self.state.metadata.root_user_count += u64::from(is_root(&user));
        self.state.publish_entry(EntryKey::User(name.to_owned()), Some(Entry::User(Arc::new(user))))
    }

    fn replace_user(&mut self, old_user: &User, user: Option<User>) -> CommandResult {
        let metadata = &mut self.state.metadata;
        let root_user_count =
            metadata.root_user_count + u64::from(user.as_ref().is_some_and(is_root)) - u64::from(is_root(old_user));
        if root_user_count == 0 {
            let message = format!("user {:?} is the last one with the root role: create another first", old_user.name);
            return refuse_command(ErrorCode::IllegalOperation, message);
        }
        metadata.root_user_count = root_user_count;
        metadata.user_count -= u64::from(user.is_none());
        self.state.publish_user_change(&old_user.name, user.map(|user| Entry::User(Arc::new(user))));
        Ok(Outcome::new(Reply::Done, []))
    }

    fn await_control_feed(&self, reply: Reply) -> Outcome {
        Outcome::new(reply, [Condition::ControlAcknowledged(self.state.get_last_sequence(Feed::Control))])
    }

    fn apply_schema(&mut self, context: &mut dyn LeaderContext, name: &str, collections: &Bytes) -> CommandResult {
        if collections.len() > MAX_SCHEMA_BYTES {
            let message = format!("schema {name:?} has {} bytes; the limit is {MAX_SCHEMA_BYTES}", collections.len());
            return refuse_command(ErrorCode::BadValue, message);
        }
        let key = EntryKey::Schema(name.to_owned());
        let version = match self.state.read_entry(context, &key)?.and_then(Entry::into_schema) {
            Some(schema) if schema.collections == collections => schema.version,
            old_schema => {
                let version = old_schema.map_or(0, |schema| schema.version) + 1;
                self.state
                    .publish_entry(key, Some(Entry::Schema(Schema { version, collections: collections.clone() })));
                version
            }
        };
        Ok(self.await_control_feed(Reply::SchemaVersion(version)))
    }

    fn add_region(&mut self, name: &str, stores: &[NodeDescriptor]) -> CommandResult {
        let mut topology = Topology::clone(&self.state.metadata.topology);
        if let Some(region) = topology.find_region(name) {
            if !stores.iter().any(|store| region.stores.contains(store)) {
                return refuse_command(
                    ErrorCode::BadValue,
                    format!("region {name:?} already exists with other stores"),
                );
            }
            return Ok(self.await_control_feed(Reply::Done));
        }
        if stores.is_empty() || stores.iter().any(|store| store.role != NodeRole::Store || store.region != name) {
            let message = format!("stores must list at least one node, and each must be a store of region {name:?}");
            return refuse_command(ErrorCode::BadValue, message);
        }
        let mut nodes = topology.regions.iter().flat_map(|region| &region.stores).chain(&topology.catalog_nodes);
        if let Some(node) = nodes.find(|node| stores.iter().any(|store| store.name == node.name)) {
            return refuse_command(ErrorCode::BadValue, format!("a node named {:?} already exists", node.name));
        }
        if topology.regions.len() >= MAX_REGIONS {
            return refuse_command(ErrorCode::BadValue, format!("a cluster has at most {MAX_REGIONS} regions"));
        }
        if self.regions.get_acknowledged_control_sequence() < self.state.metadata.region_addition_sequence {
            return defer_command("a majority of the regions has not learned of the previous new region".to_owned());
        }
        let id = RegionId(topology.regions.len() as u16 + 1);
        topology.regions.push(RegionDescriptor { id, name: name.to_owned(), stores: stores.to_vec() });
        self.state.metadata.region_addition_sequence = self.state.publish_topology(topology);
        Ok(self.await_control_feed(Reply::Done))
    }
}
