//! The client connections of one worker.
//!
//! # Invariants
//! - A client is not read while it is paused, closing, or has more than `READ_SUSPENSION_BYTES` of unsent replies.
//! - After `write_clients`, the output buffers of all clients total at most `max_output_bytes`. That excludes the
//!   parts from `send_parts`, for which the worker accounts.
//! - Every removed client is reported by `pop_disconnected_client`, unless the worker closed it.

use crate::clock;
use crate::stream::{Stream, Token};
use bytes::{Buf, Bytes};
use hearthdb_base::Instant;
use hearthdb_base::cpu_cache::prefetch_memory;
use hearthdb_protocol::worker::ConnectionId;
use rustix::event::epoll::EventFlags;
use slab::Slab;
use std::collections::VecDeque;
use std::io;
use std::mem;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use tokio::sync::OwnedSemaphorePermit;

const READ_SUSPENSION_BYTES: usize = 64 << 10;
/// The bytes of parts that one iteration writes, over all clients. Each client gets at least `MIN_WRITE_BYTES`.
const PART_BYTES_PER_ITERATION: usize = 512 << 10;
const MIN_WRITE_BYTES: usize = 16 << 10;
/// The low bits of a `ConnectionId` are the client's index; the high bits are a serial number.
const INDEX_BITS: u32 = 24;

/// Counts a connection toward the node's limit and its worker's load until it is dropped.
pub struct ClientPermit {
    pub _node_permit: OwnedSemaphorePermit,
    pub _worker_reference: Arc<()>,
}

struct Client {
    id: ConnectionId,
    stream: Stream,
    /// Output that follows the stream's own.
    parts: VecDeque<Bytes>,
    /// The bytes that `send_data` has copied to `parts` since it was last empty.
    copied_part_bytes: usize,
    is_paused: bool,
    is_closing: bool,
    /// Whether the client is in `Clients::pending_indexes`.
    is_pending: bool,
    /// Input arrived that must not be read yet. Read interest is removed only then, so that pausing a client that
    /// waits for its reply costs no system call.
    has_deferred_input: bool,
    stalled_since: Option<Instant>,
    _permit: ClientPermit,
}

impl Client {
    fn is_readable(&self) -> bool {
        !self.is_paused && !self.is_closing && !self.is_blocked_by_output()
    }

    fn is_blocked_by_output(&self) -> bool {
        !self.parts.is_empty() || self.stream.get_unsent_length() > READ_SUSPENSION_BYTES
    }

    fn update_interest(&mut self, poller: &OwnedFd, token: Token) -> io::Result<()> {
        self.has_deferred_input &= !self.is_readable();
        self.stream.update_interest(poller, token, !self.has_deferred_input, !self.parts.is_empty())
    }

    fn get_buffered_length(&self) -> usize {
        self.stream.get_buffered_length() + self.copied_part_bytes
    }

    fn write_output(&mut self, mut max_part_bytes: usize) -> io::Result<()> {
        self.stream.write_output(0)?;
        while let Some(part) = self.parts.front_mut() {
            let length = self.stream.write_unbuffered(&part[..part.len().min(max_part_bytes)])?;
            part.advance(length);
            max_part_bytes -= length;
            if !part.is_empty() {
                return Ok(());
            }
            self.parts.pop_front();
        }
        self.copied_part_bytes = 0;
        Ok(())
    }
}

pub struct Clients {
    clients: Slab<Client>,
    next_serial: u64,
    /// Clients whose output or epoll registration needs attention at the end of this iteration.
    pending_indexes: Vec<usize>,
    disconnected_ids: Vec<ConnectionId>,
    output_bytes: usize,
    max_output_bytes: usize,
    /// The clients with parts in `pending_indexes`, or slightly more.
    part_writer_count: usize,
}

impl Clients {
    pub fn new(max_output_bytes: usize) -> Self {
        Self {
            clients: Slab::new(),
            next_serial: 1,
            pending_indexes: Vec::new(),
            disconnected_ids: Vec::new(),
            output_bytes: 0,
            max_output_bytes,
            part_writer_count: 0,
        }
    }

    /// Returns the index and the id of the new client.
    pub fn add_client(&mut self, stream: Stream, permit: ClientPermit) -> (usize, ConnectionId) {
        let index = self.clients.vacant_key();
        assert!(index < 1 << INDEX_BITS, "client index {index} does not fit in {INDEX_BITS} bits");
        let id = ConnectionId(self.next_serial << INDEX_BITS | index as u64);
        self.clients.insert(Client {
            id,
            stream,
            parts: VecDeque::new(),
            copied_part_bytes: 0,
            is_paused: false,
            is_closing: false,
            is_pending: false,
            has_deferred_input: false,
            stalled_since: None,
            _permit: permit,
        });
        self.next_serial += 1;
        self.mark_pending(index);
        (index, id)
    }

    /// Starts to load the client's state, which the requests of other clients have evicted from the CPU cache.
    pub fn prefetch_client(&self, index: usize) {
        self.clients.get(index).inspect(|client| prefetch_memory(*client));
    }

    /// Call this one system call before the client's own, which then hides the cache misses.
    pub fn prefetch_tls_state(&self, index: usize) {
        self.clients.get(index).inspect(|client| client.stream.prefetch_tls_state());
    }

