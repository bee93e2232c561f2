//! Runs one upload after another.
//!
//! A round seals the spool, reads which streams are new, queries the directory whether those have their names, and
//! uploads. Its last proposal drops the uploaded spools. A round that fails, or whose term ends, changes nothing and is
//! repeated.
//!
//! A quorum override can revive a dropped database together with its route in the directory. So the stream of such a copy
//! stays unpublished until the shard has compared it with the catalog.

use super::bases::DatabaseSize;
use super::configuration::start_lookup;
use super::spool::{Spool, start_stream};
use super::{CopyChangeRows, ListedCopy, ShardClock, ShardFormat, send_response, take_output};
use crate::crypto::Nonces;
use crate::error::{ArchiveError, Result};
use crate::layout::{Descriptor, Origin};
use crate::state::{
    Checkpoint, END_TAG, STREAM_TAG, UNPUBLISHED_TAG, build_stream_key, get_key_stream, read_value, scan_page,
};
use crate::undated::ObservedLead;
use crate::upload::{ChangeTracker, RowWrite, Upload};
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{CommitTime, DatabaseId, Instant, Job, JobClass, JobId, JobOutput};
use hearthdb_protocol::archive::{ArchiveResponse, ArchiveStatus, LogId, StreamId};
use hearthdb_protocol::catalog::{DirectoryResponse, Entry, EntryKey};
use hearthdb_protocol::message::{CallId, Response};
use hearthdb_protocol::service::{Caller, LeaderContext, ProposalId};
use hearthdb_storage::{ReadMode, Snapshot};
use metrics::{Gauge, counter, gauge};
use std::collections::BTreeMap;
use std::time::Duration;

/// The streams that one round starts, and that it publishes.
const PAGE_STREAM_COUNT: usize = 512;
const MAX_ROUND_SPOOL_COUNT: usize = 4;
/// A round follows the start or the end of a stream within this time.
const EARLY_ROUND_DELAY: Duration = Duration::from_millis(500);

/// What a round reads before it queries the directory.
#[derive(Default)]
struct RoundInput {
    unpublished_streams: Vec<(StreamId, Descriptor)>,
    /// The key at which the next page of them starts.
    next_key: Option<Vec<u8>>,
    /// The page omits streams whose copies are unchecked after a quorum override.
    has_unchecked_copies: bool,
    /// The copies without a stream in one page of the shard's records.
    copies: Vec<ListedCopy>,
    next_database: Option<DatabaseId>,
}

fn read_round_input(
    rows: &dyn Snapshot,
    start_key: &[u8],
    records: &dyn Snapshot,
    scan_position: Option<DatabaseId>,
    override_term: Option<u64>,
    format: ShardFormat,
) -> Result<RoundInput> {
    let mut page = scan_page(rows, start_key, &[UNPUBLISHED_TAG + 1], PAGE_STREAM_COUNT + 1)?;
    let next_key = page.get(PAGE_STREAM_COUNT).map(|(key, _)| key.to_vec());
    let mut input = RoundInput { next_key, ..RoundInput::default() };
    page.truncate(PAGE_STREAM_COUNT);
    for stream in page.iter().map(|(key, _)| get_key_stream(key)) {
        let has_ended = rows.get(&build_stream_key(END_TAG, stream), ReadMode::Blocking)?.is_some();
        let descriptor = read_value::<Descriptor>(rows, &build_stream_key(STREAM_TAG, stream))?;
        let descriptor =
            descriptor.filter(|descriptor| !has_ended || matches!(descriptor.origin, Origin::Created | Origin::Moved));
        let Some(descriptor) = descriptor else { continue };
        // Any other stream was started by a task, which follows the check.
        if let Some(term) = override_term.filter(|_| descriptor.origin == Origin::Existing)
            && (format.is_copy_unchecked)(records, descriptor.database, term)?
        {
            input.has_unchecked_copies = true;
        } else {
            input.unpublished_streams.push((stream, descriptor));
        }
    }
    if let Some(first_database) = scan_position {
        let copies;
        (copies, input.next_database) = (format.list_copies)(records, first_database, PAGE_STREAM_COUNT)?;
        for copy in copies {
            let read_row = |tag| rows.get(&build_stream_key(tag, copy.stream), ReadMode::Blocking);
            if read_row(STREAM_TAG)?.is_none() && read_row(END_TAG)?.is_none() {
                input.copies.push(copy);
            }
        }
    }
    Ok(input)
}

