//! Requests to the catalog and to the regional directories.

mod history;
mod names;
mod users;

pub use history::{History, HistoryStart, split_id};
pub use names::{STAGED_NAME_PREFIX, StagedName, build_recovered_name, get_original_name};
pub use users::{
    Actor, MAX_ROLE_COUNT, NamesPosition, Role, RoleGrant, ScramVerifier, User, UserFieldVersions, UserId,
    covers_pattern, find_role,
};

use crate::archive::RegionArchive;
use crate::data::{Home, TransactionId};
use crate::lifecycle::{DatabaseStatus, MoveId};
use crate::topology::{NodeDescriptor, Topology};
use bytes::Bytes;
use hearthdb_base::{DatabaseId, ShardId};
use serde::{Deserialize, Serialize};
use std::ops::{Index, IndexMut};
use std::sync::Arc;
use std::time::Duration;

/// The catalog drops a staged database that has not been renewed for this long.
pub const STAGING_LEASE: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub database: DatabaseId,
    pub home: Home,
    pub schema: Option<Arc<str>>,
}

impl Route {
    /// Orders the routes that one name has had. A switch to a staged database can break the order of ids, so a front
    /// that receives `NotHere` also accepts any other id from the catalog.
    pub fn is_newer_than(&self, other: &Self) -> bool {
        (self.database, self.home.epoch) > (other.database, other.home.epoch)
    }
}

/// The latest database that has lost a name, by a drop or a switch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastDrop {
    pub database: DatabaseId,
    pub schema: Option<Arc<str>>,
    /// A database that was created or staged before the drop has no higher id.
    pub max_earlier_database: DatabaseId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    /// Starts at 1.
    pub version: u64,
    /// The `collections` document of `applySchema`.
    pub collections: Bytes,
}

/// The state of a database that cannot adopt a version of its schema, or that could not before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SchemaReport {
    pub name: String,
    pub database: DatabaseId,
    pub adopted_version: u64,
    /// The version that failed, and why. The reason leaves the home region, so it quotes no document.
    pub failure: Option<(u64, String)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaFailure {
    pub schema: Arc<str>,
    pub adopted_version: u64,
    pub failed_version: u64,
    pub reason: String,
}

impl SchemaFailure {
    /// The `failed_version` of a database with a corrupt index, which need not have a schema. No report supersedes it,
    /// so it lasts until the database is dropped or replaced.
    pub const CORRUPT_INDEX_VERSION: u64 = u64::MAX;
}

/// Names an entry that the catalog replicates to the directories.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum EntryKey {
    Route(String),
    User(String),
    Schema(String),
    Topology,
    FencedShards,
    DeferredDropCount(ShardId),
    /// The index is below the shard's `DeferredDropCount`.
    DeferredDrop(ShardId, u64),
    Archives,
    /// Since cluster version 5. The `Entry::Archives` that have been stopped or replaced by another URL.
    FormerArchives,
    /// Since cluster version 5.
    ArchiveOwner,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Route(Route),
    User(Arc<User>),
    Schema(Schema),
    Topology(Arc<Topology>),
    /// The data shards to which fronts send nothing, because they may hold databases that were dropped without them.
    FencedShards(Vec<ShardId>),
    DeferredDropCount(u64),
    /// A database that has lost its name, and that its fenced home has yet to drop.
    DeferredDrop(DatabaseId, Home),
    /// Absent if no region has one.
    Archives(Vec<RegionArchive>),
    /// History nonces that identify the cluster in its archives, also once the catalog no longer retains them.
    ArchiveOwner(Vec<u64>),
}

impl Entry {
    pub fn into_route(self) -> Option<Route> {
        if let Self::Route(route) = self { Some(route) } else { None }
    }

    pub fn into_user(self) -> Option<Arc<User>> {
        if let Self::User(user) = self { Some(user) } else { None }
    }

    pub fn into_schema(self) -> Option<Schema> {
        if let Self::Schema(schema) = self { Some(schema) } else { None }
    }

    pub fn into_fenced_shards(self) -> Option<Vec<ShardId>> {
        if let Self::FencedShards(shards) = self { Some(shards) } else { None }
    }

