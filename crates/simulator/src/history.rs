//! What clients have sent and observed.
//!
//! Each key holds a list to which transactions append unique values. The final list therefore gives the order of the
//! key's versions, and each read names the version that it saw.

use crate::archive::{ArchiveHistory, RestoreRecord};
use crate::change_stream::StreamRecord;
use crate::network::MILLISECOND;
use crate::node::compute_unix_time_ms;
use std::collections::BTreeMap;

pub type Key = i64;
pub type Value = i64;
/// A missing key holds the empty list.
pub type Lists = BTreeMap<Key, Vec<Value>>;

/// Returns whether `key` is in the collection with a TTL index. A range read starts one below a permanent key, at -1.
pub fn is_expiring_key(key: Key) -> bool {
    key < -1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    Aborted,
    Unknown,
}

#[derive(Clone, Copy, Debug)]
pub struct Predicate {
    pub first_key: Key,
    pub last_key: Key,
    /// At least 1.
    pub min_length: usize,
}

impl Predicate {
    pub fn for_key(key: Key) -> Self {
        Self { first_key: key, last_key: key, min_length: 1 }
    }
}

#[derive(Clone, Debug)]
pub enum Operation {
    Append(Key, Value),
    /// The result claims to have every list that satisfies the predicate.
    Read(Predicate, Lists),
}

/// One run of a transaction's callback, or one command outside a transaction.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub start_time: u64,
    pub end_time: u64,
    pub operations: Vec<Operation>,
    pub outcome: Outcome,
    /// A write outside a transaction. Its first operation is its only append.
    pub is_single_write: bool,
    /// A transaction whose client has sent `commitTransaction`.
    pub has_commit_request: bool,
}

impl Attempt {
    /// Returns an append that no client waits for, and that takes effect at `start_time` or later.
    pub fn from_background_write(start_time: u64, key: Key, value: Value) -> Self {
        let operations = vec![Operation::Append(key, value)];
        Self {
            start_time,
            end_time: start_time,
            operations,
            outcome: Outcome::Unknown,
            is_single_write: false,
            has_commit_request: false,
        }
    }

    pub fn list_appends(&self) -> impl Iterator<Item = (Key, Value)> {
        self.operations.iter().filter_map(|operation| match operation {
            Operation::Append(key, value) => Some((*key, *value)),
            Operation::Read(..) => None,
        })
    }

    pub fn is_applied(&self, final_lists: &Lists) -> bool {
        self.list_appends().any(|(key, value)| final_lists.get(&key).is_some_and(|values| values.contains(&value)))
    }
}

/// A `moveDatabase` command, and the period in which the catalog may have received it.
pub struct MoveRequest {
    pub region: &'static str,
    pub start_time: u64,
    pub end_time: u64,
}

#[derive(Default)]
pub struct DatabaseHistory {
    pub attempts: Vec<Attempt>,
    /// Keeps the change history whole, which `compact` deletes.
    pub forbids_compaction: bool,
    pub may_be_compacted: bool,
    pub streams: Vec<StreamRecord>,
    pub restores: Vec<RestoreRecord>,
    /// The Unix times of the restores that have failed during the faults.
    pub unrestored_times_ms: Vec<i64>,
    pub last_value: Value,
    pub first_region: &'static str,
    pub move_requests: Vec<MoveRequest>,
    /// The expiring keys whose inserts have been acknowledged.
    pub expiring_keys: Vec<Key>,
    /// The expiry date that was written together with each value of an expiring key.
    pub expiry_dates_ms: BTreeMap<Value, i64>,
}

/// The period whose commits a quorum override may lose.
pub struct Loss {
    /// `None` for the catalog.
    pub region: Option<&'static str>,
    /// The survivors hold every commit that was acknowledged before this time.
    pub start_time: u64,
    /// When the other nodes were lost. `u64::MAX` until then.
    pub end_time: u64,
    /// The databases that were not moving shortly before `start_time`, with their regions and the time of that reading.
    pub stationary_databases: BTreeMap<String, (String, u64)>,
}

/// What a quorum override may do to one database.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exposure {
    /// It was in other regions throughout.
    None,
    /// It may lose the commits of the period.
    LatestCommits,
    /// It may have moved into the region in the period, so that only the lost nodes held it. It may fall back to an
    /// older copy, or be lost altogether.
    AllCommits,
}

/// Random bytes in a document. Compression stores them as they are.
pub type Marker = [u8; 16];

pub struct ErasedMarker {
    pub marker: Marker,
    pub database_name: String,
    pub cause: String,
    /// The region that may keep the marker, if the document still exists.
    pub home_region: Option<String>,
    /// When a healthy replica's deadline starts. `None` if only the end of the faults bounds that.
    pub start_time: Option<u64>,
}

