//! What the data shards of one worker thread share: limits, the query cache, memory accounting and metrics.

use crate::memory::StoreMemory;
use crate::rejected_writes::RejectedWrites;
use crate::scheduler::{DiskPolls, LastSmallCommit, ThreadSharing};
use crate::state::outcome::SessionTable;
use hearthdb_base::adaptive_window::AdaptiveWindow;
use hearthdb_base::{Instant, RegionId};
use hearthdb_protocol::limits::Limits;
use hearthdb_query::QueryCache;
use metrics::{Counter, Gauge, counter, gauge};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

/// Above the memory limit, snapshots older than this are aborted first.
const INITIAL_EVICTION_AGE: Duration = Duration::from_secs(64);
const MIN_EVICTION_AGE: Duration = Duration::from_millis(250);
/// The eviction age halves once per this interval, until memory use is below the limit.
const EVICTION_STEP: Duration = Duration::from_millis(100);

const MAX_SMALL_DATABASE_BYTES: usize = 512 << 10;

/// A shared handle. Create one per worker thread.
#[derive(Clone)]
pub struct WorkerResources(pub(crate) Rc<Resources>);

impl WorkerResources {
    /// For the only worker of a store with the default memory budget.
    pub fn new(limits: Limits) -> Self {
        Self::with_store_memory(limits, StoreMemory::default())
    }

    pub fn with_archive(self, settings: Option<hearthdb_archive::ArchiveSettings>) -> Self {
        settings.into_iter().for_each(|settings| drop(self.0.archive.set(settings)));
        self
    }

    pub fn with_store_memory(limits: Limits, store_memory: StoreMemory) -> Self {
        Self(Rc::new(Resources {
            limits: Arc::new(limits),
            summary_bytes: Account::new(gauge!("hearthdb_database_summaries_bytes")),
            reported_summary_bytes: Cell::new(0),
            max_summary_bytes: Cell::new(store_memory.summaries.replace_part(0, 0)),
            store_memory,
            archive: Default::default(),
            reported_bytes: Cell::new(0),
            other_worker_bytes: Cell::new(0),
            statement_bytes_gauge: gauge!("hearthdb_statement_bytes"),
            unsent_reply_bytes_gauge: gauge!("hearthdb_unsent_reply_bytes"),
            rejected_writes: RefCell::default(),
            session_table: RefCell::default(),
            query_cache: RefCell::default(),
            last_statement_position: Cell::default(),
            thread_sharing: ThreadSharing::default(),
            disk_polls: DiskPolls::default(),
            last_small_commit: LastSmallCommit::default(),
            transaction_bytes: Account::new(gauge!("hearthdb_transaction_bytes")),
            version_bytes: Account::new(gauge!("hearthdb_old_version_bytes")),
            exempt_version_bytes: Account::new(Gauge::noop()),
            buffered_chunk_bytes: Account::new(gauge!("hearthdb_move_buffered_bytes")),
            move_accounts: RefCell::new(vec![MoveAccounts::new()]),
            open_transactions: Account::new(gauge!("hearthdb_open_transactions")),
            open_cursors: Account::new(gauge!("hearthdb_open_cursors")),
            active_databases: Account::new(gauge!("hearthdb_active_databases")),
            memory_exceeded_at: Cell::new(None),
            commits: counter!("hearthdb_commits_total"),
            conflicts: counter!("hearthdb_conflicts_total"),
            repairs: counter!("hearthdb_repairs_total"),
            expired_snapshots: counter!("hearthdb_expired_snapshots_total"),
            background_statements: counter!("hearthdb_background_statements_total"),
            schema_failures: counter!("hearthdb_schema_adoption_failures_total"),
            moves: counter!("hearthdb_moves_total"),
            failed_move_attempts: counter!("hearthdb_failed_move_attempts_total"),
        }))
    }
}