    pub fn into_archives(self) -> Option<Vec<RegionArchive>> {
        if let Self::Archives(archives) = self { Some(archives) } else { None }
    }

    pub fn into_archive_owner(self) -> Option<Vec<u64>> {
        if let Self::ArchiveOwner(nonces) = self { Some(nonces) } else { None }
    }

    pub fn into_topology(self) -> Option<Arc<Topology>> {
        if let Self::Topology(topology) = self { Some(topology) } else { None }
    }
}

/// A change to the catalog. The front has authorized it, and validated its names and documents.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Replies `Database`.
    CreateDatabase { name: String, region: String, schema: Option<String> },
    /// Replies `Done`, or fails with `NamespaceNotFound`.
    DropDatabase { name: String },
    /// Replies `Database`, or `MovePending` if `should_wait` is false and the database has to move.
    MoveDatabase { name: String, to_region: String, should_wait: bool },
    /// Cancels the database's queued and undecided moves, and replies `Database` with the home at which it stays.
    CancelMove { name: String },
    /// Replies `Database`, whose name is the `StagedName`.
    StageDatabase(Box<StagingRequest>),
    /// Extends the lease by `STAGING_LEASE`. Replies `Done`, or fails with `NamespaceNotFound`.
    RenewStagedDatabase { staged_name: String },
    /// Gives the staged database its final name, in place of the live one. Replies `Database`, also if repeated.
    CommitStagedDatabase { staged_name: String },
    /// Replies `Done` once the staged database can no longer be switched.
    AbortStagedDatabase { staged_name: String },
    /// Replies `SchemaVersion`. Repeating the current definition keeps its version. An `expected_version` of 0 means that
    /// the schema must not exist.
    ApplySchema { name: String, collections: Bytes, expected_version: Option<u64> },
    /// Replies `Done`.
    ChangeUser { actor: Actor, name: String, change: UserChange },
    /// Replies `Done`. The region gets the next `RegionId`.
    AddRegion { name: String, stores: Vec<NodeDescriptor> },
    /// The automatic `CreateDatabase` of the retryable `write`. Fails with `TransactionTooOld` if a dropped database of
    /// that name has run it, or a later write of its session.
    CreateDatabaseForWrite { name: String, region: String, write: TransactionId },
    /// Replies `Done`.
    SetRegionDraining { name: String, is_draining: bool },
    /// Replies `Done` once the region and its catalog nodes have left the topology. The region must be draining and empty.
    RemoveRegion { name: String },
    /// Replies `Done` once the topology lists `node`, in the place of the node `replaced_name` if that is given.
    AddCatalogNode { node: Box<NodeDescriptor>, replaced_name: Option<String> },
    /// Replies `Done`. `None` stops the region's continuous backup.
    ConfigureArchive { region: String, archive: Option<Box<RegionArchive>> },
    /// Since cluster version 5. Aborts the staged copies of `name`, deletes its `LastDrop`, and replies `Done`. Fails with
    /// `NamespaceExists` if a database has had the name since the drop of `dropped_database`.
    FinishErasure { name: String, dropped_database: Option<DatabaseId> },
}

