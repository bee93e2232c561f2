//! Fits a restore into the free disk space of one region's stores.
//!
//! Copies run concurrently until a store rejects one for lack of space. That copy is deleted and repeated alone, and
//! may then wait until the stores have released the log and the replaced databases of the earlier copies.

use hearthdb_client::Error;
use hearthdb_document::ErrorCode;
use hearthdb_protocol::limits::FULL_DISK_MESSAGE;
use std::cell::Cell;
use std::time::{Duration, Instant};
use tokio::sync::{RwLock, RwLockReadGuard};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A store accepts only a part of its free space before it measures again, which it does every second.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// The default of `storage.erasure_deadline_seconds`.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(300);

/// Excludes a database's size limit, which has the same code.
pub fn is_full_disk_error(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::Server(error))
        if error.code == ErrorCode::OutOfDiskSpace.get_number() && error.message.contains(FULL_DISK_MESSAGE))
}

#[derive(Default)]
pub struct CopyScheduler {
    lock: RwLock<()>,
    is_exclusive: Cell<bool>,
    has_warned: Cell<bool>,
    last_insert_time: Cell<Option<Instant>>,
    /// A copy has failed alone too, so no other is repeated.
    has_timed_out: Cell<bool>,
}

impl CopyScheduler {
    /// Returns whether earlier inserts of this restore may occupy space that the stores will release.
    fn expects_release(&self) -> bool {
        !self.has_timed_out.get() && self.last_insert_time.get().is_some_and(|time| time.elapsed() < RELEASE_TIMEOUT)
    }

    /// Waits for the queued repetitions. A first attempt holds the guard until its copy is switched or deleted.
    pub async fn admit_first_attempt(&self) -> RwLockReadGuard<'_, ()> {
        self.lock.read().await
    }

    /// Repeats a copy whose first attempt had `result`, if it lacked space. `copy_database` deletes its copy when it
    /// fails. `print_warning` precedes the region's first repetition.
    pub async fn repeat_rejected_copy(
        &self,
        mut result: anyhow::Result<()>,
        copy_database: impl AsyncFn() -> anyhow::Result<()>,
        print_warning: impl Fn(),
    ) -> anyhow::Result<()> {
        if !result.as_ref().is_err_and(is_full_disk_error) || !self.expects_release() {
            return result;
        }
        let _guard = self.lock.write().await;
        if !self.has_warned.replace(true) {
            print_warning();
        }
        self.is_exclusive.set(true);
        let mut delay = Duration::ZERO;
        while result.as_ref().is_err_and(is_full_disk_error) && self.expects_release() {
            tokio::time::sleep(std::mem::replace(&mut delay, MEASUREMENT_TIMEOUT)).await;
            let last_insert_time = self.last_insert_time.get();
            result = copy_database().await;
            if result.is_err() {
                // The inserts of failed repetitions must not extend the wait for ever.
                self.last_insert_time.set(last_insert_time);
            }
        }
        self.is_exclusive.set(false);
        self.has_timed_out.set(self.has_timed_out.get() || result.as_ref().is_err_and(is_full_disk_error));
        result
    }

    /// Repeats `insert_batch` while a lack of space may be temporary. Call it within a first attempt or a repetition.
    pub async fn run_insert<T>(&self, mut insert_batch: impl AsyncFnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
        let mut first_rejection_time = None;
        loop {
            let error = match insert_batch().await {
                Err(error) if is_full_disk_error(&error) => error,
                result => return result.inspect(|_| self.last_insert_time.set(Some(Instant::now()))),
            };
            let wait_duration = first_rejection_time.get_or_insert_with(Instant::now).elapsed();
            if wait_duration >= MEASUREMENT_TIMEOUT && !(self.is_exclusive.get() && self.expects_release()) {
                return Err(error);
            }
            tokio::time::sleep(wait_duration.clamp(RETRY_INTERVAL, MEASUREMENT_TIMEOUT / 2)).await;
        }
    }
}
