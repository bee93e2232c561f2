//! Adopts a newer version of the database's schema, in one transaction, when a request announces it.

use super::ServingCopy;
use super::statement::build_program;
use crate::execution::ProgramKind;
use crate::record::{decode_value, encode_value};
use crate::shard::Shard;
use crate::task::{Blocked, Progress, Task, TaskKind, read_or_prefetch};
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_protocol::data::SchemaHint;
use hearthdb_protocol::lifecycle::DatabaseStatus;
use hearthdb_protocol::service::ProposalId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const SCHEMA_STATE_KEY: &[u8] = &[0, 0];
/// Requests wait this long for an adoption, and then run on the old version while a job builds the indexes.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(1);
/// A database in use tries a failed version again this often, because its data may have been corrected.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct SchemaState {
    version: u64,
    /// A newer version that the data violates, and how.
    failure: Option<(u64, String)>,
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
    Proposed(ProposalId),
}

#[derive(Default)]
pub(super) struct SchemaAdoption {
    /// The newest stored state, once it has been read.
    state: Option<SchemaState>,
    stage: Stage,
    started_at: Option<Instant>,
}

impl SchemaAdoption {
    pub fn take_task(&mut self) -> Option<Task> {
        let Stage::Requested { version, collections } = &self.stage else { return None };
        let task = Task::new(TaskKind::AdoptSchema { version: *version, collections: collections.clone() });
        self.stage = Stage::Running;
        Some(task)
    }

    /// Returns whether an adoption has just been applied.
    pub fn handle_applied(&mut self, applied_proposal: ProposalId) -> bool {
        let is_applied = matches!(self.stage, Stage::Proposed(proposal) if proposal <= applied_proposal);
        if is_applied {
            self.stage = Stage::Idle;
        }
        is_applied
    }
}

impl ServingCopy {
    pub fn get_status(&mut self, shard: &mut Shard<'_>) -> Result<DatabaseStatus, Blocked> {
        let SchemaState { version, failure } = self.load_schema_state(shard)?.clone();
        let schema_error = failure.map(|(version, error)| format!("cannot adopt version {version}: {error}"));
        Ok(DatabaseStatus { schema_version: version, schema_error })
    }

    /// Returns whether the front must resend its request with the schema's definition. Starts an adoption, and waits
    /// for it, if `hint` has the definition of a newer version.
    pub(super) fn is_schema_required(&mut self, shard: &mut Shard<'_>, hint: &SchemaHint) -> Result<bool, Blocked> {
        if hint.version == 0 {
            return Ok(false);
        }
        let state = self.load_schema_state(shard)?;
        let (version, failed_version) = (state.version, state.failure.as_ref().map_or(0, |(version, _)| *version));
        let elapsed = self.schema.started_at.map_or(Duration::MAX, |started_at| shard.now - started_at);
        let has_failed = hint.version <= failed_version;
        match (&self.schema.stage, &hint.collections) {
            (Stage::Proposed(_), _) => Err(Blocked::Wait),
            _ if hint.version <= version => Ok(false),
            (Stage::Idle, _) if hint.version < failed_version || (has_failed && elapsed < RETRY_INTERVAL) => Ok(false),
            (Stage::Idle, None) => Ok(true),
            (Stage::Idle, Some(collections)) => {
                self.schema.stage = Stage::Requested { version: hint.version, collections: collections.clone() };
                self.schema.started_at = Some(shard.now);
                if has_failed { Ok(false) } else { Err(Blocked::Wait) }
            }
            // The first version is always awaited, so that a new database never serves without its schema.
            _ if !has_failed && (version == 0 || elapsed < ADOPTION_TIMEOUT) => Err(Blocked::Wait),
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
        if !matches!(self.schema.stage, Stage::Running) || version <= previous.version {
            return Ok(());
        }
        self.wait_until_writable(shard, progress)?;
        let view = self.get_newest_view(shard);
        let program = build_program(shard, ProgramKind::ApplySchema, collections, 1);
        let (output, mut writes) = self.run_on_newest_state(shard, view, &program, progress)?;
        let state = if output.keeps_writes {
            SchemaState { version, failure: None }
        } else {
            shard.resources.schema_failures.increment(1);
            let error = bson::RawDocument::from_bytes(&output.reply).and_then(|reply| reply.get_str("errmsg"));
            SchemaState { version: previous.version, failure: Some((version, error.unwrap_or_default().to_owned())) }
        };
        if state == previous {
            (self.schema.stage, self.should_resume) = (Stage::Idle, true);
            return Ok(());
        }
        writes.insert(Bytes::from_static(SCHEMA_STATE_KEY), Some(encode_value(&state)));
        self.schema.state = Some(state);
        self.schema.stage = Stage::Proposed(self.propose_writes(shard, writes));
        Ok(())
    }

    fn load_schema_state(&mut self, shard: &mut Shard<'_>) -> Result<&SchemaState, Blocked> {
        if self.schema.state.is_none() {
            let value = read_or_prefetch(&self.get_applied_view(shard), |view, mode| view.get(SCHEMA_STATE_KEY, mode))?;
            self.schema.state = Some(decode_value(value));
        }
        Ok(self.schema.state.get_or_insert_default())
    }
}