impl Command {
    /// Returns the name whose state the command sets. The others identify their object by its id, or only add one.
    pub fn get_ordered_name(&self) -> Option<EntryKey> {
        Some(match self {
            Self::CreateDatabase { name, .. }
            | Self::CreateDatabaseForWrite { name, .. }
            | Self::DropDatabase { name }
            | Self::MoveDatabase { name, .. }
            | Self::CancelMove { name } => EntryKey::Route(name.clone()),
            Self::CommitStagedDatabase { staged_name } => EntryKey::Route(get_original_name(staged_name).to_owned()),
            Self::ConfigureArchive { .. } => EntryKey::Archives,
            Self::ApplySchema { name, .. } => EntryKey::Schema(name.clone()),
            Self::ChangeUser { name, .. } => EntryKey::User(name.clone()),
            Self::SetRegionDraining { .. } | Self::RemoveRegion { .. } | Self::AddCatalogNode { .. } => {
                EntryKey::Topology
            }
            Self::StageDatabase(_)
            | Self::RenewStagedDatabase { .. }
            | Self::AbortStagedDatabase { .. }
            | Self::FinishErasure { .. }
            | Self::AddRegion { .. } => return None,
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StagingRequest {
    /// The final name.
    pub name: String,
    /// Without it, the region is that of the live database, or else `default_region`.
    pub region: Option<String>,
    pub default_region: Option<String>,
    pub schema: Option<String>,
    pub should_replace: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UserChange {
    /// Fails with code 51003 if the user exists. The others fail with `UserNotFound` if it does not.
    Create {
        verifier: Box<ScramVerifier>,
        roles: Vec<RoleGrant>,
        auto_create_region: Option<String>,
    },
    /// A field that is `None` keeps its value.
    Update {
        verifier: Option<Box<ScramVerifier>>,
        roles: Option<Vec<RoleGrant>>,
        auto_create_region: Option<Option<String>>,
    },
    Drop,
    /// Adds the roles that the user lacks.
    GrantRoles(Vec<RoleGrant>),
    /// Removes the roles that the user has with exactly these patterns.
    RevokeRoles(Vec<RoleGrant>),
}

/// Selects up to `limit` names that start with `prefix` and sort after `after`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageRequest {
    pub prefix: String,
    pub after: Option<String>,
    /// Clamped to `1..=MAX_PAGE_ITEMS`.
    pub limit: u32,
}

pub const MAX_PAGE_ITEMS: u32 = 50_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Page<T> {
    pub items: Vec<T>,
    /// The value of `after` for the next page. `None` on the last page.
    pub next: Option<String>,
}

/// A linearizable read of the catalog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Query {
    /// Replies `Database`.
    DescribeDatabase { name: String },
    /// Replies `Databases`.
    ListDatabases(PageRequest),
    /// Replies `Users`.
    ListUsers(PageRequest),
    /// Replies `Schemas`.
    ListSchemas(PageRequest),
    /// Replies `Moves`. The page counts databases, each of which may have several moves.
    ListMoves(PageRequest),
    /// Replies `SchemaFailures`.
    ListSchemaFailures(PageRequest),
    /// Replies `Status`.
    GetStatus,
    /// Replies `Archives`.
    ListArchives,
    /// Replies `Done`, or is `Pending` while the catalog has yet to create `database` on its shard.
    ConfirmCreation { database: DatabaseId },
    /// Replies `Resubmit`, without a reservation, if a command with `order` on one of `names` would have a conflict, and
    /// else `Done`.
    CheckOrder { order: CommandOrder, names: Vec<EntryKey> },
    /// Since cluster version 5. Replies `LastDrop`.
    DescribeLastDrop { name: String },
    /// Since cluster version 5. Replies `Done` if `user` has had `DbOwner` on `name` since before any drop of `database`,
    /// and else fails with `Unauthorized`.
    CheckOwnership { user: Actor, name: String, database: DatabaseId },
    /// Since cluster version 5. Replies `Archives`, with those that have been stopped or replaced by another URL.
    ListFormerArchives,
    /// Since cluster version 5. Like `ListSchemas`, but each definition is a whole `StoredSchema`.
    ListStoredSchemas(PageRequest),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Database(Box<DatabaseDescription>),
    MovePending {
        move_id: MoveId,
        database: Box<DatabaseDescription>,
    },
    SchemaVersion(u64),
    /// The command was not executed, because a later one may have used its name. If its client is still waiting, it can
    /// be submitted as a new command with this order.
    Resubmit(CommandOrder),
    Databases(Page<DatabaseDescription>),
    Users(Page<Arc<User>>),
    Schemas(Page<(String, Schema)>),
    Moves(Page<MoveDescription>),
    SchemaFailures(Page<(String, SchemaFailure)>),
    Status(CatalogStatus),
    /// `None` means that the database is dropped or being dropped.
    Location(Option<DatabaseLocation>),
    Archives(Vec<RegionArchive>),
    /// `None` if the name has had no drop, or the catalog no longer knows it.
    LastDrop(Option<LastDrop>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DatabaseLocation {
    pub home: Home,
    /// The undecided move, also if it is being cancelled, and its target.
    pub running_move: Option<(MoveId, ShardId)>,
    /// Every move of the database up to this one has ended.
    pub last_ended_move: MoveId,
    /// The source of the last move, which still has its copy, until `home` has confirmed that it serves.
    pub activating_source: Option<Home>,
    /// The catalog may have lost a rebalancing move, because a shard of the home's region does not respond to its scan.
    pub has_unread_shard: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DatabaseDescription {
    pub name: String,
    pub route: Route,
    pub region: String,
    /// The target region of the last queued move. A listing sets it only if the home may be either `region` or this one,
    /// or to `region` if the database may be dropped.
    pub moving_to: Option<String>,
    /// Set only by `DescribeDatabase`, if the database has a schema and its home responds.
    pub status: Option<DatabaseStatus>,
    /// Those of all regions. Set only by `DescribeDatabase`.
    pub archives: Vec<RegionArchive>,
}

impl DatabaseDescription {
    /// For an item of a listing.
    pub fn may_be_dropped(&self) -> bool {
        self.moving_to.as_ref() == Some(&self.region)
    }

    pub fn describe_unknown_home(&self) -> String {
        if self.may_be_dropped() {
            return format!(
                "it is unknown whether database {:?} exists: its drop in region {:?} has not finished",
                self.name, self.region
            );
        }
        format!(
            "the home of database {:?} is unknown: the catalog reaches neither shard of its move from region {:?} to {:?}",
            self.name,
            self.region,
            self.moving_to.as_deref().unwrap_or_default()
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MoveState {
    Queued,
    Running,
    Cancelling,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveDescription {
    pub move_id: MoveId,
    pub name: String,
    pub from_region: String,
    pub to_region: String,
    pub state: MoveState,
    /// What the move waits for.
    pub reason: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatalogStatus {
    pub database_count: u64,
    pub user_count: u64,
    pub queued_move_count: u64,
    pub running_move_count: u64,
    /// Copies of moved databases and of cancelled moves that are not deleted yet.
    pub pending_cleanup_count: u64,
    /// Databases that cannot adopt a version of their schema.
    pub schema_failure_count: u64,
    pub regions: Vec<RegionStatus>,
    pub removed_regions: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RegionStatus {
    pub name: String,
    pub is_reachable: bool,
    pub is_draining: bool,
    /// The changes of each feed that the region's directory has not confirmed.
    pub lag: FeedSequences,
}

/// A MongoDB error code and its message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejection {
    pub code: i32,
    pub message: String,
}

/// Makes a command take effect at most once, however late a duplicate arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandId {
    /// A period, numbered from 1, whose outcomes the catalog deletes together. 0 requests the current one.
    pub generation: u64,
    /// Random for each start of a client.
    pub client: u64,
    pub serial: u64,
}

/// Keeps a command from taking effect after one that started when its own client had stopped waiting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandOrder {
    /// A position that the catalog had reached while the command's client was waiting.
    pub position: u64,
    /// The catalog issued `position` for this command.
    pub is_reserved: bool,
    /// A conflict reserves no position, because the front could not use it for the same command in time. A command that
    /// would change nothing then runs despite a conflict.
    pub skips_reservation: bool,
}

impl CommandOrder {
    pub fn from_position(position: u64) -> Self {
        Self { position, is_reserved: false, skips_reservation: false }
    }
}

/// What a front needs to build a `CommandId` and a `CommandOrder`. A later value is never lower.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CatalogClock {
    /// Starts with the number of the history.
    pub position: u64,
    pub generation: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogRequest {
    Command {
        id: CommandId,
        order: CommandOrder,
        /// The sender's history. A catalog that does not continue it may be another cluster's, and defers the command.
        history: HistoryStart,
        command: Command,
    },
    Query(Query),
    /// Waits for the move to end. `is_cancelling` makes a rollback a success instead of an error.
    AwaitMove {
        name: String,
        move_id: MoveId,
        is_cancelling: bool,
    },
    /// From a data shard after a quorum override. Replies `Location`, with a claim. Fails for a database whose creation
    /// the catalog has lost.
    LocateDatabase {
        name: String,
        database: DatabaseId,
    },
    /// From a data shard. Replies `Done`.
    ReportSchema(Box<SchemaReport>),
    /// From a region's placement. Succeeds once the database has moved, and fails if it stays.
    Rebalance(Box<RebalancingMove>),
    /// A client's `Query`, from cluster version 5. `history` is as in `Command`.
    QueryInHistory {
        history: HistoryStart,
        query: Query,
    },
}

/// A move between two shards of one region. It has no effect unless the database with this name and id is at `source`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RebalancingMove {
    pub name: String,
    pub database: DatabaseId,
    pub source: Home,
    pub target: ShardId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CatalogResponse {
    Completed(Result<Reply, Rejection>),
    /// Responds to `Command`. The catalog has reached `position`, which includes the command.
    CommandCompleted {
        result: Result<Reply, Rejection>,
        position: u64,
    },
    /// Send the request again.
    Pending {
        reason: String,
    },
    /// The command's generation is not retained, so this delivery was not executed.
    GenerationExpired {
        current_generation: u64,
    },
}

/// An ordered stream of changes, numbered from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Feed {
    /// Updated and dropped users, schemas and the topology. It is short, so no backlog delays a revocation.
    Control,
    /// Routes and users.
    Names,
}

impl Feed {
    pub const ALL: [Self; 2] = [Self::Control, Self::Names];
}

/// One value for each feed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerFeed<T> {
    pub control: T,
    pub names: T,
}

impl<T> PerFeed<T> {
    pub fn from_fn(mut build_value: impl FnMut(Feed) -> T) -> Self {
        Self { control: build_value(Feed::Control), names: build_value(Feed::Names) }
    }
}

impl<T> Index<Feed> for PerFeed<T> {
    type Output = T;

    fn index(&self, feed: Feed) -> &T {
        match feed {
            Feed::Control => &self.control,
            Feed::Names => &self.names,
        }
    }
}

impl<T> IndexMut<Feed> for PerFeed<T> {
    fn index_mut(&mut self, feed: Feed) -> &mut T {
        match feed {
            Feed::Control => &mut self.control,
            Feed::Names => &mut self.names,
        }
    }
}

pub type FeedSequences = PerFeed<u64>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub key: EntryKey,
    /// `None` deletes the entry.
    pub entry: Option<Entry>,
    /// For a user in the control feed, the sequence number of the same change in the names feed. Otherwise 0.
    pub names_sequence: u64,
}

/// Consecutive changes of one feed. The catalog fixes the boundaries, and every directory keeps them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedBatch {
    pub previous_sequence: u64,
    pub last_sequence: u64,
    /// An encoded `Vec<Change>`.
    pub changes: Bytes,
}

/// The catalog also responds to `Lookup`, `ReadFeed` and `ReadSnapshot`. `history_number` is that of the sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryRequest {
    /// Returns `Entries`.
    Lookup { history_number: u64, keys: Vec<EntryKey> },
    /// Returns `Proof`.
    GetProof { history_number: u64, control_sequence: u64 },
    /// Returns `Position`.
    GetPosition { history_number: u64 },
    /// The catalog's heartbeat, with its newest batches. Returns  `Position` once they are durable.
    Push(Box<FeedPush>),
    /// Returns `Batches`, `FeedTrimmed` or `OtherHistory`.
    ReadFeed { history_number: u64, feed: Feed, after_sequence: u64 },
    /// Returns `SnapshotPage` or `OtherHistory`.
    ReadSnapshot { history_number: u64, feed: Feed, start_key: Bytes },
    /// Returns `Claim` once the promise is durable.
    ClaimHistory(HistoryClaim),
}

impl DirectoryRequest {
    /// Returns whether the request or its response can occupy a slow link for longer than a proof or a heartbeat may wait.
    pub fn is_bulk(&self) -> bool {
        const MAX_INTERACTIVE_PUSH_BYTES: usize = 32 << 10;
        match self {
            Self::ReadFeed { .. } | Self::ReadSnapshot { .. } => true,
            Self::Push(push) => push.count_batch_bytes() > MAX_INTERACTIVE_PUSH_BYTES,
            _ => false,
        }
    }
}

impl FeedPush {
    pub fn count_batch_bytes(&self) -> usize {
        self.batches.control.iter().chain(&self.batches.names).map(|batch| batch.changes.len()).sum()
    }
}

/// The history to which the sequence numbers of a message belong.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HistoryTag {
    pub number: u64,
    pub nonce: u64,
    /// Omitted if the receiver is known to be in the same history.
    pub history: Option<Arc<History>>,
}

impl HistoryTag {
    pub fn new(history: &Arc<History>, receiver_number: u64) -> Self {
        let HistoryStart { number, nonce, .. } = history.start;
        Self { number, nonce, history: (number != receiver_number).then(|| history.clone()) }
    }

    pub fn get_history_after(&self, number: u64) -> Option<&Arc<History>> {
        self.history.as_ref().filter(|_| self.number > number)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FeedPush {
    pub history: HistoryTag,
    pub batches: PerFeed<Vec<FeedBatch>>,
    pub sequences: FeedSequences,
    /// No directory needs the changes up to these.
    pub trim_sequences: FeedSequences,
    pub clock: CatalogClock,
    /// The catalog has merged the lost changes of this history up to these, so the directory may discard them.
    pub merged_position: Option<(u64, FeedSequences)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DirectoryResponse {
    /// Users and schemas reflect the control feed up to `control_sequence`. A directory may lack a new entry.
    Entries {
        history: HistoryTag,
        entries: Vec<Option<Entry>>,
        control_sequence: u64,
        /// An absent user was dropped, or created after this point of the names feed.
        min_names_sequence: u64,
        /// A present user or route was written at or before this point.
        max_names_sequence: u64,
    },
    Proof(RevocationProof),
    Position(DirectoryPosition),
    Batches(Vec<FeedBatch>),
    FeedTrimmed,
    SnapshotPage(SnapshotPage),
    /// The request's `history_number` is not the receiver's.
    OtherHistory,
    Claim(Box<ClaimReport>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DirectoryPosition {
    pub history: HistoryTag,
    /// The directory holds every change up to these.
    pub sequences: FeedSequences,
    /// It holds, and has ever confirmed, no change after these.
    pub highest_sequences: FeedSequences,
    /// Placement may have replaced the directory, or it may have confirmed changes after `highest_sequences` and lost
    /// them. The receiver counts it toward no majority for the control feed.
    pub is_unconfirmed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryClaim {
    pub number: u64,
    /// Distinguishes a repeated request from another leader's claim of the same number.
    pub nonce: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimReport {
    /// The request's claim if the directory accepted it, or else an earlier one whose number is not lower.
    pub promise: HistoryClaim,
    pub history: Arc<History>,
    /// As in `DirectoryPosition`.
    pub sequences: FeedSequences,
    pub highest_sequences: FeedSequences,
    /// The changes of users that the directory has only from the control feed.
    pub early_user_changes: Vec<Change>,
    /// The directory may have lost changes in a quorum override, and no catalog has responded since.
    pub is_unverified: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RevocationProof {
    pub history: HistoryTag,
    pub control_sequence: u64,
    /// Every revocation that was acknowledged this long before the response is at or below `control_sequence`.
    pub age_us: Option<u64>,
    pub update: ControlUpdate,
    /// The default if the directory has had no message from the catalog recently.
    pub clock: CatalogClock,
    /// The directory's `ShardTime::expiry_time_ms`.
    pub majority_time_ms: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlUpdate {
    /// The changes after the requested sequence number.
    Changes(Vec<Change>),
    /// Those changes are not available: the front must read its users and schemas again.
    Reset(Option<Arc<Topology>>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotPage {
    /// Stored entries, in key order.
    pub rows: Vec<(Bytes, Bytes)>,
    pub next_key: Option<Bytes>,
    pub position: SnapshotPosition,
}

/// Each entry of a snapshot has the value that it had at some point in `min_sequence..=max_sequence`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SnapshotPosition {
    pub min_sequence: u64,
    pub max_sequence: u64,
    /// The highest `Change::names_sequence` in the source's control feed.
    pub last_user_change_sequence: u64,
}
