//! A precise timer for the tasks of one thread, on one Linux timerfd.
//!
//! Tokio's timer rounds deadlines up to whole milliseconds, which would double the 1 ms think time.

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};
use tokio::io::{Interest, unix::AsyncFd};

pub struct Timer {
    descriptor: AsyncFd<OwnedFd>,
    /// The descriptor is always armed for the first of these deadlines.
    wakers: RefCell<BTreeMap<Instant, Vec<Waker>>>,
}

impl Timer {
    pub fn new() -> std::io::Result<Self> {
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        #[allow(unsafe_code)]
        // SAFETY: the `AsyncFd` owns `descriptor`, which therefore stays open for as long as it is registered.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor, wakers: RefCell::default() })
    }

    /// Arming resets the expiration count, so the descriptor never has to be read.
    fn arm_descriptor(&self, deadline: Instant) {
        // A zero duration would disarm the descriptor.
        let remaining = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec { tv_sec: remaining.as_secs() as i64, tv_nsec: remaining.subsec_nanos().into() };
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.descriptor, TimerfdTimerFlags::empty(), &setting).expect("the timer setting is valid");
    }

    /// Completes only while `wake_sleepers` is being polled.
    pub async fn sleep_until(&self, deadline: Instant) {
        std::future::poll_fn(|context| {
            if Instant::now() >= deadline {
                return Poll::Ready(());
            }
            let mut wakers = self.wakers.borrow_mut();
            if wakers.first_key_value().is_none_or(|(first_deadline, _)| deadline < *first_deadline) {
                self.arm_descriptor(deadline);
            }
            wakers.entry(deadline).or_default().push(context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    /// Wakes each sleeping task at its deadline. Returns only on an error.
    pub async fn wake_sleepers(&self) -> std::io::Result<()> {
        loop {
            self.descriptor.readable().await?.clear_ready();
            let now = Instant::now();
            let mut wakers = self.wakers.borrow_mut();
            while let Some(entry) = wakers.first_entry() {
                if *entry.key() > now {
                    self.arm_descriptor(*entry.key());
                    break;
                }
                entry.remove().into_iter().for_each(Waker::wake);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn wake_every_sleeper_after_its_deadline() {
        let timer = Timer::new().unwrap();
        let sleepers = [3000, 1, 500, 500, 0, 9000].map(async |delay_us| {
            let deadline = Instant::now() + Duration::from_micros(delay_us);
            timer.sleep_until(deadline).await;
            assert!(Instant::now() >= deadline);
        });
        tokio::select! {
            _ = futures_util::future::join_all(sleepers) => {}
            result = timer.wake_sleepers() => panic!("the timer stopped: {result:?}"),
        }
    }
}
