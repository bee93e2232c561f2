//! The boundary between protocol logic and I/O.
//!
//! A node runs one `Worker` per thread. The driver, which is the runtime or the simulator, delivers the events that
//! are ready, calls `flush` once, and then writes what was sent. Batching therefore grows with load, and adds no delay
//! when the node is idle.

use crate::message::Message;
use crate::node_report::NodeReport;
use crate::topology::NodeDescriptor;
use bytes::Bytes;
use hearthdb_base::cluster_version::ClusterVersion;
use hearthdb_base::{Address, Instant, Job, JobId, JobOutput, NodeId, WorkClock};
use std::cell::Cell;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

/// Identifies a client connection. Never reused by a worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

#[allow(clippy::large_enum_variant, reason = "most events are messages, and a box would cost each an allocation")]
pub enum Event<'a> {
    Message {
        from: Address,
        message: Message,
    },
    JobCompleted {
        job: JobId,
        output: JobOutput,
    },
    /// A connection to the node was reset or rejected: a hint that its process has ended, and that messages were lost.
    PeerDisconnected(NodeId),
    ClientConnected(ConnectionId),
    ClientData {
        connection: ConnectionId,
        data: &'a [u8],
    },
    /// Not delivered after `Context::close_client`.
    ClientDisconnected(ConnectionId),
    /// Starts a graceful shutdown, which ends when `Worker::get_status` returns `Stopped`.
    ShutdownRequested,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WorkerStatus {
    Ready,
    NotReady {
        reason: String,
    },
    Stopped,
    /// The process must exit with an error.
    Failed {
        reason: String,
    },
    /// Another instance of the node has replaced this process, which must exit and must not be restarted.
    Superseded {
        reason: String,
    },
}

pub trait Worker {
    fn handle_event(&mut self, context: &mut dyn Context, event: Event<'_>);

    /// Handles expired timers and sends batched work. Returns the time by which it must be called again.
    fn flush(&mut self, context: &mut dyn Context) -> Instant;

    fn get_status(&self) -> WorkerStatus;
}

/// Time and randomness.
pub trait Environment {
    /// Reads the monotonic clock.
    fn get_time(&self) -> Instant;

    /// Reads the wall clock, which may jump. No result's correctness may depend on it.
    fn get_unix_time_ms(&self) -> i64;

    /// Cryptographically secure in the runtime, seeded in the simulator.
    fn generate_random(&mut self) -> u64;
}

/// Everything that a worker can do to the outside world, except file access.
pub trait Context: Environment {
    fn get_address(&self) -> Address;

    /// Returns how long events have recently waited because this worker was busy. Zero where work takes no time.
    fn get_queue_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns `None` where work takes no time.
    fn get_work_clock(&self) -> Option<WorkClock> {
        None
    }

    /// Makes `node` a valid destination. A worker that has sent a message can get a response without registration.
    fn register_peer(&mut self, node: &NodeDescriptor);

    /// Until the next call, talks to no process under the name of `node` that announces another address.
    fn set_preferred_peer(&mut self, _node: Option<&NodeDescriptor>) {}

    /// Returns the address that `node` gave for itself on its current connection, or else in its latest handshake.
    fn get_announced_address(&self, _node: NodeId) -> Option<String> {
        None
    }

    /// Returns whether this process has connected to another node, but no node has connected to it. Each node that
    /// accepts a new process tries to connect back. Also true while accepting connections fails.
    fn is_unreachable(&self) -> bool {
        false
    }

    /// Returns the reports of this process and of those that are connected to any of its workers.
    fn list_node_reports(&self) -> Vec<NodeReport> {
        Vec::new()
    }

    /// Activates `version` for good. It spreads to every node, ahead of this worker's later messages.
    fn finalize_cluster_version(&mut self, _version: ClusterVersion) -> Result<(), String> {
        Err("the node's driver has no cluster version".to_owned())
    }

    fn send_message(&mut self, to: Address, message: &Message);

    fn spawn_job(&mut self, job: Job) -> JobId;

    fn send_to_client(&mut self, connection: ConnectionId, data: &[u8]);

    /// Like `send_to_client`, but the driver holds `parts` without a copy, and drops each once it is sent or discarded.
    fn send_parts_to_client(&mut self, connection: ConnectionId, parts: &[Bytes]) {
        self.send_to_client(connection, &parts.concat());
    }

    /// Stops or resumes `ClientData` events. They also stop while the client does not read its replies.
    fn set_client_paused(&mut self, connection: ConnectionId, is_paused: bool);

    /// Closes the connection after the data sent so far.
    fn close_client(&mut self, connection: ConnectionId);

    /// Closes the connection at once, and discards its unsent data.
    fn abort_client(&mut self, connection: ConnectionId) {
        self.close_client(connection);
    }

    /// Returns whether the client has closed its connection, and `Event::ClientDisconnected` is still to come.
    fn has_pending_disconnect(&self, _connection: ConnectionId) -> bool {
        false
    }

    /// Returns the number of client connections above which the driver itself rejects new ones.
    fn get_max_client_count(&self) -> usize {
        usize::MAX
    }
}

thread_local! {
    static IS_CATCHING_PANIC: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the statement failed with an internal error, which the node has logged")]
pub struct CaughtPanic;

/// Runs `execute`, whose panic must not end the process. After `CaughtPanic` the caller must discard everything that
/// `execute` could modify.
pub fn catch_panic<T>(execute: impl FnOnce() -> T) -> Result<T, CaughtPanic> {
    let was_catching = IS_CATCHING_PANIC.replace(true);
    let result = std::panic::catch_unwind(AssertUnwindSafe(execute));
    IS_CATCHING_PANIC.set(was_catching);
    result.map_err(|_| CaughtPanic)
}

/// Tells a panic hook whether this thread is inside `catch_panic`.
pub fn is_catching_panic() -> bool {
    IS_CATCHING_PANIC.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn catch_nested_panics() {
        let result = catch_panic(|| (catch_panic(|| panic!("expected by the test")).is_err(), is_catching_panic()));
        assert_eq!(result, Ok((true, true)));
        assert!(!is_catching_panic());
    }
}
