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
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

fn read_clock_us(clock: ClockId) -> i64 {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1000
}

/// Returns a clock with which any thread can read the CPU time of the calling thread.
#[allow(unsafe_code)]
pub fn create_thread_cpu_clock() -> std::io::Result<hearthdb_base::ThreadCpuClock> {
    let mut clock_id = 0;
    // SAFETY: The calling thread exists, and the call only writes `clock_id`.
    let error_number = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock_id) };
    if error_number != 0 {
        return Err(std::io::Error::from_raw_os_error(error_number));
    }
    Ok(std::sync::Arc::new(move || {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: The call only writes `time`. It fails for the id of a thread that has exited.
        let result = unsafe { libc::clock_gettime(clock_id, &raw mut time) };
        (result == 0).then(|| std::time::Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
    }))
}
