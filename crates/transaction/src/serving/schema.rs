//! Adopts a newer version of the database's schema when a request or the directory announces it.
//!
//! A version takes effect in one commit, after any steps that build its indexes. If the data violates an index, the
//! database keeps its indexes, adopts only the version's validators, and reports the failure to the catalog. Only a
//! longer or removed TTL takes effect in the first step, and also after a failure.

mod lookup;
mod reports;

pub(crate) use lookup::SchemaCache;
pub(crate) use reports::SchemaReporter;
pub(super) use reports::report_index_corruption;

use super::ServingCopy;
use super::capacity::{adds_data_to_full_disk, is_disk_full, is_within_disk_margin};
use super::statement::build_program;
use crate::execution::{Program, ProgramKind, build_error_output};
use crate::moves::limit_optional_wait;
use crate::shard::Shard;
use crate::state::record::{decode_with, encode_with_version};
use crate::state::write_set::WriteSet;
use crate::task::{Blocked, Progress, Task, TaskKind, read_or_prefetch};
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::data::{DataOperation, SchemaHint};
use hearthdb_protocol::lifecycle::DatabaseStatus;
use hearthdb_protocol::message::{CallId, Response};
use hearthdb_protocol::service::ProposalId;
use hearthdb_query::SchemaContext;
use std::time::Duration;

const SCHEMA_STATE_KEY: &[u8] = &[0, 0];
/// Requests wait this long for an adoption, and then run on the old version while a job builds the indexes.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(1);
/// A database in use tries a failed version again this often, because its data may have been corrected.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The same for a build that has reached the disk's margin, which each attempt may fill the disk up to.
const MARGIN_RETRY_INTERVAL: Duration = Duration::from_secs(60);
/// A build may write this much into the margin. Requests wait for such a build, so it must succeed once writes do.
const MAX_MARGIN_BUILD_BYTES: usize = 8 << 20;
/// A larger one fails after waiting this long for checkpoints and merges to free space.
const MARGIN_TIMEOUT: Duration = Duration::from_secs(10);
const MARGIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A failure is reported again this often while the database is in use. The catalog ignores the reports of a staged
/// database, and discards all reports if it loses commits.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// Starts the stored message of a failure after which the version's validators do not apply either.
const MISSING_VALIDATORS_PREFIX: &str = "its validators cannot be stored: ";
/// Starts the stored message of a failure that lasts only while the disk is full.
const FULL_DISK_PREFIX: &str = "its indexes need disk space: ";
/// The failure of a larger build. Like a violated index, it neither delays nor refuses the database's writes.
const MARGIN_MESSAGE: &str = "its indexes do not fit: a replica's disk has reached the margin above \
                              storage.min_free_disk_bytes that is kept for the clients' writes";
/// The message of `DuplicateKey` names only the collection and the index between these two.
const DUPLICATE_KEY_PREFIX: &str = "E11000 duplicate key error";
const DUPLICATE_VALUES_MARKER: &str = " dup key:";
const REDACTED_MESSAGE: &str = "an erasure has removed the reason, and the next attempt names it again";