pub(crate) struct Resources {
    pub archive: std::cell::OnceCell<hearthdb_archive::ArchiveSettings>,
    pub limits: Arc<Limits>,
    pub summary_bytes: Rc<Account>,
    /// The chunks of incoming moves that wait for the rest of their segments.
    pub buffered_chunk_bytes: Rc<Account>,
    /// This worker's part of the store's total of summaries, and its limit, at the latest `report_memory`.
    reported_summary_bytes: Cell<usize>,
    max_summary_bytes: Cell<usize>,
    pub store_memory: StoreMemory,
    /// This worker's part of the store's total of snapshot memory, and the rest, at the latest `report_memory`.
    reported_bytes: Cell<usize>,
    other_worker_bytes: Cell<usize>,
    statement_bytes_gauge: Gauge,
    unsent_reply_bytes_gauge: Gauge,
    pub rejected_writes: RefCell<RejectedWrites>,
    pub session_table: RefCell<SessionTable>,
    pub query_cache: RefCell<QueryCache>,
    /// The argument and the result of the latest `allocate_statement_index`.
    last_statement_position: Cell<(i64, u16)>,
    pub thread_sharing: ThreadSharing,
    pub disk_polls: DiskPolls,
    pub last_small_commit: LastSmallCommit,
    pub transaction_bytes: Rc<Account>,
    pub version_bytes: Rc<Account>,
    /// The part of `version_bytes` that counts toward no total. See `Versions::exempt_stored_values`.
    pub exempt_version_bytes: Rc<Account>,
    /// Indexed by the id of the target region.
    move_accounts: RefCell<Vec<MoveAccounts>>,
    pub open_transactions: Rc<Account>,
    pub open_cursors: Rc<Account>,
    pub active_databases: Rc<Account>,
    memory_exceeded_at: Cell<Option<Instant>>,
    pub commits: Counter,
    pub conflicts: Counter,
    pub repairs: Counter,
    pub expired_snapshots: Counter,
    pub background_statements: Counter,
    pub schema_failures: Counter,
    pub moves: Counter,
    pub failed_move_attempts: Counter,
}

impl Resources {
    /// Returns the number of this worker's earlier statements in the millisecond `now_ms`.
    pub fn allocate_statement_index(&self, now_ms: i64) -> u16 {
        let (last_time_ms, last_index) = self.last_statement_position.get();
        let index = if now_ms == last_time_ms { last_index.saturating_add(1) } else { 0 };
        self.last_statement_position.set((now_ms, index));
        index
    }

    pub fn has_capacity_for_summary(&self) -> bool {
        self.summary_bytes.get_total() < self.max_summary_bytes.get()
    }

    fn get_memory_bytes(&self) -> usize {
        self.transaction_bytes.get_total() + self.version_bytes.get_total() - self.exempt_version_bytes.get_total()
    }

    /// Returns whether snapshots use more than `percent` of the worker's limit or of the store's. `exempt_bytes` do not
    /// count toward the latter, so that it leaves space for one transaction of any valid size.
    pub fn exceeds_memory_limit(&self, percent: usize, exempt_bytes: usize) -> bool {
        let worker_bytes = self.get_memory_bytes();
        let store_bytes = (worker_bytes + self.other_worker_bytes.get()).saturating_sub(exempt_bytes);
        worker_bytes > self.limits.max_worker_transaction_bytes / 100 * percent
            || store_bytes > self.store_memory.snapshots.limit_bytes / 100 * percent
    }

    /// Reports a database with `memory_bytes` of snapshots, and returns the size above which one gives way at a limit.
    pub fn compute_large_consumer_bytes(&self, memory_bytes: usize, now: Instant) -> usize {
        self.store_memory.snapshots.report_database(memory_bytes, now) / 2
    }

    /// Returns whether eviction has fallen so far behind that no transaction of a database may start or grow.
    #[inline]
    pub fn is_memory_exhausted(
        &self,
        compute_bytes: impl FnOnce() -> usize,
        exempt_bytes: usize,
        now: Instant,
    ) -> bool {
        self.exceeds_memory_limit(125, exempt_bytes) && {
            // The largest consumer may not have been found yet, so a small database is spared for longer.
            let memory_bytes = compute_bytes();
            memory_bytes > self.compute_large_consumer_bytes(memory_bytes, now)
                && (memory_bytes > MAX_SMALL_DATABASE_BYTES || self.exceeds_memory_limit(200, usize::MAX))
        }
    }

