//! Runs the maintenance that statements request, one commit at a time.
//!
//! A request may be lost, at a move or a leader transfer: the database's next statement repeats it.

use super::ServingCopy;
use super::statement::build_program;
use crate::execution::ProgramKind;
use crate::shard::Shard;
use crate::task::{Blocked, Progress, Task, TaskKind};
use bytes::Bytes;
use hearthdb_query::{Maintenance, StatementOutput};

impl ServingCopy {
    pub fn request_maintenance(&mut self, output: &StatementOutput) {
        self.executor.request_maintenance(output);
    }

    pub(super) fn take_maintenance_task(&mut self) -> Option<Task> {
        let is_ready = self.unapplied_step.is_none() && !self.has_maintenance_task;
        let maintenance = self.executor.requested_maintenance.take_if(|_| is_ready)?;
        self.has_maintenance_task = true;
        Some(Task::new(TaskKind::Maintain(maintenance)))
    }

    pub fn run_maintenance(
        &mut self,
        shard: &mut Shard<'_>,
        maintenance: Maintenance,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        self.run_maintenance_step(shard, maintenance, progress)?;
        self.has_maintenance_task = false;
        Ok(())
    }

    fn run_maintenance_step(
        &mut self,
        shard: &mut Shard<'_>,
        maintenance: Maintenance,
        progress: &mut Progress,
    ) -> Result<(), Blocked> {
        if shard.state.is_draining {
            return Ok(());
        }
        self.wait_until_writable(shard, progress)?;
        let view = self.get_newest_view(shard);
        let program = build_program(shard, ProgramKind::Maintain(maintenance), &Bytes::new(), 1);
        let (_, writes) = self.run_on_newest_state(shard, view, &program, progress)?;
        if !writes.is_empty() {
            self.unapplied_step = Some(self.propose_writes(shard, writes));
        }
        Ok(())
    }
}
