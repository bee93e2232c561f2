//! The operating system's clocks.

use hearthdb_base::Instant;
use rustix::time::{ClockId, clock_gettime};

/// Reads `CLOCK_BOOTTIME`. Unlike `CLOCK_MONOTONIC` it includes suspension, so a resumed front sees that its
/// revocation proof has expired.
pub fn get_time() -> Instant {
    Instant::from_micros(read_clock_us(ClockId::Boottime) as u64)
}

pub fn get_unix_time_ms() -> i64 {
    read_clock_us(ClockId::Realtime) / 1000
}

pub fn get_process_cpu_time_us() -> u64 {
    read_clock_us(ClockId::ProcessCPUTime) as u64
}

pub fn get_thread_cpu_time() -> std::time::Duration {
    std::time::Duration::from_micros(read_clock_us(ClockId::ThreadCPUTime) as u64)
}

fn read_clock_us(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}