enum Stage {
    Sealing(ProposalId),
    ReadingInput(JobId),
    Confirming(CallId),
    Uploading(JobId),
}

struct Round {
    log: LogId,
    /// The first `spool_count` sealed spools have the commits before this time.
    watermark: CommitTime,
    spool_count: usize,
    is_scanning: bool,
    input: RoundInput,
    stage: Stage,
}

struct Gauges {
    lag: Gauge,
    spool: Gauge,
}

/// Only the leader reports a shard.
impl Drop for Gauges {
    fn drop(&mut self) {
        self.lag.set(0);
        self.spool.set(0);
    }
}

#[derive(Default)]
pub(super) struct Rounds {
    round: Option<Round>,
    next_round_at: Instant,
    /// The log whose manifest and streams the next two fields describe.
    prepared_log: Option<LogId>,
    tracker: ChangeTracker,
    /// Those in the object `owner` of `prepared_log`, or in the running upload.
    owner_nonces: Vec<u64>,
    next_unpublished_key: Option<Vec<u8>>,
    /// The latest round has started streams, which the next one publishes.
    has_scanned_streams: bool,
    /// That of any page since the first one.
    has_unchecked_copies: bool,
    pub database_sizes: Vec<DatabaseSize>,
    /// Each waits for a head whose watermark is after its time.
    flushes: BTreeMap<Caller, CommitTime>,
    /// With the log whose watermark has led. A refuted one stays until an upload has succeeded.
    lead: Option<(LogId, ObservedLead)>,
    error: Option<ArchiveError>,
    gauges: Option<Gauges>,
}

impl Rounds {
    pub fn has_scanned_streams(&self) -> bool {
        self.has_scanned_streams
    }

    pub fn is_failing(&self) -> bool {
        self.error.is_some()
    }

    pub fn build_status(&self, context: &dyn LeaderContext, spool: &Spool, has_first_bases: bool) -> ArchiveStatus {
        let Some(log) = spool.get_log() else { return ArchiveStatus::default() };
        let archived_time_ms = log.watermark.to_unix_ms() - 1;
        ArchiveStatus {
            log: Some((log.id, log.archive.clone())),
            archived_time_ms,
            lag_ms: (context.get_unix_time_ms() - archived_time_ms).max(0) as u64,
            spool_bytes: spool.compute_size_bytes(),
            has_gap: !log.is_recording,
            is_initializing: log.scan_position.is_some()
                || self.has_scanned_streams
                || self.has_unchecked_copies
                || has_first_bases,
            error: self
                .error
                .as_ref()
                .map(ToString::to_string)
                .or_else(|| context.get_shard_time().find_error(log.watermark)),
        }
    }

    pub fn publish_gauges(&mut self, context: &dyn LeaderContext, spool: &Spool) {
        let status = self.build_status(context, spool, false);
        let gauges = self.gauges.get_or_insert_with(|| Gauges {
            lag: gauge!("hearthdb_archive_lag_seconds", "shard" => context.get_shard().to_string()),
            spool: gauge!("hearthdb_archive_spool_bytes", "shard" => context.get_shard().to_string()),
        });
        gauges.lag.set(status.lag_ms as f64 / 1000.0);
        gauges.spool.set(status.spool_bytes as f64);
    }

    pub fn request_early_round(&mut self, context: &dyn LeaderContext) {
        if !self.is_failing() {
            self.next_round_at = self.next_round_at.min(context.get_time() + EARLY_ROUND_DELAY);
        }
    }

    pub fn add_flush(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        spool: &mut Spool,
        caller: Caller,
    ) {
        if spool.get_log().is_none() {
            return context
                .send_unconfirmed_response(caller, Response::Archive(ArchiveResponse::Status(Default::default())));
        }
        // The round's proposal proves that no later leader has had commits before the request.
        self.flushes.entry(caller).or_insert_with(|| clock.allocate_watermark(context));
        self.next_round_at = Instant::default();
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.flushes.into_keys()
    }

