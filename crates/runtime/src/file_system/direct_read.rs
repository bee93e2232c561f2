//! Direct reads that a worker starts and later polls, through Linux's native asynchronous I/O.
//!
//! Unlike `io_uring`, that interface is allowed by the default seccomp profiles of containers, and a completion does not
//! interrupt the submitting thread. See `journal/spilled-working-sets.md`.
//!
//! # Invariants
//! - The buffer of a submitted read stays in its thread's `Queue` until the kernel has reported the read's completion.

#![allow(unsafe_code)]

use bytes::Bytes;
use hearthdb_base::file_system::{AlignedBuffer, PendingRead};
use slab::Slab;
use std::cell::RefCell;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::{Arc, Mutex, PoisonError};

/// A thread with this many unfinished reads leaves further ones to the read threads.
const MAX_READ_COUNT: usize = 256;
const MAX_EVENTS_PER_CALL: usize = 32;

/// `struct io_event` of `linux/aio_abi.h`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Event {
    read_index: u64,
    request_address: u64,
    /// A length, or a negated error number.
    result: i64,
    secondary_result: i64,
}

/// `struct iocb` of `linux/aio_abi.h`. An `opcode` of 0 is `IOCB_CMD_PREAD`.
#[repr(C)]
#[derive(Default)]
struct Request {
    read_index: u64,
    #[cfg(target_endian = "little")]
    key: u32,
    read_flags: i32,
    #[cfg(target_endian = "big")]
    key: u32,
    opcode: u16,
    priority: i16,
    descriptor: i32,
    buffer_address: u64,
    length: u64,
    offset: u64,
    reserved: u64,
    flags: u32,
    event_descriptor: u32,
}

type ResultSlot = Arc<Mutex<Option<io::Result<Bytes>>>>;

struct Queue {
    context: libc::c_ulong,
    reads: Slab<(AlignedBuffer, ResultSlot)>,
}

thread_local! {
    /// `None` if the kernel refuses a context.
    static QUEUE: RefCell<Option<Queue>> = RefCell::new(Queue::create());
}

impl Queue {
    fn create() -> Option<Self> {
        let mut context: libc::c_ulong = 0;
        // SAFETY: The call writes only to `context`.
        if unsafe { libc::syscall(libc::SYS_io_setup, MAX_READ_COUNT, &raw mut context) } != 0 {
            tracing::warn!(error = %io::Error::last_os_error(), "io_setup failed, so the read threads do all direct reads");
            return None;
        }
        Some(Self { context, reads: Slab::new() })
    }

    fn submit_read(&mut self, file: BorrowedFd<'_>, read_flags: i32, buffer: AlignedBuffer) -> Option<ResultSlot> {
        if self.reads.len() == MAX_READ_COUNT {
            self.collect_results();
        }
        let slot = (self.reads.len() < MAX_READ_COUNT).then(ResultSlot::default)?;
        let read_index = self.reads.insert((buffer, slot.clone()));
        let buffer = &mut self.reads[read_index].0;
        let request = Request {
            read_index: read_index as u64,
            read_flags,
            descriptor: file.as_raw_fd(),
            offset: buffer.get_file_offset(),
            length: buffer.get_aligned_bytes().len() as u64,
            buffer_address: buffer.get_aligned_bytes().as_mut_ptr().expose_provenance() as u64,
            ..Request::default()
        };
        // SAFETY: The call copies the request, and keeps the file open. By the invariant, nothing else uses the buffer.
        if unsafe { libc::syscall(libc::SYS_io_submit, self.context, 1_usize, [&raw const request].as_ptr()) } != 1 {
            self.reads.remove(read_index);
            return None;
        }
        Some(slot)
    }

    fn collect_results(&mut self) {
        let mut events = [Event::default(); MAX_EVENTS_PER_CALL];
        loop {
            let (output, no_timeout) = (events.as_mut_ptr(), std::ptr::null::<libc::timespec>());
            // SAFETY: The call writes at most `MAX_EVENTS_PER_CALL` events. With a minimum of 0 it does not wait.
            let result = unsafe {
                libc::syscall(libc::SYS_io_getevents, self.context, 0_usize, MAX_EVENTS_PER_CALL, output, no_timeout)
            };
            let event_count = usize::try_from(result).unwrap_or(0);
            for event in &events[..event_count] {
                let (mut buffer, slot) = self.reads.remove(event.read_index as usize);
                let result = match usize::try_from(event.result) {
                    Ok(length) if length == buffer.get_aligned_bytes().len() => Ok(buffer.into_bytes()),
                    Ok(_) => Err(io::ErrorKind::UnexpectedEof.into()),
                    Err(_) => Err(io::Error::from_raw_os_error(-event.result as i32)),
                };
                *slot.lock().unwrap_or_else(PoisonError::into_inner) = Some(result);
            }
            if event_count < MAX_EVENTS_PER_CALL {
                return;
            }
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        // SAFETY: The call takes no pointer. It waits for the unfinished reads, whose buffers are freed after it.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}

struct DirectRead(ResultSlot);

impl PendingRead for DirectRead {
    fn poll_result(&mut self) -> Option<io::Result<Bytes>> {
        let take_result = || self.0.lock().unwrap_or_else(PoisonError::into_inner).take();
        take_result().or_else(|| {
            QUEUE.with_borrow_mut(|queue| queue.as_mut().map(Queue::collect_results));
            take_result()
        })
    }
}

/// `read_flags` are those of `preadv2`. Returns `None` if the kernel does not accept the read.
pub fn start_read(file: BorrowedFd<'_>, read_flags: i32, buffer: AlignedBuffer) -> Option<Box<dyn PendingRead>> {
    let slot = QUEUE.with_borrow_mut(|queue| queue.as_mut()?.submit_read(file, read_flags, buffer))?;
    Some(Box::new(DirectRead(slot)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DataDirectory;
    use hearthdb_base::file_system::{FileSystem, OpenOptions};

    #[test]
    fn read_unaligned_ranges_and_survive_abandoned_reads() {
        let directory = tempfile::tempdir().unwrap();
        let file_system = DataDirectory::open(directory.path()).unwrap();
        let contents = Vec::from_iter((0..1_u32 << 14).flat_map(u32::to_le_bytes));
        let writer = file_system.open_file("file", OpenOptions { should_create: true, is_direct: false }).unwrap();
        writer.write_all_at(&contents, 0).and_then(|()| writer.sync_data()).unwrap();
        let file = file_system.open_file("file", OpenOptions { should_create: false, is_direct: true }).unwrap();
        (0..2 * MAX_READ_COUNT).for_each(|_| drop(file.start_direct_read(AlignedBuffer::new(0..10))));
        let read_range = |range: std::ops::Range<u64>| loop {
            let Some(mut read) = file.start_direct_read(AlignedBuffer::new(range.clone())) else { continue };
            match std::iter::repeat_with(|| read.poll_result()).flatten().next().unwrap() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => break result,
            }
        };
        for range in [0..1, 4095..4097, 100..60_000, 61_440..65_536] {
            assert_eq!(read_range(range.clone()).unwrap(), contents[range.start as usize..range.end as usize]);
        }
        assert_eq!(read_range(65_000..66_000).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
