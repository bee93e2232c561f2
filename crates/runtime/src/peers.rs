//! One worker's connections to the workers of other nodes.
//!
//! A link joins this worker to one remote worker on one channel. Either side opens a connection when it has a message
//! and no connection, and both sides send over it. If both connect simultaneously, both send over the connection that
//! the lower address opened, so that TCP acknowledgements travel with replies.
//!
//! Messages are dropped if the link's connection breaks or stalls, or a connection attempt fails. All of these produce
//! `PeerDisconnected`. Large messages wait in a `SendQueue`, so only a flood of small ones reaches `MAX_QUEUED_BYTES`.
//!
//! A connection to a paused process never fails by itself. It is closed once another process of that node has connected,
//! or has responded at the node's registered address. A changed address alone closes nothing, because it may be
//! outdated. A host name or a proxy can lead to another process without a new registration, so an unresponsive
//! connection starts a probe too. Two running processes of one node displace each other, unless one is preferred.

mod relay;
mod write_spacing;

pub use relay::RelayedFrames;

use crate::clock;
use crate::connector::{Connector, PEER_STALL_TIMEOUT};
use crate::delivery_queue::DeliveryQueue;
use crate::frame::{Frame, decode_frame, encode_frame};
use crate::handshake::{Hello, NodeIdentity};
use crate::node_state::NodeState;
use crate::segmentation::{Reassembly, SendQueue};
use crate::stream::{Stream, Token};
use anyhow::Context;
use hearthdb_base::{Address, Instant, NodeId};
use hearthdb_protocol::message::{Channel, Message};
use hearthdb_protocol::node_report::NodeReport;
use hearthdb_protocol::topology::NodeDescriptor;
use hearthdb_protocol::worker::Event;
use metrics::{Counter, counter};
use rustc_hash::FxHashMap;
use rustix::event::epoll::EventFlags;
use slab::Slab;
use std::collections::hash_map::Entry;
use std::mem;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;
use write_spacing::{ReceivedTimestamp, WriteSpacing};

/// A message is dropped if its link already has more unsent bytes of encoded frames than this.
const MAX_QUEUED_BYTES: usize = 128 << 20;
const RETAINED_OUTPUT_BYTES: usize = 512 << 10;
/// An incomplete frame up to this size is moved to the shared input buffer before the next read.
const MAX_MOVED_FRAME_BYTES: usize = 128 << 10;
const MIN_READ_BYTES: usize = 128 << 10;
/// The window for segments on the interactive channel inside a region. It takes 4 ms at 1 Gbit/s.
const SMALL_WINDOW_BYTES: usize = 512 << 10;
/// The window on other links. It allows 80 MB/s at a round trip of 100 ms.
const LARGE_WINDOW_BYTES: usize = 8 << 20;
/// Output above this size is written directly and at once, because a write costs less than two more copies of it.
const MAX_SMALL_OUTPUT_BYTES: usize = 32 << 10;
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A registered address is probed once an outbound connection has had no input for this long after a write.
const ADDRESS_PROBE_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct LinkKey {
    pub address: Address,
    pub channel: Channel,
}

#[derive(Default)]
struct Link {
    /// Indexes of the connections that the lower and the higher address opened, in this order.
    connection_indexes: [Option<usize>; 2],
    /// Frames that wait for a connection. Empty while one exists.
    queued_frames: Vec<u8>,
    queued_large_messages: SendQueue,
    is_connecting: bool,
    /// Consecutive failed connection attempts.
    failure_count: u32,
}

impl Link {
    fn get_sending_index(&self) -> Option<usize> {
        self.connection_indexes[0].or(self.connection_indexes[1])
    }
}

struct RegisteredAddress {
    region: String,
    /// The `host:port`.
    address: String,
}

struct Connection {
    link: LinkKey,
    remote: NodeIdentity,
    /// Keeps the peer in `NodeState::list_reports`.
    report: Option<Arc<NodeReport>>,
    handshake_start_time: Instant,
    /// An address at which the remote process listens.
    confirmed_address: String,
    /// As `Hello::peer_address`.
    announced_address: String,
    /// The first write since the latest read or successful probe.
    unacknowledged_write_time: Option<Instant>,
    is_outbound: bool,
    is_front: bool,
    /// The connection is on the interactive channel inside a region.
    is_spaced: bool,
    received_timestamp: Option<ReceivedTimestamp>,
    stream: Stream,
    /// The bytes of `Frame::Message`s that the stream's buffer has received since the last write.
    message_bytes: usize,
    /// How often another connection has carried this one's output since its last write.
    relay_count: u8,
    /// The received part of an incomplete frame.
    partial_frame: Vec<u8>,
    large_messages: SendQueue,
    window_bytes: usize,
    reassembly: Reassembly,
    /// Whether the connection is in `Peers::pending_indexes` or `Peers::held_indexes`.
    is_pending: bool,
    /// The socket's send buffer is full. Writes resume when epoll reports space.
    is_blocked: bool,
}