    pub fn owns_job(&self, job: JobId) -> bool {
        matches!(self.round, Some(Round { stage: Stage::ReadingInput(own) | Stage::Uploading(own), .. }) if own == job)
    }

    pub fn owns_call(&self, call: CallId) -> bool {
        matches!(self.round, Some(Round { stage: Stage::Confirming(own), .. }) if own == call)
    }

    pub fn advance_round(&mut self, context: &mut dyn LeaderContext, clock: &mut dyn ShardClock, spool: &mut Spool) {
        let Some(log) = spool.get_log() else {
            (self.round, self.error) = (None, None);
            let error = ArchiveError::Unavailable("its configuration has changed".to_owned());
            return self.reject_flushes(context, &error);
        };
        if self.round.as_ref().is_some_and(|round| round.log != log.id) {
            self.round = None;
        }
        match &mut self.round {
            None if context.get_time() >= self.next_round_at && !context.is_log_exhausted() => {
                self.start_round(context, clock, spool)
            }
            Some(round) if matches!(round.stage, Stage::Sealing(proposal) if spool.is_applied(proposal)) => {
                let (rows, format) = (context.get_snapshot(log.rows), spool.format);
                let position = log.scan_position.filter(|_| round.is_scanning);
                let records = context.get_snapshot(format.record_keyspace);
                let override_term = context.list_quorum_overrides().last().map(|last| last.term);
                let start_key = self.next_unpublished_key.clone().unwrap_or(vec![UNPUBLISHED_TAG]);
                let read = move || read_round_input(&*rows, &start_key, &*records, position, override_term, format);
                round.stage = Stage::ReadingInput(context.spawn_job(Job::new(JobClass::Read, read)));
            }
            _ => {}
        }
    }

    fn start_round(&mut self, context: &mut dyn LeaderContext, clock: &mut dyn ShardClock, spool: &mut Spool) {
        self.next_round_at = context.get_time() + spool.get_upload_interval();
        // Otherwise an outage would leave a small spool for each attempt.
        let should_seal = !self.is_failing() || spool.get_log().is_some_and(|log| log.sealed_spools.is_empty());
        let sealed_watermark = should_seal.then(|| spool.seal_spool(context, clock));
        let proposal = spool.propose_root(context, |_| {});
        let log = spool.get_log().expect("a round needs a log");
        let spool_count = log.sealed_spools.len().min(MAX_ROUND_SPOOL_COUNT);
        let watermark = sealed_watermark.filter(|_| spool_count == log.sealed_spools.len());
        self.round = Some(Round {
            log: log.id,
            watermark: watermark.unwrap_or_else(|| log.sealed_spools[spool_count - 1].watermark),
            spool_count,
            // The scan pauses until the streams that it has started are published.
            is_scanning: log.is_recording
                && log.scan_position.is_some()
                && self.next_unpublished_key.is_none()
                && !context.get_shard_time().is_disputed(),
            input: RoundInput::default(),
            stage: Stage::Sealing(proposal),
        });
    }

    /// Returns whether an upload has succeeded.
    pub fn handle_job(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        spool: &mut Spool,
        output: JobOutput,
    ) -> bool {
        let mut round = self.round.take().expect("the round owns the job");
        if spool.find_log(round.log).is_none() {
            return false;
        }
        if matches!(round.stage, Stage::ReadingInput(_)) {
            match take_output::<Result<RoundInput>>(output) {
                Err(error) => self.fail_round(context, error),
                Ok(input) if input.unpublished_streams.is_empty() => {
                    self.start_upload(context, spool, Round { input, ..round }, Vec::new(), true)
                }
                Ok(input) => {
                    let keys = input
                        .unpublished_streams
                        .iter()
                        .map(|(_, descriptor)| EntryKey::Route(descriptor.name.clone()));
                    round.stage = Stage::Confirming(start_lookup(context, keys.collect()));
                    self.round = Some(Round { input, ..round });
                }
            }
            return false;
        }
        let (tracker, result) = take_output::<(ChangeTracker, Result<(Vec<RowWrite>, u64)>)>(output);
        match result {
            Ok((writes, deleted_sequence)) => {
                (self.tracker, self.prepared_log) = (tracker, Some(round.log));
                self.finish_round(context, clock, spool, round, writes, deleted_sequence);
                true
            }
            // The tracker has recorded writes that are not proposed.
            Err(error) => {
                // A corrupt segment cannot be merged into an index, so the log could never continue.
                if matches!(error, ArchiveError::Corrupt { .. }) {
                    tracing::error!(shard = %context.get_shard(), %error, "the archive has a gap, because its log is damaged");
                    spool.abandon_log(context);
                }
                self.fail_round(context, error);
                false
            }
        }
    }