#[derive(Default)]
pub struct History {
    pub erased_markers: Vec<ErasedMarker>,
    pub losses: Vec<Loss>,
    pub archive: ArchiveHistory,
    /// Each time at which a data shard was found in a new term, with its region.
    pub failovers: Vec<(u64, &'static str)>,
    pub feeds: Vec<crate::feed::FeedRecord>,
    pub databases: BTreeMap<String, DatabaseHistory>,
    /// How often each fault and each kind of result has occurred.
    pub counts: BTreeMap<String, u64>,
    /// By region and store: each time at which its wall clock was set, with its new offset in milliseconds.
    pub clock_changes: BTreeMap<String, BTreeMap<String, Vec<(u64, i64)>>>,
    /// The smallest majority that a shard's voters can have without an override.
    pub min_majority_count: usize,
}

impl History {
    /// Returns its index.
    pub fn add_loss(&mut self, loss: Loss) -> usize {
        self.losses.push(loss);
        self.losses.len() - 1
    }

    /// Makes `home_region` the only region that may keep the existing documents of `database_name`.
    pub fn record_cancelled_move(&mut self, database_name: &str, home_region: &str) {
        for erased in &mut self.erased_markers {
            if erased.database_name == database_name && erased.home_region.is_some() {
                erased.cause = format!("the cancelled move of {database_name}");
                erased.home_region = Some(home_region.to_owned());
            }
        }
    }

    /// Returns whether an override may lose something that was committed between `start_time` and now.
    pub fn may_have_lost_commit(&self, start_time: u64) -> bool {
        self.losses.iter().any(|loss| start_time <= loss.end_time)
    }

    pub fn may_have_lost_catalog_commit(&self, start_time: u64) -> bool {
        self.losses.iter().any(|loss| loss.region.is_none() && start_time <= loss.end_time)
    }

    pub fn determine_exposure(&self, name: &str) -> Exposure {
        let Some(loss) = self.find_store_loss() else { return Exposure::None };
        let DatabaseHistory { first_region, move_requests, .. } = &self.databases[name];
        let (home, rest_time) =
            loss.stationary_databases.get(name).map_or((*first_region, 0), |(home, time)| (home, *time));
        let moves =
            move_requests.iter().filter(|request| request.end_time >= rest_time && request.start_time <= loss.end_time);
        let regions = [home].into_iter().chain(moves.map(|request| request.region));
        let is_affected = Vec::from_iter(regions.map(|region| loss.region == Some(region)));
        match is_affected.iter().position(|is_affected| !is_affected) {
            Some(index) if is_affected[index..].contains(&true) => Exposure::AllCommits,
            _ if is_affected[0] => Exposure::LatestCommits,
            _ => Exposure::None,
        }
    }

    pub fn find_store_loss(&self) -> Option<&Loss> {
        self.losses.iter().find(|loss| loss.region.is_some())
    }

    /// Returns the greatest number of one region's stores whose clocks have jumped.
    pub fn count_wrong_clocks(&self) -> usize {
        let counts =
            self.clock_changes.values().map(|stores| stores.values().filter(|changes| changes.len() > 1).count());
        counts.max().unwrap_or(0)
    }

    /// Returns whether more clocks of a shard may have jumped than the fault model allows. After an override, one store
    /// can be a majority.
    pub fn exceeds_clock_model(&self) -> bool {
        self.count_wrong_clocks() >= if self.find_store_loss().is_some() { 1 } else { self.min_majority_count }
    }

    /// Returns whether a majority of a shard's clocks may have been ahead, or behind, by more than `min_error_ms`.
    pub fn may_have_wrong_clock_majority(&self, min_error_ms: i64) -> bool {
        let count_wrong_stores = |stores: &BTreeMap<String, Vec<(u64, i64)>>, sign: i64| {
            stores
                .values()
                .filter(|changes| changes.iter().any(|(_, offset_ms)| sign * offset_ms > min_error_ms))
                .count()
        };
        let mut regions = self.clock_changes.values();
        regions.any(|stores| [1, -1].iter().any(|sign| count_wrong_stores(stores, *sign) >= self.min_majority_count))
    }

    /// Returns the earliest time at which `store_count` stores of one region may all have reached `date_ms`.
    pub fn find_earliest_time(&self, date_ms: i64, store_count: usize) -> u64 {
        // A leader rounds the readings of the other stores up.
        let elapsed_ms = date_ms - 1 - compute_unix_time_ms(0);
        let find_store_time = |changes: &Vec<(u64, i64)>| {
            let times = changes.iter().map(|(change_time, offset_ms)| {
                ((elapsed_ms - offset_ms).max(0) as u64 * MILLISECOND).max(*change_time)
            });
            times.min().expect("every store's clock is set at the start")
        };
        let region_times = self.clock_changes.values().filter_map(|stores| {
            let mut times = Vec::from_iter(stores.values().map(find_store_time));
            times.sort_unstable();
            times.get(store_count - 1).copied()
        });
        region_times.min().expect("a region has a majority of stores")
    }
}