impl Connection {
    /// Returns whether the pending output is a few `Frame::Message`s, of which nothing has been written.
    fn has_only_small_messages(&self) -> bool {
        self.is_pending
            && self.large_messages.is_empty()
            && (1..=MAX_SMALL_OUTPUT_BYTES).contains(&self.message_bytes)
            && self.message_bytes == self.stream.get_buffered_length()
            && !self.stream.has_unsent_ciphertext()
    }

    /// Returns whether another process of the remote node may listen at its registered `address`.
    fn needs_address_probe(&self, now: Instant, address: &str) -> bool {
        // A cached resolution can still lead to the predecessor of a process that has connected to this one.
        address != self.confirmed_address
            || (self.is_outbound
                && self.unacknowledged_write_time.is_some_and(|time| now >= time + ADDRESS_PROBE_DELAY))
    }
}

struct PeerMetrics {
    sent_messages: Counter,
    /// Added to `sent_messages` once per iteration, because a counter takes two atomic operations.
    unreported_message_count: u64,
    dropped_messages: Counter,
    sent_bytes: Counter,
    writes: Counter,
    reads: Counter,
    relays: Counter,
    holding_iterations: Counter,
    connections: metrics::Gauge,
}

impl PeerMetrics {
    fn new(worker: u8) -> Self {
        let labels = [("worker", worker.to_string())];
        Self {
            sent_messages: counter!("hearthdb_peer_messages_sent_total", &labels),
            unreported_message_count: 0,
            dropped_messages: counter!("hearthdb_peer_messages_dropped_total", &labels),
            sent_bytes: counter!("hearthdb_peer_sent_bytes_total", &labels),
            writes: counter!("hearthdb_peer_writes_total", &labels),
            reads: counter!("hearthdb_peer_reads_total", &labels),
            relays: counter!("hearthdb_peer_relayed_writes_total", &labels),
            holding_iterations: counter!("hearthdb_peer_holding_iterations_total", &labels),
            connections: metrics::gauge!("hearthdb_peer_connections"),
        }
    }
}

pub struct Peers {
    pub deliveries: DeliveryQueue,
    /// The input of this iteration may have waited for the worker since this time. The event loop sets it.
    pub busy_start_time: Instant,
    local_address: Address,
    connector: Arc<Connector>,
    /// The latest address of each registered node in each region, the last registered first. A name has several if it
    /// has been reused in another region, and the order of the registrations does not show which store still runs.
    socket_addresses: FxHashMap<NodeId, Vec<RegisteredAddress>>,
    /// The node and address of each probe in flight, and the `start_id` to which the node was connected when it began.
    /// The probe of a paused process lasts until its timeout, and must not delay that of a new address.
    probed_nodes: FxHashMap<(NodeId, String), u64>,
    /// The node and the announced address of `Context::set_preferred_peer`.
    preferred_peer: Option<(NodeId, String)>,
    links: FxHashMap<LinkKey, Link>,
    connections: Slab<Connection>,
    /// Connections to write to at the end of this iteration.
    pending_indexes: Vec<usize>,
    /// Pending connections that `write_spacing` has postponed to a later iteration.
    held_indexes: Vec<usize>,
    /// When the first of those is due.
    write_deadline: Option<Instant>,
    write_spacings: FxHashMap<NodeId, WriteSpacing>,
    next_stall_check_time: Instant,
    /// Every connection has had the node's report with this number.
    sent_report_number: u64,
    metrics: PeerMetrics,
}

impl Peers {
    pub fn new(local_address: Address, connector: Arc<Connector>, deliveries: DeliveryQueue) -> Self {
        Self {
            deliveries,
            busy_start_time: Instant::default(),
            local_address,
            connector,
            socket_addresses: FxHashMap::default(),
            probed_nodes: FxHashMap::default(),
            preferred_peer: None,
            links: FxHashMap::default(),
            connections: Slab::new(),
            pending_indexes: Vec::new(),
            held_indexes: Vec::new(),
            write_deadline: None,
            write_spacings: FxHashMap::default(),
            next_stall_check_time: Instant::default(),
            sent_report_number: 0,
            metrics: PeerMetrics::new(local_address.worker),
        }
    }

