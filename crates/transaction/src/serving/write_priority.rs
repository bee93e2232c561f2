//! Lets one task commit in several steps, while the database's other commits wait.
//!
//! A task needs that to finish however busy the database is: when it repeats a statement that lost to a concurrent
//! commit, repairs a transaction in a job, validates for longer than one step, or sends large writes to the log in
//! parts. Reads and other databases continue.
//!
//! # Invariants
//! - Only the holder proposes writes, so what it has validated stays valid until its commit.
//! - The holder never waits for another task of the database. `Database` releases the priority when it would.
//! - Uncommitted parts are invisible. They end with the holder's commit, with a discard, with the term or with the
//!   keyspace.

use super::ServingCopy;
use crate::feed::EventParts;
use crate::priority::{AccessSet, Priorities};
use crate::shard::Shard;
use crate::state::read_set::ReadSet;
use crate::state::record::ActivatedCopy;
use crate::state::versions::{Conflict, Pin, ValidationPosition, Versions};
use crate::state::write_set::WriteSet;
use crate::task::{Blocked, Progress, TaskId};
use crate::wait_check::WaitCause;
use hearthdb_base::Instant;
use hearthdb_protocol::data::SessionKey;
use hearthdb_protocol::service::{ProposalId, WritePressure};
use std::time::Duration;

/// The unapplied parts of all databases of a shard, each up to 128 KiB. Every later commit is replicated behind them.
const MAX_UNAPPLIED_PART_COUNT: usize = 8;
const PACED_PART_INTERVAL: Duration = Duration::from_millis(5);
/// At `WritePressure::LowMemory`, each byte of a commit beyond this delays the database's next one by a microsecond.
const MAX_UNPACED_COMMIT_BYTES: usize = 16 << 10;

struct Holder {
    task: TaskId,
    appended_part_count: usize,
    event_parts: EventParts,
    last_part_proposal: ProposalId,
    next_paced_part_at: Instant,
    /// The time that `PartPacer` has given to the next part.
    reserved_part_at: Option<Instant>,
}

#[derive(Default)]
pub(super) struct WritePriority {
    holder: Option<Holder>,
    /// What the first run of a slow write has read. Commits that would change it wait for its second run.
    reserved_reads: Option<(TaskId, Box<ReadSet>)>,
}

impl WritePriority {
    pub fn get_holder(&self) -> Option<TaskId> {
        self.holder.as_ref().map(|holder| holder.task)
    }

    pub fn get_appended_part_count(&self) -> usize {
        self.holder.as_ref().map_or(0, |holder| holder.appended_part_count)
    }

    pub fn get_event_parts(&self) -> EventParts {
        self.holder.as_ref().map(|holder| holder.event_parts).unwrap_or_default()
    }

    /// The task must have passed `wait_until_writable` in this run.
    pub fn acquire(&mut self, task: TaskId) {
        self.get_or_create_holder(task);
    }

    /// The reservation ends like the priority itself, so its task never waits for another while it has it.
    pub fn reserve_reads(&mut self, task: TaskId, merged_reads: Box<ReadSet>) {
        self.reserved_reads = Some((task, merged_reads));
    }

    pub fn has_reserved_reads(&self) -> bool {
        self.reserved_reads.is_some()
    }

    /// Returns whether the commit of a transaction with `access_set` would have to wait for another task's.
    pub fn delays_access_set(&self, access_set: &AccessSet) -> bool {
        self.holder.is_some() || self.reserved_reads.iter().any(|(_, reads)| access_set.overwrites_reads(reads))
    }

    /// Blocks a commit that would make a transaction with priority or a slow write's second run fail.
    /// `session` is that of a transaction.
    pub fn wait_for_contended_keys(
        &self,
        priorities: &mut Priorities,
        (task, session): (TaskId, Option<SessionKey>),
        writes: &WriteSet,
        yields_to_holders: bool,
        shard: &Shard<'_>,
    ) -> Result<(), Blocked> {
        let is_delayed = self.holder.is_none()
            && self.reserved_reads.as_ref().is_none_or(|(owner, _)| *owner != task)
            && (self.reserved_reads.iter().any(|(_, reads)| reads.overlaps_writes(writes))
                || priorities.should_delay_commit((task, session), writes, yields_to_holders, shard.now));
        shard.wait_while(WaitCause::ContendedKeys, is_delayed)
    }

    /// Ends the priority with the holder's commit. Returns the number of its uncommitted parts, or `None` without a
    /// holder.
    pub fn finish_commit(&mut self) -> Option<usize> {
        self.holder.take().map(|holder| holder.appended_part_count)
    }

    /// Finds a conflict of `reads` within the task's time limit, or else yields and continues at `position`.
    pub fn validate_reads(
        &mut self,
        shard: &mut Shard<'_>,
        versions: &mut Versions,
        (reads, pin): (&ReadSet, &Pin),
        (task, position): (TaskId, &mut ValidationPosition),
    ) -> Result<Option<Conflict>, Blocked> {
        let meter = shard.create_meter();
        let result = versions.find_conflict(reads, 0, pin, position, &meter);
        shard.record_work(&meter);
        result.map_err(|_| {
            self.acquire(task);
            Blocked::Yield
        })
    }