    /// Updates this worker's parts of the store's totals.
    pub fn report_memory(&self) {
        let memory_bytes = self.get_memory_bytes();
        let previous_bytes = self.reported_bytes.replace(memory_bytes);
        self.other_worker_bytes.set(self.store_memory.snapshots.replace_part(previous_bytes, memory_bytes));
        let summary_bytes = self.summary_bytes.get_total();
        let previous_bytes = self.reported_summary_bytes.replace(summary_bytes);
        self.max_summary_bytes.set(self.store_memory.summaries.replace_part(previous_bytes, summary_bytes));
    }

    /// Returns the age above which large consumers must abort their snapshots, while memory use exceeds a limit.
    pub fn update_eviction_age(&self, now: Instant) -> Option<Duration> {
        self.report_memory();
        let is_exceeded = self.exceeds_memory_limit(100, 0);
        let exceeded_at = is_exceeded.then(|| self.memory_exceeded_at.get().unwrap_or(now));
        self.memory_exceeded_at.set(exceeded_at);
        let step_count = ((now - exceeded_at?).as_millis() / EVICTION_STEP.as_millis()).min(16);
        Some((INITIAL_EVICTION_AGE / (1 << step_count)).max(MIN_EVICTION_AGE))
    }

    pub fn get_move_accounts(&self, target_region: RegionId) -> MoveAccounts {
        let (mut accounts, index) = (self.move_accounts.borrow_mut(), usize::from(target_region.0));
        if accounts.len() <= index {
            accounts.resize_with(index + 1, MoveAccounts::new);
        }
        accounts[index].clone()
    }

    pub fn publish_gauges(&self) {
        self.statement_bytes_gauge.set(self.store_memory.statements.get_used_bytes() as f64);
        self.unsent_reply_bytes_gauge.set(self.store_memory.replies.get_unsent_bytes() as f64);
        let move_accounts = self.move_accounts.borrow();
        let accounts = [
            &self.transaction_bytes,
            &self.version_bytes,
            &self.open_transactions,
            &self.open_cursors,
            &self.active_databases,
            &self.summary_bytes,
            &self.buffered_chunk_bytes,
        ];
        for account in move_accounts.iter().flat_map(|moves| [&moves.transfer_bytes, &moves.attempts]).chain(accounts) {
            // The workers of a node share each gauge, so each adds its own change.
            let total = account.get_total();
            account.gauge.increment(total as f64 - account.published_total.replace(total) as f64);
        }
    }
}

/// What the moves to one region use. Each region has its own limits, so one that accepts nothing delays no other.
#[derive(Clone)]
pub(crate) struct MoveAccounts {
    pub transfer_bytes: Rc<Account>,
    /// The limit of `transfer_bytes` for the parts of snapshots.
    pub window: Rc<RefCell<AdaptiveWindow>>,
    pub attempts: Rc<Account>,
    /// The moves that copy their snapshots, and then those that wait to start.
    pub copy_queue: crate::moves::MoveQueue,
    /// The copies that wait for capacity in `window`.
    pub window_queue: crate::moves::MoveQueue,
}

impl MoveAccounts {
    fn new() -> Self {
        Self {
            transfer_bytes: Account::new(gauge!("hearthdb_move_in_flight_bytes")),
            window: Rc::new(RefCell::new(crate::moves::create_transfer_window())),
            attempts: Account::new(gauge!("hearthdb_move_attempts")),
            copy_queue: Default::default(),
            window_queue: Default::default(),
        }
    }
}

/// The sum of all live `Charge`s.
pub(crate) struct Account {
    total: Cell<usize>,
    published_total: Cell<usize>,
    gauge: Gauge,
}

impl Account {
    pub fn new(gauge: Gauge) -> Rc<Self> {
        Rc::new(Self { total: Cell::new(0), published_total: Cell::new(0), gauge })
    }

    pub fn get_total(&self) -> usize {
        self.total.get()
    }

    pub fn add_charge(self: &Rc<Self>, amount: usize) -> Charge {
        self.total.set(self.total.get() + amount);
        Charge { account: self.clone(), amount }
    }
}

/// An amount that counts toward an `Account` until it is dropped.
pub(crate) struct Charge {
    account: Rc<Account>,
    amount: usize,
}

impl Charge {
    pub fn get_amount(&self) -> usize {
        self.amount
    }

    pub fn set_amount(&mut self, amount: usize) {
        self.account.total.set(self.account.total.get() + amount - self.amount);
        self.amount = amount;
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_amount(0);
    }
}