    pub fn get_announced_address(&self, node: NodeId) -> Option<String> {
        // The latest handshake may be that of a process which was refused, or has been displaced.
        let latest_address = self.connector.get_announced_address(node)?;
        let link = self.links.get(&LinkKey { address: Address { node, worker: 0 }, channel: Channel::Interactive });
        let connection = link.and_then(Link::get_sending_index).map(|index| &self.connections[index]);
        Some(connection.map_or(latest_address, |connection| connection.announced_address.clone()))
    }

    pub fn is_unreachable(&self) -> bool {
        self.connector.is_unreachable()
    }

    pub fn get_node_state(&self) -> &NodeState {
        &self.connector.state
    }

    fn encode_report(&self) -> Vec<u8> {
        let (frame, mut output) = (Frame::Report(Box::new(self.connector.state.build_report())), Vec::new());
        encode_frame(&frame, &mut output).expect("a report is small");
        output
    }

    /// Must precede every message, because one may depend on a cluster version that another thread has just activated.
    fn send_changed_report(&mut self) {
        let number = self.connector.state.get_report_number();
        if mem::replace(&mut self.sent_report_number, number) != number {
            let frame = self.encode_report();
            for index in Vec::from_iter(self.connections.iter().map(|(index, _)| index)) {
                self.connections[index].stream.get_output_buffer().extend_from_slice(&frame);
                self.mark_pending(index);
            }
        }
    }

    pub fn register_peer(&mut self, node: &NodeDescriptor) {
        let address = self.connector.address_overrides.get(&node.name).unwrap_or(&node.peer_address);
        if !address.is_empty() {
            let entries = self.socket_addresses.entry(node.get_id()).or_default();
            entries.retain(|entry| entry.region != node.region && entry.address != *address);
            entries.insert(0, RegisteredAddress { region: node.region.clone(), address: address.clone() });
        }
    }

    pub fn set_preferred_peer(&mut self, node: Option<&NodeDescriptor>) {
        // An overridden address leads to whichever process the configuration means.
        let node = node.filter(|node| !self.connector.address_overrides.contains_key(&node.name));
        self.preferred_peer = node.map(|node| (node.get_id(), node.peer_address.clone()));
        let Some((node, address)) = self.preferred_peer.clone() else { return };
        let is_displaced = |other: &Connection| other.link.address.node == node && other.announced_address != address;
        while let Some((index, _)) = self.connections.iter().find(|(_, other)| is_displaced(other)) {
            self.remove_connection(index, "another process is replacing the peer");
        }
    }

    fn find_preferred_address(&self, node: NodeId) -> Option<&String> {
        self.preferred_peer.as_ref().filter(|(preferred_node, _)| *preferred_node == node).map(|(_, address)| address)
    }

    pub fn send_message(&mut self, to: Address, message: &Message) {
        self.send_changed_report();
        if message.is_urgent() {
            self.write_spacings.entry(to.node).and_modify(WriteSpacing::release_output);
        }
        let key = LinkKey { address: to, channel: message.get_channel() };
        match self.queue_message(key, message) {
            Some(Ok(())) => return self.metrics.unreported_message_count += 1,
            Some(Err(error)) => tracing::error!(%error, "cannot send a message"),
            None => {}
        }
        self.metrics.dropped_messages.increment(1);
    }

    /// Adds `message` to the link's queues and schedules their transmission. Returns `None` if it is dropped.
    fn queue_message(&mut self, key: LinkKey, message: &Message) -> Option<anyhow::Result<()>> {
        if self.deliveries.is_isolated_from(key.address.node) {
            return None;
        }
        if let Some(index) = self.links.get(&key).and_then(Link::get_sending_index) {
            self.mark_pending(index);
            let Connection { stream, message_bytes, large_messages, .. } = &mut self.connections[index];
            let initial_length = stream.get_unsent_length();
            return (initial_length <= MAX_QUEUED_BYTES).then(|| {
                large_messages.add_message(message, stream.get_output_buffer())?;
                *message_bytes += stream.get_unsent_length() - initial_length;
                Ok(())
            });
        }
        let entries = self.socket_addresses.get(&key.address.node)?;
        let preferred_address = self.find_preferred_address(key.address.node).cloned();
        let link = self.links.entry(key).or_default();
        if !mem::replace(&mut link.is_connecting, true) {
            let addresses =
                preferred_address.into_iter().chain(entries.iter().map(|entry| entry.address.clone())).collect();
            self.connector.start_connection(self.local_address.worker, key, addresses, link.failure_count);
        }
        (link.queued_frames.len() <= MAX_QUEUED_BYTES)
            .then(|| link.queued_large_messages.add_message(message, &mut link.queued_frames))
    }