    /// Handles an epoll event. Returns the client's id if input was appended to the empty buffer `input`.
    pub fn handle_readiness(&mut self, index: usize, flags: EventFlags, input: &mut Vec<u8>) -> Option<ConnectionId> {
        let client = self.clients.get_mut(index)?;
        let id = client.id;
        let mut is_broken = flags.intersects(EventFlags::ERR | EventFlags::HUP);
        if flags.contains(EventFlags::IN) && !is_broken {
            client.has_deferred_input = !client.is_readable();
            is_broken = client.is_readable() && client.stream.read_input(input).is_err();
        }
        if is_broken {
            self.remove_client(index);
            return None;
        }
        if client.has_deferred_input || flags.contains(EventFlags::OUT) {
            self.mark_pending(index);
        }
        (!input.is_empty()).then_some(id)
    }

    pub fn send_data(&mut self, id: ConnectionId, data: &[u8]) {
        if let Some(index) = self.find_open_client(id) {
            let client = &mut self.clients[index];
            if client.parts.is_empty() {
                client.stream.get_output_buffer().extend_from_slice(data);
            } else {
                client.parts.push_back(Bytes::copy_from_slice(data));
                client.copied_part_bytes += data.len();
            }
            self.output_bytes += data.len();
            self.mark_pending(index);
        }
    }

    pub fn send_parts(&mut self, id: ConnectionId, parts: &[Bytes]) {
        if let Some(index) = self.find_open_client(id) {
            self.clients[index].parts.extend(parts.iter().cloned());
            self.mark_pending(index);
        }
    }

    pub fn set_paused(&mut self, id: ConnectionId, is_paused: bool) {
        if let Some(index) = self.find_open_client(id) {
            self.clients[index].is_paused = is_paused;
            if self.clients[index].has_deferred_input {
                self.mark_pending(index);
            }
        }
    }

    pub fn close_client(&mut self, id: ConnectionId) {
        if let Some(index) = self.find_open_client(id) {
            self.clients[index].is_closing = true;
            self.mark_pending(index);
        }
    }

    pub fn abort_client(&mut self, id: ConnectionId) {
        if let Some(index) = self.find_open_client(id) {
            self.clients[index].is_closing = true;
            self.evict_client(index);
        }
    }

    pub fn has_client_closed(&self, id: ConnectionId) -> bool {
        self.find_open_client(id).is_none_or(|index| self.clients[index].stream.has_peer_closed())
    }

    pub fn has_disconnected_clients(&self) -> bool {
        !self.disconnected_ids.is_empty()
    }

    pub fn pop_disconnected_client(&mut self) -> Option<ConnectionId> {
        self.disconnected_ids.pop()
    }

    /// Writes once to each client that has new output or has become writable.
    pub fn write_clients(&mut self, poller: &OwnedFd) {
        let mut indexes = mem::take(&mut self.pending_indexes);
        let max_part_bytes =
            (PART_BYTES_PER_ITERATION / mem::take(&mut self.part_writer_count).max(1)).max(MIN_WRITE_BYTES);
        for (position, &index) in indexes.iter().enumerate() {
            indexes.get(position + 1).inspect(|next_index| self.prefetch_tls_state(**next_index));
            let Some(client) = self.clients.get_mut(index) else { continue };
            client.is_pending = false;
            self.output_bytes -= client.get_buffered_length();
            let result =
                client.write_output(max_part_bytes).and_then(|()| client.update_interest(poller, Token::Client(index)));
            self.output_bytes += client.get_buffered_length();
            let is_stalled = client.stream.has_unsent_output() || !client.parts.is_empty();
            client.stalled_since = is_stalled.then(|| client.stalled_since.unwrap_or_else(clock::get_time));
            if result.is_err() || (client.is_closing && !is_stalled) {
                self.remove_client(index);
            }
        }
        indexes.clear();
        self.pending_indexes = indexes;
        while self.output_bytes > self.max_output_bytes {
            let buffering_clients = self.clients.iter().filter(|(_, client)| client.get_buffered_length() > 0);
            let stalled_clients = buffering_clients.filter_map(|(index, client)| Some((client.stalled_since?, index)));
            let (_, index) = stalled_clients.min().expect("unsent output belongs to a stalled client");
            self.evict_client(index);
        }
    }

    fn find_open_client(&self, id: ConnectionId) -> Option<usize> {
        let index = (id.0 % (1 << INDEX_BITS)) as usize;
        self.clients.get(index).is_some_and(|client| client.id == id && !client.is_closing).then_some(index)
    }

    fn mark_pending(&mut self, index: usize) {
        let client = &mut self.clients[index];
        self.part_writer_count += usize::from(!client.parts.is_empty());
        if !mem::replace(&mut client.is_pending, true) {
            self.pending_indexes.push(index);
        }
    }

    fn evict_client(&mut self, index: usize) {
        metrics::counter!("hearthdb_client_evictions_total").increment(1);
        self.remove_client(index);
    }

    fn remove_client(&mut self, index: usize) {
        let client = self.clients.remove(index);
        self.output_bytes -= client.get_buffered_length();
        if !client.is_closing {
            self.disconnected_ids.push(client.id);
        }
    }
}