    pub fn handle_routes(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        spool: &Spool,
        response: Option<Response>,
    ) {
        let mut round = self.round.take().expect("the round owns the call");
        let entries = match response {
            Some(Response::Directory(DirectoryResponse::Entries { entries, .. })) => Some(entries),
            _ => None,
        };
        let (has_response, now) = (entries.is_some(), clock.get_applied_time(context));
        let streams = std::mem::take(&mut round.input.unpublished_streams).into_iter();
        let descriptors = streams.zip(entries.into_iter().flatten()).filter_map(|((stream, descriptor), entry)| {
            // A staged database does not have its name yet, and a copy that a quorum override has revived no longer has it.
            let route = entry.and_then(Entry::into_route).filter(|route| route.database == descriptor.database)?;
            let is_current = route.home.epoch <= stream.epoch || descriptor.origin != Origin::Existing;
            let may_have_been_staged = matches!(descriptor.origin, Origin::Switched | Origin::Existing);
            let now = now.max(CommitTime::from_unix_ms(context.get_unix_time_ms()));
            let start = if may_have_been_staged { descriptor.start.max(now) } else { descriptor.start };
            is_current.then(|| {
                (stream, Descriptor { start, schema: route.schema.as_deref().map(str::to_owned), ..descriptor })
            })
        });
        let descriptors = descriptors.collect();
        self.start_upload(context, spool, round, descriptors, has_response);
    }

    fn start_upload(
        &mut self,
        context: &mut dyn LeaderContext,
        spool: &Spool,
        mut round: Round,
        descriptors: Vec<(StreamId, Descriptor)>,
        has_routes: bool,
    ) {
        let Some(log) = spool.get_log().filter(|log| log.id == round.log) else { return };
        let is_prepared = self.prepared_log == Some(log.id);
        let mut tracker = if is_prepared { std::mem::take(&mut self.tracker) } else { ChangeTracker::default() };
        for DatabaseSize { stream, size_bytes, has_new_base } in self.database_sizes.drain(..) {
            tracker.record_size(stream, size_bytes, has_new_base);
        }
        let owner_nonces = if is_version_5_active() { spool.history_nonces.clone() } else { Vec::new() };
        let should_store_owner = !owner_nonces.is_empty() && (!is_prepared || self.owner_nonces != owner_nonces);
        self.owner_nonces = owner_nonces;
        let spools = log.sealed_spools.iter().take(round.spool_count);
        let lead = context.get_shard_time().get_date_ms().and_then(|now_ms| {
            let previous = self.lead.filter(|(id, _)| *id == log.id).map(|(_, lead)| lead);
            let lead = ObservedLead::track_lead(previous, round.watermark, now_ms, context.get_time());
            self.lead = lead.map(|lead| (log.id, lead));
            Some((now_ms, lead?))
        });
        self.has_unchecked_copies =
            round.input.has_unchecked_copies || (self.has_unchecked_copies && self.next_unpublished_key.is_some());
        let mut upload = Upload {
            log: log.clone(),
            rows: context.get_snapshot(log.rows),
            spools: spools.map(|spool| context.get_snapshot(spool.keyspace)).collect(),
            watermark: round.watermark,
            lead,
            descriptors,
            has_all_databases: has_routes
                && !self.has_unchecked_copies
                && log.scan_position.is_none()
                && round.input.next_key.is_none(),
            should_prepare_manifest: !is_prepared,
            owner_nonces: should_store_owner.then(|| self.owner_nonces.clone()),
            nonces: Nonces::generate(context),
            tracker,
            writes: Vec::new(),
        };
        round.stage = Stage::Uploading(spool.spawn_job(context, log, move |bucket| {
            let result = bucket.and_then(|bucket| upload.run_upload(&bucket));
            (upload.tracker, result.map(|deleted_sequence| (upload.writes, deleted_sequence)))
        }));
        self.round = Some(round);
    }