    /// Returns whether `remote` is a front whose connection would replace that of a store with the same name.
    pub fn has_name_conflict(&self, remote: &Hello) -> bool {
        remote.peer_address.is_empty()
            && self.connections.iter().any(|(_, other)| !other.is_front && other.remote.name == remote.node.name)
    }

    /// Returns the index of the new connection. Rejects it if another process of the node has connected with a
    /// handshake that began later, and so may be the successor. If it is not, the next attempt replaces it.
    pub fn add_connection(
        &mut self,
        mut stream: Stream,
        remote: Hello,
        is_outbound: bool,
        handshake_start_time: Instant,
    ) -> Option<usize> {
        let key = LinkKey { address: remote.get_source(), channel: remote.channel };
        if self.find_preferred_address(key.address.node).is_some_and(|address| *address != remote.peer_address) {
            if is_outbound {
                self.handle_connect_failure(key);
            }
            return None;
        }
        if self.connections.iter().any(|(_, other)| {
            other.link.address.node == key.address.node
                && other.remote.start_id != remote.node.start_id
                && other.handshake_start_time > handshake_start_time
        }) {
            tracing::info!(peer = remote.node.name, "refused a handshake that began before that of another process");
            if is_outbound {
                self.handle_connect_failure(key);
            }
            return None;
        }
        let slot = usize::from(is_outbound != (self.local_address < key.address));
        self.close_outdated_connections(key.address.node, remote.node.start_id);
        if let Some(old_index) = self.links.get(&key).and_then(|link| link.connection_indexes[slot]) {
            self.remove_connection(old_index, "a new connection replaces it");
        }
        let report_frame = self.encode_report();
        let link = self.links.entry(key).or_default();
        link.is_connecting &= !is_outbound;
        link.failure_count = 0;
        *stream.get_output_buffer() = [report_frame, mem::take(&mut link.queued_frames)].concat();
        let is_latency_critical =
            key.channel == Channel::Interactive && remote.node.region == self.connector.authenticator.identity.region;
        let address = self.connector.address_overrides.get(&remote.node.name).unwrap_or(&remote.peer_address);
        let index = self.connections.insert(Connection {
            link: key,
            remote: remote.node,
            report: None,
            handshake_start_time,
            confirmed_address: address.clone(),
            announced_address: remote.peer_address.clone(),
            unacknowledged_write_time: None,
            is_outbound,
            is_front: remote.peer_address.is_empty(),
            is_spaced: is_latency_critical,
            received_timestamp: None,
            stream,
            message_bytes: 0,
            relay_count: 0,
            partial_frame: Vec::new(),
            large_messages: mem::take(&mut link.queued_large_messages),
            window_bytes: if is_latency_critical { SMALL_WINDOW_BYTES } else { LARGE_WINDOW_BYTES },
            reassembly: Reassembly::default(),
            is_pending: false,
            is_blocked: false,
        });
        link.connection_indexes[slot] = Some(index);
        self.metrics.connections.increment(1);
        self.mark_pending(index);
        Some(index)
    }

    /// Closes the connections to every process of `node` except the one with `start_id`.
    fn close_outdated_connections(&mut self, node: NodeId, start_id: u64) {
        let is_outdated = |old: &Connection| old.link.address.node == node && old.remote.start_id != start_id;
        while let Some((old_index, _)) = self.connections.iter().find(|(_, old)| is_outdated(old)) {
            self.remove_connection(old_index, "the peer has restarted, or two nodes have its name");
        }
    }

    /// Probes the registered address of each node that is connected at another one, or is unresponsive.
    fn start_address_probes(&mut self, now: Instant) {
        for (_, connection @ Connection { link, remote, .. }) in &self.connections {
            let Some(entries) = self.socket_addresses.get(&link.address.node) else { continue };
            let entry = entries.iter().find(|entry| entry.region == remote.region).unwrap_or(&entries[0]);
            if connection.needs_address_probe(now, &entry.address)
                && self.find_preferred_address(link.address.node).is_none()
                && let Entry::Vacant(probe) = self.probed_nodes.entry((link.address.node, entry.address.clone()))
            {
                probe.insert(remote.start_id);
                self.connector.start_address_probe(self.local_address.worker, *link, entry.address.clone());
            }
        }
    }

