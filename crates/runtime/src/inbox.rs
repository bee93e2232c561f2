//! The queue through which other threads reach an event loop.
//!
//! A sender makes a system call only if the loop is blocked in `epoll_wait`. The eventfd is registered edge-triggered,
//! so the loop never reads it.

use crate::clients::ClientPermit;
use crate::handshake::Hello;
use crate::peers::{LinkKey, RelayedFrames};
use crate::stream::Stream;
use hearthdb_base::{Address, JobId, JobOutput, NodeId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::worker::WorkerStatus;
use rustix::event::{EventfdFlags, eventfd};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::{io, mem};
use tokio::sync::oneshot;

/// Relayed frames bypass the flow control of their own connection, so a stalled worker's are dropped above this size.
const MAX_RELAYED_BYTES: usize = 64 << 20;

pub enum Command {
    CompleteJob {
        job: JobId,
        output: JobOutput,
    },
    /// A message from a worker of the same node.
    DeliverMessage {
        from: Address,
        message: Box<Message>,
    },
    DeliverFrames(RelayedFrames),
    AddClient {
        stream: Stream,
        permit: ClientPermit,
    },
    AddPeer {
        stream: Stream,
        remote: Box<Hello>,
        is_outbound: bool,
        handshake_start_time: hearthdb_base::Instant,
    },
    ReportConnectFailure(LinkKey),
    /// `start_id` is that of the process of `node` that has responded at `address`, if one has.
    ReportAddressProbe {
        node: NodeId,
        address: String,
        start_id: Option<u64>,
    },
    GetStatus(oneshot::Sender<WorkerStatus>),
    StartShutdown,
}

#[derive(Default)]
struct State {
    /// Bounded by the senders: jobs in flight, connection limits, concurrent HTTP requests and `MAX_RELAYED_BYTES`.
    commands: Vec<Command>,
    /// The size of the `DeliverFrames` in `commands`.
    relayed_bytes: usize,
    is_waiting: bool,
}

pub struct Inbox {
    state: Mutex<State>,
    /// Mirrors `State::commands`, so that a polling loop does not contend for the lock.
    has_commands: AtomicBool,
    event_descriptor: OwnedFd,
}

impl Inbox {
    pub fn new() -> io::Result<Self> {
        let event_descriptor = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { state: Mutex::default(), has_commands: AtomicBool::new(false), event_descriptor })
    }

    pub fn send_command(&self, command: Command) {
        self.push_command(self.lock_state(), command);
    }

    /// Returns false if it drops `relayed`, because more than `MAX_RELAYED_BYTES` are queued.
    pub fn send_relayed_frames(&self, relayed: RelayedFrames) -> bool {
        let mut state = self.lock_state();
        if state.relayed_bytes > MAX_RELAYED_BYTES {
            return false;
        }
        state.relayed_bytes += relayed.frames.len() + size_of::<Command>();
        self.push_command(state, Command::DeliverFrames(relayed));
        true
    }

    fn push_command(&self, mut state: MutexGuard<'_, State>, command: Command) {
        state.commands.push(command);
        self.has_commands.store(true, Ordering::Relaxed);
        let was_waiting = mem::take(&mut state.is_waiting);
        drop(state);
        if was_waiting {
            rustix::io::write(&self.event_descriptor, &1u64.to_ne_bytes()).expect("the eventfd counter has 64 bits");
        }
    }

    pub fn has_commands(&self) -> bool {
        self.has_commands.load(Ordering::Relaxed)
    }

    /// Returns whether the loop may block. If so, the next command wakes it.
    pub fn begin_wait(&self) -> bool {
        let mut state = self.lock_state();
        state.is_waiting = state.commands.is_empty();
        state.is_waiting
    }

    /// Ends the wait, and moves the queued commands to `commands`.
    pub fn take_commands(&self, commands: &mut Vec<Command>) {
        let mut state = self.lock_state();
        (state.is_waiting, state.relayed_bytes) = (false, 0);
        self.has_commands.store(false, Ordering::Relaxed);
        commands.append(&mut state.commands);
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl AsFd for Inbox {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event_descriptor.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drop_only_relayed_frames_above_the_limit_until_the_commands_are_taken() {
        let inbox = Inbox::new().unwrap();
        let send_frames = |length| {
            let from = Address { node: NodeId::from_name("front"), worker: 0 };
            inbox.send_relayed_frames(RelayedFrames { from, start_id: 1, frames: vec![0; length] })
        };
        for length in [0, 32 << 10] {
            let expected_count = MAX_RELAYED_BYTES / (length + size_of::<Command>()) + 1;
            assert_eq!((0..expected_count + 10).filter(|_| send_frames(length)).count(), expected_count);
            inbox.send_command(Command::StartShutdown);
            let mut commands = Vec::new();
            inbox.take_commands(&mut commands);
            assert_eq!(commands.len(), expected_count + 1, "length={length}");
            assert!(matches!(commands.last(), Some(Command::StartShutdown)));
        }
    }
}