    fn fail_round(&mut self, context: &mut dyn LeaderContext, error: ArchiveError) {
        counter!("hearthdb_archive_upload_failures_total").increment(1);
        if !self.is_failing() {
            tracing::warn!(shard = %context.get_shard(), %error, "cannot upload to the archive");
        }
        self.reject_flushes(context, &error);
        (self.error, self.prepared_log) = (Some(error), None);
    }

    fn reject_flushes(&mut self, context: &mut dyn LeaderContext, error: &ArchiveError) {
        for caller in std::mem::take(&mut self.flushes).into_keys() {
            send_response(context, caller, ArchiveResponse::Rejected(error.to_rejection()));
        }
    }

    fn finish_round(
        &mut self,
        context: &mut dyn LeaderContext,
        clock: &mut dyn ShardClock,
        spool: &mut Spool,
        Round { log, watermark, spool_count, is_scanning, input, .. }: Round,
        writes: Vec<RowWrite>,
        deleted_sequence: u64,
    ) {
        let has_recovered = self.error.take().is_some();
        self.lead.take_if(|(_, lead)| lead.is_refuted());
        if has_recovered {
            tracing::info!(shard = %context.get_shard(), "uploads to the archive have resumed");
        }
        let log = spool.find_log(log).expect("the caller has found the log");
        let uploaded_spools = Vec::from_iter(log.sealed_spools.drain(..spool_count));
        counter!("hearthdb_archive_commit_bytes_total")
            .increment(uploaded_spools.iter().map(|spool| spool.size_bytes).sum());
        log.next_sequence += spool_count as u64;
        (log.watermark, log.deleted_sequence) = (watermark, deleted_sequence);
        let is_disputed = context.get_shard_time().is_disputed();
        log.is_recording |= !is_disputed;
        log.closed_logs.clear();
        let horizon = CommitTime::from_unix_ms(log.archive.compute_horizon_ms(context.get_expiry_time_ms()));
        while let Some(checkpoint) = log.checkpoints.pop_front_if(|checkpoint| checkpoint.time <= horizon) {
            log.horizon = checkpoint;
        }
        let period_ms = log.archive.retention_seconds.saturating_mul(1000) / 2;
        let has_period_ended = watermark.to_unix_ms().abs_diff(log.period.time.to_unix_ms()) >= period_ms
            && log.next_sequence > log.period.sequence;
        if has_period_ended {
            log.period = Checkpoint { time: watermark, sequence: log.next_sequence };
        }
        let mut new_rows = CopyChangeRows::default();
        if is_scanning {
            log.scan_position = input.next_database;
            let start = clock.get_applied_time(context);
            for copy in input.copies {
                new_rows.queue_first_base(log, copy.stream);
                start_stream(context, log, copy, (Origin::Existing, start), None, &mut new_rows);
            }
        }
        (self.next_unpublished_key, self.has_scanned_streams) = (input.next_key, !new_rows.0.is_empty());
        let can_scan = log.scan_position.is_some() && !is_disputed;
        let has_backlog = !log.sealed_spools.is_empty() || can_scan || self.has_scanned_streams;
        let rows = log.rows;
        if has_period_ended {
            spool.streams_with_parts.clear();
        }
        spool.propose_root(context, |batch| {
            uploaded_spools.iter().for_each(|spool| batch.drop_keyspace(spool.keyspace));
            for (key, value) in &writes {
                match value {
                    Some(value) => batch.put(rows, key, value),
                    None => batch.delete(rows, key),
                }
            }
            new_rows.write_rows(batch);
        });
        for (caller, _) in Vec::from_iter(self.flushes.extract_if(.., |_, time| *time < watermark)) {
            let status = self.build_status(context, spool, false);
            send_response(context, caller, ArchiveResponse::Status(status.into()));
        }
        if has_backlog || has_recovered || self.next_unpublished_key.is_some() || !self.flushes.is_empty() {
            self.next_round_at = Instant::default();
        }
    }
}