    pub fn handle_address_probe(&mut self, node: NodeId, address: &str, start_id: Option<u64>) {
        let probed_start_id = self.probed_nodes.remove(&(node, address.to_owned()));
        let Some(start_id) = start_id.filter(|_| self.find_preferred_address(node).is_none()) else { return };
        // A process that has connected since the probe began may be newer than the one that responded.
        if self
            .connections
            .iter()
            .any(|(_, other)| other.link.address.node == node && Some(other.remote.start_id) != probed_start_id)
        {
            return;
        }
        self.close_outdated_connections(node, start_id);
        for (_, connection) in self.connections.iter_mut().filter(|(_, other)| other.link.address.node == node) {
            address.clone_into(&mut connection.confirmed_address);
            connection.unacknowledged_write_time = None;
        }
    }

    pub fn handle_connect_failure(&mut self, key: LinkKey) {
        let link = self.links.entry(key).or_default();
        link.is_connecting = false;
        if link.get_sending_index().is_none() {
            link.failure_count = link.failure_count.saturating_add(1);
            (link.queued_frames, link.queued_large_messages) = Default::default();
            self.deliveries.push_event(key.address.node, Event::PeerDisconnected(key.address.node));
        }
    }

    /// Handles an epoll event, and adds the received messages to `deliveries`. `shared_input` must be empty.
    pub fn handle_readiness(&mut self, index: usize, flags: EventFlags, shared_input: &mut Vec<u8>) {
        let Some(connection) = self.connections.get_mut(index) else { return };
        if flags.contains(EventFlags::OUT) {
            connection.is_blocked = false;
            self.mark_pending(index);
        }
        if flags != EventFlags::OUT
            && let Err(error) = self.read_messages(index, shared_input)
        {
            self.remove_connection(index, &format!("{error:#}"));
        }
    }

    fn read_messages(&mut self, index: usize, shared_input: &mut Vec<u8>) -> anyhow::Result<()> {
        self.connections[index].unacknowledged_write_time = None;
        let Connection {
            link,
            remote,
            stream,
            partial_frame,
            large_messages,
            window_bytes,
            reassembly,
            report,
            received_timestamp,
            ..
        } = &mut self.connections[index];
        // The rest of a long frame is received in place, so that it is not copied for every read.
        let is_in_place = partial_frame.len() > MAX_MOVED_FRAME_BYTES;
        let input = if is_in_place {
            &mut *partial_frame
        } else {
            shared_input.append(partial_frame);
            shared_input
        };
        input.reserve(MIN_READ_BYTES);
        stream.read_input(input)?;
        self.metrics.reads.increment(1);
        let (mut remainder, mut segment_bytes) = (&input[..], 0);
        while let Some(frame) = decode_frame(&mut remainder)? {
            let message = match frame {
                Frame::Message(message) => Some(message),
                Frame::Start { id, envelope, payload_lengths } => {
                    reassembly.start_message(id, envelope, payload_lengths)?
                }
                Frame::Segment { id, data } => {
                    segment_bytes += data.len();
                    reassembly.add_segment(id, data)?
                }
                Frame::Report(new_report) => {
                    *report = Some(self.connector.state.accept_report(*new_report)?);
                    None
                }
                Frame::Relay { worker, frames } => {
                    let inbox = (self.connector.inboxes.get(usize::from(worker)))
                        .with_context(|| format!("a relayed frame names worker {worker}, which does not exist"))?;
                    let relayed =
                        RelayedFrames { from: link.address, start_id: remote.start_id, frames: frames.into() };
                    if !inbox.send_relayed_frames(relayed) {
                        self.metrics.dropped_messages.increment(1);
                    }
                    None
                }
                Frame::Timestamp { send_time_us, echo_time_us } => {
                    let receive_time = self.busy_start_time;
                    *received_timestamp = Some(ReceivedTimestamp { send_time_us, receive_time });
                    if let Some(echo_time_us) = echo_time_us {
                        let round_trip = Duration::from_micros(receive_time.as_micros().saturating_sub(echo_time_us));
                        self.write_spacings.entry(link.address.node).or_default().record_round_trip(round_trip);
                    }
                    None
                }
                Frame::Acknowledgement { byte_count } => {
                    large_messages.handle_acknowledgement(clock::get_time(), byte_count)?;
                    None
                }
            };
            if let Some(message) = message.filter(|message| !large_messages.absorb_request(message)) {
                self.deliveries.push_event(link.address.node, Event::Message { from: link.address, message });
            }
        }
        if !is_in_place || remainder.len() < input.len() {
            *partial_frame = remainder.to_vec();
        }
        if segment_bytes > 0 {
            encode_frame(&Frame::Acknowledgement { byte_count: segment_bytes }, stream.get_output_buffer())?;
        }
        if segment_bytes > 0 || large_messages.can_encode_segments(*window_bytes) {
            self.mark_pending(index);
        }
        Ok(())
    }

