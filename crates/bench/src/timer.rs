//! A precise timer for the tasks of one thread, on one Linux timerfd or by polling.
//!
//! Tokio's timer rounds deadlines up to whole milliseconds, which would double the 1 ms think time.
//!
//! A polling thread sleeps outside `epoll_wait`. On loopback the kernel charges the sender for waking a blocked
//! receiver, which a server whose clients are on other machines never pays.

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::os::fd::OwnedFd;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};
use tokio::io::{Interest, unix::AsyncFd};

/// The kernel's default would lengthen each sleep by up to 50 us.
const TIMER_SLACK_NS: NonZeroU64 = NonZeroU64::new(5000).unwrap();

pub struct Timer {
    /// Always armed for the first deadline in `wakers`. `None` if the thread polls.
    descriptor: Option<AsyncFd<OwnedFd>>,
    poll_interval: Duration,
    wakers: RefCell<BTreeMap<Instant, Vec<Waker>>>,
}

impl Timer {
    /// With a `poll_interval` of zero, the thread blocks until a socket or the timer is ready.
    pub fn new(poll_interval: Duration) -> std::io::Result<Self> {
        let descriptor = poll_interval.is_zero().then(create_descriptor).transpose()?;
        rustix::thread::set_current_timer_slack(Some(TIMER_SLACK_NS))?;
        Ok(Self { descriptor, poll_interval, wakers: RefCell::default() })
    }

    /// Arming resets the expiration count, so the descriptor never has to be read.
    fn arm_descriptor(&self, deadline: Instant) {
        let Some(descriptor) = &self.descriptor else { return };
        // A zero duration would disarm the descriptor.
        let remaining = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
        let it_value = Timespec { tv_sec: remaining.as_secs() as i64, tv_nsec: remaining.subsec_nanos().into() };
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(descriptor, TimerfdTimerFlags::empty(), &setting).expect("the timer setting is valid");
    }

    /// Completes only while `drive_tasks` is being polled.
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

    /// Runs `tasks`, and wakes each sleeping one at its deadline.
    pub async fn drive_tasks<T>(&self, tasks: impl Future<Output = T>) -> std::io::Result<T> {
        let mut tasks = std::pin::pin!(tasks);
        if let Some(descriptor) = &self.descriptor {
            loop {
                tokio::select! {
                    biased;
                    readiness = descriptor.readable() => readiness?.clear_ready(),
                    output = &mut tasks => return Ok(output),
                }
                self.wake_sleepers(Instant::now());
            }
        }
        loop {
            let start_time = Instant::now();
            self.wake_sleepers(start_time);
            if let Poll::Ready(output) = std::future::poll_fn(|context| Poll::Ready(tasks.as_mut().poll(context))).await
            {
                return Ok(output);
            }
            std::thread::sleep(self.poll_interval.saturating_sub(start_time.elapsed()));
            // Makes Tokio poll the sockets without blocking.
            tokio::task::yield_now().await;
        }
    }

    fn wake_sleepers(&self, now: Instant) {
        let mut wakers = self.wakers.borrow_mut();
        while let Some(entry) = wakers.first_entry() {
            if *entry.key() > now {
                return self.arm_descriptor(*entry.key());
            }
            entry.remove().into_iter().for_each(Waker::wake);
        }
    }
}

fn create_descriptor() -> std::io::Result<AsyncFd<OwnedFd>> {
    let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
    #[allow(unsafe_code)]
    // SAFETY: the `AsyncFd` owns `descriptor`, which therefore stays open for as long as it is registered.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn wake_every_sleeper_after_its_deadline() {
        for poll_interval_us in [0, 100] {
            let timer = Timer::new(Duration::from_micros(poll_interval_us)).unwrap();
            let sleepers = [3000, 1, 500, 500, 0, 9000].map(async |delay_us| {
                let deadline = Instant::now() + Duration::from_micros(delay_us);
                timer.sleep_until(deadline).await;
                assert!(Instant::now() >= deadline);
            });
            timer.drive_tasks(futures_util::future::join_all(sleepers)).await.unwrap();
        }
    }
}