    /// Proposes the encoded parts of validated `writes`, a few at a time, and returns once all are proposed.
    pub fn append_write_parts(
        &mut self,
        shard: &mut Shard<'_>,
        copy: ActivatedCopy,
        task: TaskId,
        writes: &WriteSet,
    ) -> Result<(), Blocked> {
        let Some(encoded) = writes.get_encoded() else { return Ok(()) };
        let holder = self.get_or_create_holder(task);
        let (term, applied_proposal) = (shard.context.get_term(), shard.state.applied_proposal);
        while shard.state.unapplied_parts.pop_front_if(|proposal| *proposal <= applied_proposal).is_some() {}
        while let Some(part) = encoded
            .parts
            .get(holder.appended_part_count)
            .or(writes.feed_events.parts.get(holder.event_parts.part_count))
        {
            // Each database may have one part in flight, whose application wakes it.
            let is_window_full = shard.state.unapplied_parts.len() >= MAX_UNAPPLIED_PART_COUNT;
            let part_wait = shard.wait_while(WaitCause::UnappliedPart, holder.last_part_proposal > applied_proposal);
            if is_window_full {
                part_wait?;
            }
            // At `Overloaded` the commits of all databases would wait, so a large commit slows down before that.
            if matches!(shard.context.get_write_pressure(), WritePressure::Elevated | WritePressure::LowMemory)
                && shard.now < holder.next_paced_part_at
            {
                return Err(Blocked::Poll);
            }
            if shard.resources.last_small_commit.requires_pacing(shard.database, shard.now) {
                let pacer = &shard.resources.store_memory.part_pacer;
                let part_at = *holder.reserved_part_at.get_or_insert_with(|| pacer.reserve_time(shard.now));
                if shard.now < part_at {
                    return Err(Blocked::PacedUntil(part_at));
                }
            }
            holder.reserved_part_at = None;
            holder.next_paced_part_at = shard.now + PACED_PART_INTERVAL;
            if holder.appended_part_count < encoded.parts.len() {
                shard.archive_part(copy, holder.appended_part_count, part);
            }
            let (keyspace, part_count) = match &mut holder.event_parts {
                _ if holder.appended_part_count < encoded.parts.len() => {
                    (copy.keyspace, &mut holder.appended_part_count)
                }
                events => (*events.keyspace.get_or_insert_with(|| shard.allocate_keyspace()), &mut events.part_count),
            };
            let part_index = *part_count;
            holder.last_part_proposal = shard.propose(|batch| batch.append_part(keyspace, term, part_index, part));
            *part_count += 1;
            shard.state.unapplied_parts.push_back(holder.last_part_proposal);
        }
        Ok(())
    }

    fn get_or_create_holder(&mut self, task: TaskId) -> &mut Holder {
        let holder = self.holder.get_or_insert(Holder {
            task,
            appended_part_count: 0,
            event_parts: EventParts::default(),
            last_part_proposal: ProposalId(0),
            next_paced_part_at: Instant::default(),
            reserved_part_at: None,
        });
        assert_eq!(holder.task, task, "two tasks have the write priority");
        holder
    }
}

impl ServingCopy {
    /// Every path to `propose_writes` passes through here, in the same call.
    pub(super) fn wait_until_writable(&self, shard: &Shard<'_>, progress: &Progress) -> Result<(), Blocked> {
        let is_other_commit_ahead = match self.write_priority.get_holder() {
            Some(holder) => holder != progress.id,
            None => self.versions.is_backlogged(),
        };
        shard.wait_while(WaitCause::NotWritable, self.is_frozen || self.is_dropping || is_other_commit_ahead)?;
        // The database's other commits wait for the holder, so it must not wait at each of its steps.
        let is_holder = self.write_priority.get_holder().is_some();
        let blocking_pressure = if is_holder { WritePressure::Overloaded } else { WritePressure::Throttled };
        let pressure = shard.context.get_write_pressure();
        if (blocking_pressure..=WritePressure::Overloaded).contains(&pressure)
            || (pressure == WritePressure::LowMemory && !is_holder && self.is_heavy_writer(shard, progress))
        {
            return Err(Blocked::Poll);
        }
        Ok(())
    }

    /// One such database can outpace the checkpoints of its shard, and would stop the writes of all others.
    fn is_heavy_writer(&self, shard: &Shard<'_>, progress: &Progress) -> bool {
        let excess_bytes = self.versions.get_last_commit_bytes().saturating_sub(MAX_UNPACED_COMMIT_BYTES);
        self.versions.has_pending_commits()
            || shard.now - progress.timer.received_at < Duration::from_micros(excess_bytes as u64)
    }

    /// For a copy that has stopped serving. Its own parts end with its keyspace, but those of the feed have another.
    pub fn discard_event_parts(&self, shard: &mut Shard<'_>) {
        if let Some(keyspace) = self.write_priority.get_event_parts().keyspace {
            shard.propose(|batch| batch.discard_parts(keyspace));
        }
    }

    /// Does nothing unless `task` has the priority or has reserved reads.
    pub fn release_write_priority(&mut self, shard: &mut Shard<'_>, task: TaskId) {
        self.should_resume |= self.write_priority.reserved_reads.take_if(|(other, _)| *other == task).is_some();
        let Some(holder) = self.write_priority.holder.take_if(|holder| holder.task == task) else { return };
        self.should_resume = true;
        if holder.appended_part_count > 0 {
            let keyspaces = [self.identity.keyspace].into_iter().chain(holder.event_parts.keyspace);
            shard.propose(|batch| keyspaces.for_each(|keyspace| batch.discard_parts(keyspace)));
        }
    }
}