    /// A window fits in the socket buffers, so the kernel does not notice that the peer has stopped reading it.
    pub fn close_stalled_connections(&mut self, now: Instant) {
        if now < self.next_stall_check_time {
            return;
        }
        self.next_stall_check_time = now + STALL_CHECK_INTERVAL;
        self.start_address_probes(now);
        let is_stalled =
            |connection: &Connection| connection.large_messages.get_stall_duration(now) > PEER_STALL_TIMEOUT;
        while let Some((index, _)) = self.connections.iter().find(|(_, connection)| is_stalled(connection)) {
            self.remove_connection(index, "the peer does not acknowledge segments");
        }
    }

    /// Returns the time by which the event loop must run another iteration.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deliveries.get_deadline().into_iter().chain(self.write_deadline).min()
    }

    /// Writes once to each connection that has become writable, or has new output that is due.
    pub fn write_connections(&mut self, poller: &OwnedFd, is_shutting_down: bool) {
        self.send_changed_report();
        self.pending_indexes.append(&mut self.held_indexes);
        self.write_deadline = None;
        let now = clock::get_time();
        if !is_shutting_down {
            self.hold_output(now);
            self.combine_output();
        }
        let mut indexes = mem::take(&mut self.pending_indexes);
        for index in indexes.drain(..) {
            self.record_write(index, now);
            self.write_connection(index, poller);
        }
        self.pending_indexes = indexes;
        self.metrics.sent_messages.increment(mem::take(&mut self.metrics.unreported_message_count));
    }

    /// Writes once to the connection at `index`, if it has new output or has become writable.
    fn write_connection(&mut self, index: usize, poller: &OwnedFd) {
        let Some(Connection {
            stream,
            message_bytes,
            relay_count,
            is_pending: is_pending @ true,
            is_blocked,
            large_messages,
            window_bytes,
            unacknowledged_write_time,
            ..
        }) = self.connections.get_mut(index)
        else {
            return;
        };
        if large_messages.can_encode_segments(*window_bytes)
            && let Err(error) =
                large_messages.encode_segments(clock::get_time(), *window_bytes, stream.get_output_buffer())
        {
            return self.remove_connection(index, &error.to_string());
        }
        let has_more_output = large_messages.can_encode_segments(*window_bytes);
        let unsent_length = stream.get_unsent_length();
        if unsent_length > 0 {
            unacknowledged_write_time.get_or_insert_with(clock::get_time);
        }
        let result = stream.write_output(RETAINED_OUTPUT_BYTES);
        (*is_pending, *is_blocked, *message_bytes, *relay_count) = (false, stream.has_unsent_output(), 0, 0);
        self.metrics.writes.increment(1);
        self.metrics.sent_bytes.increment((unsent_length - stream.get_unsent_length()) as u64);
        if let Err(error) =
            result.and_then(|()| stream.update_interest(poller, Token::Peer(index), true, has_more_output))
        {
            self.remove_connection(index, &error.to_string());
        }
    }

    fn mark_pending(&mut self, index: usize) {
        let connection = &mut self.connections[index];
        if !connection.is_blocked && !mem::replace(&mut connection.is_pending, true) {
            self.pending_indexes.push(index);
        }
    }

    fn remove_connection(&mut self, index: usize, reason: &str) {
        let Connection { link: key, remote, .. } = self.connections.remove(index);
        tracing::info!(peer = remote.name, peer_worker = key.address.worker, reason, "closed a peer connection");
        self.metrics.connections.decrement(1);
        self.write_spacings.remove(&key.address.node);
        let link = self.links.get_mut(&key).expect("every connection belongs to a link");
        link.connection_indexes = link.connection_indexes.map(|slot| slot.filter(|other_index| *other_index != index));
        if link.get_sending_index().is_none() {
            let node = key.address.node;
            self.deliveries.push_event(node, Event::PeerDisconnected(node));
            if !link.is_connecting {
                self.links.remove(&key);
            }
        }
    }
}