/// Keeps of the `message` of a failure only what is known to quote no document. Returns whether it has changed.
fn redact_message(message: &mut String) -> bool {
    let redacted = match message.split(DUPLICATE_VALUES_MARKER).next() {
        // None of these steps reads a document.
        _ if message == MARGIN_MESSAGE => message,
        _ if message.starts_with(MISSING_VALIDATORS_PREFIX) || message.starts_with(FULL_DISK_PREFIX) => message,
        Some(index) if index.starts_with(DUPLICATE_KEY_PREFIX) => index,
        _ => REDACTED_MESSAGE,
    };
    let redacted = redacted.to_owned();
    std::mem::replace(message, redacted) != *message
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct SchemaState {
    version: u64,
    /// A newer version that the data violates, and how.
    failure: Option<(u64, String)>,
    /// The first version that failed, if none has been adopted and `failure` has a later one. Otherwise 0.
    first_failed_version: u64,
}

impl SchemaState {
    /// Only a state with a `first_failed_version` needs format version 2.
    fn encode_state(&self) -> Bytes {
        match self.first_failed_version {
            0 => encode_with_version(1, &(self.version, &self.failure)),
            first_failed_version => encode_with_version(2, &(self.version, &self.failure, first_failed_version)),
        }
    }

    fn decode_state(encoded: &[u8]) -> Option<Self> {
        let ((format_version, version, failure), remainder) = postcard::take_from_bytes::<(u8, _, _)>(encoded).ok()?;
        let first_failed_version = match format_version {
            1 => 0,
            2 => postcard::from_bytes(remainder).ok()?,
            _ => return None,
        };
        Some(Self { version, failure, first_failed_version })
    }

    /// Returns the version after which a changed TTL applies. A restore that left the database without a version has set
    /// its TTLs for the first one that failed.
    fn get_ttl_base_version(&self) -> u64 {
        let versions = [self.version, self.first_failed_version, self.get_failed_version()];
        versions.into_iter().find(|version| *version > 0).unwrap_or(0)
    }

    fn build_validator_error(&self) -> Option<CommandError> {
        let (version, cause) =
            self.failure.as_ref().filter(|(_, cause)| cause.starts_with(MISSING_VALIDATORS_PREFIX))?;
        let message =
            format!("the database accepts no insert or update until it can adopt schema version {version}: {cause}");
        Some(CommandError::new(ErrorCode::IllegalOperation, message))
    }

    fn has_full_disk_failure(&self) -> bool {
        self.failure.as_ref().is_some_and(|(_, cause)| cause.starts_with(FULL_DISK_PREFIX))
    }

    fn has_margin_failure(&self, version: u64) -> bool {
        self.failure.as_ref().is_some_and(|(failed, cause)| *failed == version && cause == MARGIN_MESSAGE)
    }

    fn get_failed_version(&self) -> u64 {
        self.failure.as_ref().map_or(0, |(version, _)| *version)
    }
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Requested {
        version: u64,
        collections: Bytes,
    },
    Running,
    /// The next run is requested once the writes of the previous one are applied.
    Continuing {
        proposal: ProposalId,
        version: u64,
        collections: Bytes,
    },
    /// The new `SchemaState` is being replicated.
    Proposed(ProposalId),
}

#[derive(Default)]
pub(super) struct SchemaAdoption {
    /// The newest stored state, once it has been read.
    state: Option<SchemaState>,
    stage: Stage,
    started_at: Option<Instant>,
    /// What the finished steps of the running attempt have added.
    built_bytes: usize,
    /// Set while the validators of a version that has failed are being adopted.
    failure: Option<Failure>,
    reported_at: Option<Instant>,
    /// The reply of the last failed build. Its documents are probed before the next build of that version starts.
    failed_reply: Option<Vec<u8>>,
    /// The newest version that is known to exist.
    newest_version: u64,
    /// The newest version whose longer and removed TTLs the newest state is known to have.
    ttl_version: u64,
    /// The latest request was admitted without indexes that a full disk has prevented. No data is added until another
    /// request has waited for them, because a duplicate would prevent a unique one permanently.
    pub has_postponed_indexes: bool,
    pub lookup: lookup::SchemaLookup,
}

struct Failure {
    message: String,
    /// `message` without the values of documents.
    reason: String,
}

impl Failure {
    fn from_reply(reply: &[u8]) -> Self {
        let reply = bson::RawDocument::from_bytes(reply).ok();
        let message = reply.and_then(|reply| reply.get_str("errmsg").ok()).unwrap_or_default();
        let code = reply.and_then(|reply| reply.get_i32("code").ok()).unwrap_or_default();
        let reason = match message.split_once(DUPLICATE_VALUES_MARKER) {
            Some((index, _)) if code == ErrorCode::DuplicateKey.get_number() => index.to_owned(),
            _ => format!("error {code} ({})", ErrorCode::from_number(code).get_name()),
        };
        Self { message: message.to_owned(), reason }
    }
}

impl SchemaAdoption {
    /// Returns whether `get_adopted_version` describes the whole state.
    pub fn is_settled(&self) -> bool {
        let version = self.get_adopted_version();
        matches!(self.stage, Stage::Idle)
            && self.state.as_ref().is_none_or(|state| state.failure.is_none())
            && self.newest_version <= version
            && self.ttl_version == version
    }

    /// Returns 0 also until `load_schema_state` has run.
    pub fn get_adopted_version(&self) -> u64 {
        self.state.as_ref().map_or(0, |state| state.version)
    }

    /// `version` is a result of `get_adopted_version` in a settled state.
    pub fn restore_version(&mut self, version: u64) {
        self.state = (version > 0).then(|| SchemaState { version, ..SchemaState::default() });
        self.ttl_version = version;
    }

    /// Returns the adopted version, or else the first that has failed. Returns 0 also until `load_schema_state` has run.
    pub fn get_ttl_base_version(&self) -> u64 {
        self.state.as_ref().map_or(0, SchemaState::get_ttl_base_version)
    }

    fn is_retry_due(&self, version: u64, now: Instant) -> bool {
        let has_margin_failure = self.state.as_ref().is_some_and(|state| state.has_margin_failure(version));
        let interval = if has_margin_failure { MARGIN_RETRY_INTERVAL } else { RETRY_INTERVAL };
        self.started_at.is_none_or(|started_at| now - started_at >= interval)
    }

    /// Returns whether no known version may keep documents longer than the stored definitions do.
    pub fn has_current_ttls(&self) -> bool {
        self.ttl_version >= self.newest_version
    }

    /// If `writes` purge the database, removes the values of documents from the stored failure, and from one that is not
    /// stored yet. The next attempt stores those that still fail it. The caller must have run `load_schema_state`,
    /// and must propose `writes` unless they stay empty.
    pub fn redact_failure(&mut self, writes: &mut WriteSet) {
        if !writes.should_purge {
            return;
        }
        if let Some(failure) = &mut self.failure {
            redact_message(&mut failure.message);
        }
        if let Some(state) = &mut self.state
            && state.failure.as_mut().is_some_and(|(_, message)| redact_message(message))
        {
            writes.insert(Bytes::from_static(SCHEMA_STATE_KEY), Some(state.encode_state()));
        }
    }

    pub fn take_task(&mut self) -> Option<Task> {
        let Stage::Requested { version, collections } = &self.stage else { return None };
        let task = Task::new(TaskKind::AdoptSchema { version: *version, collections: collections.clone() });
        self.stage = Stage::Running;
        Some(task)
    }

    /// Returns whether an adoption, or a step of one, has just been applied.
    pub fn handle_applied(&mut self, applied_proposal: ProposalId) -> bool {
        self.stage = match &self.stage {
            Stage::Proposed(proposal) if *proposal <= applied_proposal => Stage::Idle,
            Stage::Continuing { proposal, version, collections } if *proposal <= applied_proposal => {
                Stage::Requested { version: *version, collections: collections.clone() }
            }
            _ => return false,
        };
        true
    }
}

impl ServingCopy {
    pub fn get_status(&mut self, shard: &mut Shard<'_>) -> Result<DatabaseStatus, Blocked> {
        let SchemaState { version, failure, .. } = self.load_schema_state(shard)?.clone();
        let schema_error = failure.map(|(version, error)| format!("cannot adopt version {version}: {error}"));
        Ok(DatabaseStatus { schema_version: version, schema_error })
    }

    pub fn owns_schema_call(&self, call: CallId) -> bool {
        self.schema.lookup.get_call() == Some(call)
    }

    pub fn handle_schema_response(&mut self, shard: &mut Shard<'_>, response: Option<Response>) {
        let result = self.schema.lookup.handle_response(shard, response);
        self.should_resume |= self.schema.lookup.get_call().is_none();
        let Some((schema, time_ms)) = result else { return };
        self.schema.newest_version = self.schema.newest_version.max(schema.version);
        self.confirm_schema_ttls(time_ms);
        // The task loads the stored state, and does nothing else if that has this version.
        let has_failed = self.schema.state.as_ref().is_some_and(|state| schema.version <= state.get_failed_version());
        let is_retry_due = !has_failed || self.schema.is_retry_due(schema.version, shard.now);
        if !self.schema.has_current_ttls() && matches!(self.schema.stage, Stage::Idle) && is_retry_due {
            self.schema.stage = Stage::Requested { version: schema.version, collections: schema.collections };
            self.schema.started_at = Some(shard.now);
        }
        self.request_confirmed_expiry(shard);
    }

    /// Returns whether the front must resend its request with the schema's definition. Starts an adoption, and waits
    /// for it, if `hint` has the definition of a newer version.
    pub(super) fn is_schema_required(
        &mut self,
        shard: &mut Shard<'_>,
        hint: &SchemaHint,
        operation: &DataOperation,
        progress: &Progress,
    ) -> Result<bool, Blocked> {
        let is_required = match self.wait_for_adoption(shard, hint) {
            Err(Blocked::WaitUntil(deadline)) => {
                match limit_optional_wait(
                    shard,
                    self.identity.keyspace,
                    deadline,
                    operation,
                    progress.timer.received_at,
                )? {
                    deadline if shard.now < deadline => return Err(Blocked::WaitUntil(deadline)),
                    _ => false,
                }
            }
            result => result?,
        };
        if !is_required {
            self.schema.has_postponed_indexes =
                self.schema.state.as_ref().is_some_and(SchemaState::has_full_disk_failure) && is_disk_full(shard);
        }
        Ok(is_required)
    }

    fn wait_for_adoption(&mut self, shard: &mut Shard<'_>, hint: &SchemaHint) -> Result<bool, Blocked> {
        if hint.version == 0 {
            return Ok(false);
        }
        self.schema.newest_version = self.schema.newest_version.max(hint.version);
        let state = self.load_schema_state(shard)?;
        let (version, failed_version) = (state.version, state.get_failed_version());
        let was_out_of_space = state.has_full_disk_failure();
        // Without its validators the database refuses writes, so they wait for an attempt that may store them.
        let lacks_validators = state.build_validator_error().is_some();
        let elapsed = self.schema.started_at.map_or(Duration::MAX, |started_at| shard.now - started_at);
        // Writes resume with the space, so they must wait for the indexes as at the first attempt.
        let has_failed = hint.version <= failed_version && (!was_out_of_space || is_disk_full(shard));
        let is_retry_due = self.schema.is_retry_due(hint.version, shard.now);
        let should_wait = !has_failed || lacks_validators;
        // The first attempt is always awaited, so that a new database never serves without its schema.
        let is_first_attempt = version == 0 && (failed_version == 0 || was_out_of_space);
        let wait_from =
            |start| if is_first_attempt { Blocked::Wait } else { Blocked::WaitUntil(start + ADOPTION_TIMEOUT) };
        match (&self.schema.stage, &hint.collections) {
            (Stage::Proposed(_), _) => Err(Blocked::Wait),
            _ if hint.version <= version => Ok(false),
            (Stage::Idle, _) if hint.version < failed_version || (has_failed && !is_retry_due) => Ok(false),
            (Stage::Idle, None) => Ok(true),
            (Stage::Idle, Some(collections)) => {
                self.schema.stage = Stage::Requested { version: hint.version, collections: collections.clone() };
                self.schema.started_at = Some(shard.now);
                if should_wait { Err(wait_from(shard.now)) } else { Ok(false) }
            }
            _ if should_wait && (is_first_attempt || elapsed < ADOPTION_TIMEOUT) => {
                Err(wait_from(self.schema.started_at.unwrap_or(shard.now)))
            }
            _ => Ok(false),
        }
    }

    pub fn adopt_schema(
        &mut self,
        shard: &mut Shard<'_>,
        version: u64,
        collections: &Bytes,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        let previous = self.load_schema_state(shard)?.clone();
        // The task may have been started by an earlier copy, before a move away and back.
        if !matches!(self.schema.stage, Stage::Running) {
            return Ok(());
        }
        if version <= previous.version || version < previous.get_failed_version() {
            (self.schema.stage, self.should_resume) = (Stage::Idle, true);
            self.request_confirmed_expiry(shard);
            return Ok(());
        }
        self.wait_until_writable(shard, progress)?;
        let view = self.get_newest_view(shard);
        let adopted_version = previous.get_ttl_base_version();
        // The step that stores the validators of a failed version also applies its TTLs.
        let failed_version = if previous.build_validator_error().is_none() { previous.get_failed_version() } else { 0 };
        let ttl_version = self.schema.ttl_version.max(failed_version);
        let schema = SchemaContext { adopted_version, ttl_version, ..SchemaContext::default() };
        let is_retry = version == previous.get_failed_version() && self.schema.failure.is_none();
        let failed_reply = self.schema.failed_reply.as_ref().filter(|_| is_retry);
        let probe = failed_reply.map(|reply| Bytes::from(hearthdb_query::build_schema_probe(collections, reply)));
        let input = probe.as_ref().unwrap_or(collections);
        let program = Program { schema, ..build_program(shard, &self.executor, ProgramKind::ApplySchema, input, 1) };
        // A large build stops where a move does, so that one that never fits refuses no other database's writes.
        let has_failed_at_margin = previous.has_margin_failure(version) && self.schema.built_bytes == 0;
        let has_reached_margin = (has_failed_at_margin || self.schema.built_bytes >= MAX_MARGIN_BUILD_BYTES)
            && self.schema.failure.is_none()
            && progress.finished.is_none()
            && is_within_disk_margin(shard);
        let (mut output, mut writes) = if has_reached_margin {
            self.release_write_priority(shard, progress.id);
            if !has_failed_at_margin && shard.now < progress.timer.received_at + MARGIN_TIMEOUT {
                return Err(Blocked::WaitUntil(shard.now + MARGIN_POLL_INTERVAL));
            }
            (build_error_output(&CommandError::new(ErrorCode::OutOfDiskSpace, MARGIN_MESSAGE)), WriteSet::default())
        } else {
            self.run_on_newest_state(shard, view, &program, progress)?
        };
        if !output.keeps_writes {
            writes = WriteSet::default();
        }
        if adds_data_to_full_disk(shard, &writes) {
            self.release_write_priority(shard, progress.id);
            let message = format!("{FULL_DISK_PREFIX}{}", self.build_disk_full_error().message);
            let error = CommandError::new(ErrorCode::OutOfDiskSpace, message);
            (output, writes) = (build_error_output(&error), WriteSet::default());
        }
        if self.schema.failure.is_none() && !(probe.is_some() && output.failed) {
            self.schema.failed_reply = output.failed.then(|| output.reply.clone());
        }
        if !output.failed && probe.is_none() && version > self.schema.ttl_version {
            (self.schema.ttl_version, self.should_resume) = (version, true);
        }
        self.schema.built_bytes =
            if output.is_unfinished { self.schema.built_bytes + writes.get_data_bytes() } else { 0 };
        let next_collections = if output.is_unfinished {
            Some(collections.clone())
        } else if output.failed && self.schema.failure.is_none() {
            shard.resources.schema_failures.increment(1);
            self.schema.failure = Some(Failure::from_reply(&output.reply));
            Some(hearthdb_query::build_validators_only_schema(collections).into())
        } else {
            if let Some(failure) = self.schema.failure.as_mut().filter(|_| output.failed) {
                failure.message = format!("{MISSING_VALIDATORS_PREFIX}{}", Failure::from_reply(&output.reply).message);
            }
            None
        };
        if let Some(collections) = next_collections {
            self.schema.stage = match writes.is_empty() {
                true => Stage::Requested { version, collections },
                false => Stage::Continuing { proposal: self.propose_writes(shard, writes), version, collections },
            };
            return Ok(());
        }

        let (state, reason) = match self.schema.failure.take() {
            None => (SchemaState { version, ..SchemaState::default() }, None),
            Some(Failure { message, reason }) => {
                let first_failed_version =
                    if previous.version == 0 && adopted_version < version { adopted_version } else { 0 };
                let failure = Some((version, message));
                (SchemaState { version: previous.version, failure, first_failed_version }, Some((version, reason)))
            }
        };
        if state.has_margin_failure(version) {
            // The attempt may have taken longer than the interval.
            self.schema.started_at = Some(shard.now);
        }
        let is_report_due = self.schema.reported_at.is_none_or(|time| shard.now - time >= REPORT_INTERVAL);
        if (state.failure.is_some() || previous.failure.is_some()) && (state != previous || is_report_due) {
            // The first attempt may be that of a staged database, so the next one is reported too.
            self.schema.reported_at = (previous != SchemaState::default()).then_some(shard.now);
            reports::queue_report(shard, self.get_name(), state.version, reason);
        }
        if state == previous && writes.is_empty() {
            (self.schema.stage, self.should_resume) = (Stage::Idle, true);
            return Ok(());
        }
        writes.insert(Bytes::from_static(SCHEMA_STATE_KEY), Some(state.encode_state()));
        self.executor.validator_error = state.build_validator_error();
        self.schema.state = Some(state);
        self.schema.stage = Stage::Proposed(self.propose_writes(shard, writes));
        Ok(())
    }

    pub(super) fn load_schema_state(&mut self, shard: &mut Shard<'_>) -> Result<&SchemaState, Blocked> {
        if self.schema.state.is_none() {
            let state: SchemaState = read_or_prefetch(&self.get_applied_view(shard), |view, mode| {
                decode_with(view.get(SCHEMA_STATE_KEY, mode)?.as_deref(), SchemaState::decode_state)
            })?;
            self.executor.validator_error = state.build_validator_error();
            self.schema.ttl_version = state.version;
            self.schema.newest_version = self.schema.newest_version.max(state.get_failed_version());
            self.schema.state = Some(state);
        }
        Ok(self.schema.state.get_or_insert_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERSION_1_BYTES: &[u8] = b"\x01\x02\x01\xac\x02\x01a";
    const VERSION_2_BYTES: &[u8] = b"\x02\x00\x01\xac\x02\x01a\x03";

    #[test]
    fn the_state_has_the_bytes_of_format_version_1() {
        let state = SchemaState { version: 2, failure: Some((300, "a".into())), first_failed_version: 0 };
        assert_eq!(state.encode_state(), VERSION_1_BYTES);
        assert_eq!(SchemaState::decode_state(VERSION_1_BYTES), Some(state));
    }

    #[test]
    fn the_state_after_two_failures_has_the_bytes_of_format_version_2() {
        let state = SchemaState { version: 0, failure: Some((300, "a".into())), first_failed_version: 3 };
        assert_eq!(state.encode_state(), VERSION_2_BYTES);
        assert_eq!(SchemaState::decode_state(VERSION_2_BYTES), Some(state));
    }

    #[test]
    fn fuzz_adopted_schemas() {
        hearthdb_fuzz::run_target([VERSION_1_BYTES, VERSION_2_BYTES], |encoded| {
            let Some(state) = SchemaState::decode_state(encoded) else { return false };
            state.build_validator_error();
            assert_eq!(SchemaState::decode_state(&state.encode_state()), Some(state));
            true
        });
    }
}
