//! Experiment: submits the client writes of one iteration with one `io_uring_enter`, if `HEARTHDB_IO_URING` is set.

use io_uring::{IoUring, opcode, types};
use rustix::net::SendFlags;
use std::os::fd::RawFd;

const MAX_BATCH_SIZE: u32 = 1024;

pub struct SendRing(IoUring);

impl SendRing {
    pub fn create_if_enabled() -> Option<Self> {
        std::env::var_os("HEARTHDB_IO_URING")?;
        let ring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(MAX_BATCH_SIZE);
        Some(Self(ring.expect("io_uring is unavailable")))
    }

    /// Returns the index and the sent length of each successful write. The caller writes the rest itself.
    #[allow(unsafe_code)]
    pub fn send_batch<'a>(&mut self, writes: impl Iterator<Item = (usize, (RawFd, &'a [u8]))>) -> Vec<(usize, usize)> {
        let flags = (SendFlags::DONTWAIT | SendFlags::NOSIGNAL).bits() as i32;
        let mut write_count = 0;
        for (index, (socket, data)) in writes.take(MAX_BATCH_SIZE as usize) {
            let entry = opcode::Send::new(types::Fd(socket), data.as_ptr(), data.len() as u32).flags(flags).build();
            // SAFETY: `data` outlives this function, which returns only after every submitted write has completed.
            unsafe { self.0.submission().push(&entry.user_data(index as u64)) }.expect("the ring has room for a batch");
            write_count += 1;
        }
        while self.0.completion().len() < write_count {
            // An interrupted call is repeated.
            let _ = self.0.submit_and_wait(write_count);
        }
        self.0
            .completion()
            .filter_map(|entry| Some((entry.user_data() as usize, entry.result().try_into().ok()?)))
            .collect()
    }
}
