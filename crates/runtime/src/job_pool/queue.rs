//! Decides which of a pool's jobs get a thread, so that owners share the threads equally.

use hearthdb_base::DatabaseId;
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};

/// The jobs that block a database's commits are counted apart from its other jobs, so that they never wait for those.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Owner {
    pub database: Option<DatabaseId>,
    pub blocks_commits: bool,
}

/// A job is *admitted* from the moment that it may have a thread until it has finished.
pub struct JobQueue<T> {
    /// Up to this many jobs are admitted whoever owns them.
    shared_count: usize,
    /// Up to this many are admitted if each further one blocks commits or is its owner's only admitted job.
    max_count: usize,
    admitted_count: usize,
    admitted_counts: FxHashMap<Owner, usize>,
    /// Admitted jobs that no thread has taken yet.
    startable: VecDeque<(Owner, T)>,
    /// The other jobs, with their arrival numbers. No queue is empty.
    waiting: BTreeMap<Owner, VecDeque<(u64, T)>>,
    last_arrival: u64,
}

impl<T> JobQueue<T> {
    pub fn new(shared_count: usize, max_count: usize) -> Self {
        Self {
            shared_count,
            max_count,
            admitted_count: 0,
            admitted_counts: FxHashMap::default(),
            startable: VecDeque::new(),
            waiting: BTreeMap::new(),
            last_arrival: 0,
        }
    }

    /// Returns the number of threads that the pool needs.
    pub fn get_admitted_count(&self) -> usize {
        self.admitted_count
    }

    /// Returns whether the job is admitted at once.
    pub fn push_job(&mut self, owner: Owner, job: T) -> bool {
        let is_admitted = self.can_admit(owner);
        if is_admitted {
            self.admit_job(owner, job);
        } else {
            self.last_arrival += 1;
            self.waiting.entry(owner).or_default().push_back((self.last_arrival, job));
        }
        is_admitted
    }

    pub fn pop_admitted_job(&mut self) -> Option<(Owner, T)> {
        self.startable.pop_front()
    }

    /// Admits at most one job in place of the finished one: the oldest of the owners with the fewest admitted jobs.
    pub fn finish_job(&mut self, owner: Owner) {
        self.admitted_count -= 1;
        match self.get_owner_count(owner) {
            1 => self.admitted_counts.remove(&owner),
            count => self.admitted_counts.insert(owner, count - 1),
        };
        let admissible = self.waiting.iter().filter(|(owner, _)| self.can_admit(**owner));
        let next = admissible.min_by_key(|(owner, jobs)| (self.get_owner_count(**owner), jobs[0].0));
        let Some(owner) = next.map(|(owner, _)| *owner) else { return };
        let jobs = self.waiting.get_mut(&owner).expect("the owner was found above");
        let (_, job) = jobs.pop_front().expect("no queue in `waiting` is empty");
        if jobs.is_empty() {
            self.waiting.remove(&owner);
        }
        self.admit_job(owner, job);
    }

    fn get_owner_count(&self, owner: Owner) -> usize {
        self.admitted_counts.get(&owner).copied().unwrap_or(0)
    }

    fn can_admit(&self, owner: Owner) -> bool {
        self.admitted_count < self.shared_count
            || (self.admitted_count < self.max_count && (owner.blocks_commits || self.get_owner_count(owner) == 0))
    }

    fn admit_job(&mut self, owner: Owner, job: T) {
        self.admitted_count += 1;
        *self.admitted_counts.entry(owner).or_default() += 1;
        self.startable.push_back((owner, job));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Owner = Owner { database: Some(DatabaseId(1)), blocks_commits: false };
    const SECOND: Owner = Owner { database: Some(DatabaseId(2)), blocks_commits: false };

    #[test]
    fn admit_a_new_owner_while_another_fills_the_pool() {
        let mut queue = JobQueue::new(2, 3);
        let admissions = [FIRST, FIRST, FIRST, SECOND, SECOND, Owner::default()].map(|owner| queue.push_job(owner, ()));
        assert_eq!(admissions, [true, true, false, true, false, false]);
    }

    #[test]
    fn admit_jobs_that_block_commits_up_to_max_count() {
        let (mut queue, blocking_owner) = (JobQueue::new(2, 4), Owner { blocks_commits: true, ..FIRST });
        let owners = [FIRST, FIRST, FIRST, blocking_owner, blocking_owner, blocking_owner];
        assert_eq!(owners.map(|owner| queue.push_job(owner, ())), [true, true, false, true, true, false]);
        queue.finish_job(FIRST);
        assert_eq!([FIRST, blocking_owner].map(|owner| queue.get_owner_count(owner)), [1, 3]);
    }

    #[test]
    fn give_a_free_thread_to_the_owner_with_the_fewest_jobs() {
        let mut queue = JobQueue::new(2, 2);
        for (job, owner) in [FIRST, FIRST, FIRST, FIRST, SECOND].into_iter().enumerate() {
            queue.push_job(owner, job);
        }
        let mut start_order = Vec::new();
        while let Some((owner, job)) = queue.pop_admitted_job() {
            start_order.push(job);
            queue.finish_job(owner);
        }
        assert_eq!(start_order, [0, 1, 4, 2, 3]);
        assert_eq!(queue.get_admitted_count(), 0);
    }
}
