//! The hybrid clock from which a leader takes the `operationTime` of commits and reads.
//!
//! Its times increase within a term. Only a database with a change history stores its latest time, which keeps that
//! database's times increasing across terms and moves whatever the wall clocks do.

use hearthdb_base::CommitTime;
use hearthdb_protocol::service::ProposalId;
use std::collections::VecDeque;

#[derive(Default)]
pub(crate) struct CommitClock {
    /// No later commit gets an earlier time.
    next_time: CommitTime,
    /// No commit so far has a later time.
    latest_time: CommitTime,
    /// The time of the first commit of each unapplied proposal.
    unapplied_times: VecDeque<(ProposalId, CommitTime)>,
}

impl CommitClock {
    pub fn allocate_commit_time(&mut self, unix_time_ms: i64) -> CommitTime {
        let time = self.next_time.max(CommitTime::from_unix_ms(unix_time_ms));
        (self.latest_time, self.next_time) = (time, time.get_successor());
        time
    }

    pub fn record_proposal(&mut self, proposal: ProposalId, time: CommitTime) {
        if self.unapplied_times.back().is_none_or(|(last_proposal, _)| *last_proposal != proposal) {
            self.unapplied_times.push_back((proposal, time));
        }
    }

    /// Accounts for the commits of earlier leaders and homes, as far as their clocks agree with this one.
    pub fn record_earlier_commits(&mut self, unix_time_ms: i64) {
        self.latest_time = self.latest_time.max(CommitTime::from_unix_ms(unix_time_ms));
        self.next_time = self.next_time.max(self.latest_time.get_successor());
    }

    /// Returns a time that no commit so far exceeds.
    pub fn get_latest_time(&self) -> CommitTime {
        self.latest_time
    }

    /// Returns a time such that every commit that the applied state lacks has this time or a later one.
    pub fn get_read_time(&mut self, unix_time_ms: i64) -> CommitTime {
        self.next_time = self.next_time.max(CommitTime::from_unix_ms(unix_time_ms));
        self.unapplied_times.front().map_or(self.next_time, |(_, time)| *time)
    }

    pub fn handle_applied(&mut self, applied_proposal: ProposalId) {
        while self.unapplied_times.pop_front_if(|(proposal, _)| *proposal <= applied_proposal).is_some() {}
    }
}
