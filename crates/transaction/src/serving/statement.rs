//! Runs a statement on the worker's thread if it is cheap and its data is cached, and otherwise hands it to a job.

use crate::cancellation::CancellationToken;
use crate::execution::{Access, Budget, DatabaseSettings, Execution, Footprint, Interruption, Program, ProgramKind};
use crate::shard::Shard;
use crate::task::{Blocked, Progress, Reservation};
use crate::view::View;
use bytes::Bytes;
use hearthdb_base::Instant;
use hearthdb_query::{Maintenance, StatementOutput};
use hearthdb_storage::ReadMode;
use std::sync::Arc;

/// The longest that one statement occupies the worker's thread, in microseconds of estimated work.
pub(super) const MAX_INLINE_WORK_UNITS: u64 = 1000;
/// A statement below this costs less than a job would, so it runs inline whatever the database has used.
const MIN_INLINE_WORK_UNITS: u64 = 50;
/// Statements above that minimum may use one part in this many of the thread's time per database.
const THREAD_SHARE_DIVISOR: u64 = 4;
const PARSED_BYTES_PER_WORK_UNIT: u64 = 256;

pub(super) struct Executor {
    pub settings: Arc<DatabaseSettings>,
    pub requested_maintenance: Option<Maintenance>,
    /// A token bucket.
    available_work_units: u64,
    refilled_at: Instant,
}

/// A statement that a job has run.
pub(super) struct FinishedStatement {
    pub view: View,
    pub program: Program,
    pub footprint: Footprint,
    pub output: StatementOutput,
    pub reservation: Reservation,
}

pub(super) fn build_program(shard: &mut Shard<'_>, kind: ProgramKind, command: &Bytes, cursor_id: i64) -> Program {
    let now_ms = shard.context.get_unix_time_ms();
    Program {
        kind,
        command: command.clone(),
        cursor_id,
        now_ms,
        random_seed: shard.context.generate_random(),
        in_transaction: false,
        is_retryable_write: false,
    }
}

/// Returns the first key of a BSON document.
pub(super) fn get_command_name(command: &[u8]) -> &[u8] {
    command.get(5..).and_then(|elements| elements.split(|byte| *byte == 0).next()).unwrap_or_default()
}

pub(super) fn take_finished_statement(progress: &mut Progress) -> Result<Option<FinishedStatement>, Blocked> {
    let Some((execution, reservation)) = progress.finished.take() else { return Ok(None) };
    let Execution { view, program, footprint, result, .. } = *execution;
    // Only a damaged replica leaves no result, and that ends the term.
    let output = result.map_err(|_| Blocked::Wait)?;
    Ok(Some(FinishedStatement { view, program, footprint, output, reservation }))
}

impl Executor {
    pub fn new(settings: DatabaseSettings, now: Instant) -> Self {
        Self {
            settings: Arc::new(settings),
            requested_maintenance: None,
            available_work_units: MAX_INLINE_WORK_UNITS,
            refilled_at: now,
        }
    }

    pub fn request_maintenance(&mut self, output: &StatementOutput) {
        self.requested_maintenance = self.requested_maintenance.max(output.maintenance);
    }

    /// If a job must run the statement, it takes `footprint` along.
    pub fn run_program(
        &mut self,
        shard: &Shard<'_>,
        view: &View,
        program: &Program,
        footprint: &mut Footprint,
        reserve: impl FnOnce() -> Reservation,
    ) -> Result<StatementOutput, Blocked> {
        let elapsed_micros = (shard.now - std::mem::replace(&mut self.refilled_at, shard.now)).as_micros() as u64;
        let work_units = (self.available_work_units + elapsed_micros / THREAD_SHARE_DIVISOR)
            .clamp(MIN_INLINE_WORK_UNITS, MAX_INLINE_WORK_UNITS);
        // Parsing is not charged, so a large command is not even started.
        let result = if program.command.len() as u64 > work_units * PARSED_BYTES_PER_WORK_UNIT {
            Err(Interruption::BudgetExceeded)
        } else {
            let mut access =
                Access::new(&self.settings, view, footprint, Budget { mode: ReadMode::NonBlocking, work_units });
            let result = access.run_program(program, &mut shard.resources.query_cache.borrow_mut());
            self.available_work_units = access.get_remaining_work_units();
            result
        };
        result.inspect(|output| self.request_maintenance(output)).map_err(|interruption| {
            let execution = Execution {
                settings: self.settings.clone(),
                view: view.clone(),
                program: program.clone(),
                footprint: std::mem::take(footprint),
                result: Err(interruption),
                cancellation: CancellationToken::default(),
            };
            Blocked::Execute(Box::new(execution), reserve())
        })
    }
}
