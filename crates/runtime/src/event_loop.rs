//! Drives one worker on its thread.
//!
//! An iteration waits in `epoll_pwait2`, reads once from each ready socket, handles the inbox, calls `Worker::flush`,
//! and writes once to each connection that has output. `pacing` decides what it does in between.

use crate::clock;
use crate::context::LoopContext;
use crate::inbox::Command;
use crate::loop_profile::{LoopProfile, Step};
use crate::pacing::{Pacer, Pause, read_cpu_wait};
use crate::stream::Token;
use anyhow::bail;
use hearthdb_base::Instant;
use hearthdb_protocol::worker::{Event, Worker, WorkerStatus};
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventFlags};
use rustix::io::Errno;
use std::os::fd::OwnedFd;
use std::time::Duration;

/// Bounds the time between the first read of an iteration and its writes.
const MAX_EVENTS_PER_ITERATION: usize = 512;
const INPUT_BUFFER_BYTES: usize = 256 << 10;
/// In an iteration with more events than this, a read from a client takes at most `SHORT_READ_BYTES`, so that many
/// uploads at once do not make the iteration long.
const MAX_EVENTS_FOR_FULL_READS: usize = 4;
const SHORT_READ_BYTES: usize = 16 << 10;
/// `Worker::get_status` may be expensive, so outside a shutdown it is called at most this often.
const STATUS_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds the time for which a failed worker without timers goes unnoticed.
const MAX_WAIT: Duration = Duration::from_secs(1);

pub struct EventLoop {
    worker: Box<dyn Worker>,
    context: LoopContext,
    poller: OwnedFd,
    /// Shared by all connections, so that it stays in the CPU cache.
    input: Vec<u8>,
    short_input: Vec<u8>,
    uses_short_reads: bool,
    pacer: Pacer,
    profile: LoopProfile,
    is_shutting_down: bool,
}

impl EventLoop {
    pub fn new(worker: Box<dyn Worker>, context: LoopContext, pacer: Pacer) -> anyhow::Result<Self> {
        let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        epoll::add(&poller, context.get_inbox(), Token::Inbox.into(), EventFlags::IN | EventFlags::ET)?;
        Ok(Self {
            worker,
            profile: LoopProfile::new(context.address.worker),
            context,
            poller,
            input: Vec::with_capacity(INPUT_BUFFER_BYTES),
            short_input: Vec::with_capacity(SHORT_READ_BYTES),
            uses_short_reads: false,
            pacer,
            is_shutting_down: false,
        })
    }

    /// Returns when the worker has stopped or failed.
    pub fn run_worker(mut self) -> anyhow::Result<()> {
        let mut events = Vec::<epoll::Event>::with_capacity(MAX_EVENTS_PER_ITERATION);
        let mut commands = Vec::new();
        let mut next_status_time = Instant::default();
        loop {
            let start_time = self.profile.start_iteration();
            let previous_duration_us = self.context.iteration_durations[0].as_micros() as u64;
            self.context.peers.busy_start_time =
                Instant::from_micros(start_time.as_micros().saturating_sub(previous_duration_us));
            self.context.get_inbox().take_commands(&mut commands);
            self.uses_short_reads = events.len() > MAX_EVENTS_FOR_FULL_READS;
            for event in &events {
                if let Token::Client(index) = event.data.into() {
                    self.context.clients.prefetch_client(index);
                }
            }
            // Commands follow the socket events, because a new connection may reuse the index that an event names.
            for (position, &epoll::Event { data, flags, .. }) in events.iter().enumerate() {
                if let Some(Token::Client(index)) = events.get(position + 1).map(|event| event.data.into()) {
                    self.context.clients.prefetch_tls_state(index);
                }
                self.handle_readiness(data.into(), flags);
            }
            events.clear();
            for command in commands.drain(..) {
                self.handle_command(command);
            }
            self.context.peers.close_stalled_connections(start_time);
            self.context.peers.deliveries.release_due_events(start_time);
            self.deliver_peer_events();
            while let Some(connection) = self.context.clients.pop_disconnected_client() {
                self.deliver_event(Event::ClientDisconnected(connection));
            }

            self.profile.start_step(Step::Flush);
            let deadline = self.worker.flush(&mut self.context);
            self.profile.start_step(Step::SocketWrite);
            self.context.peers.write_connections(&self.poller, self.is_shutting_down);
            self.context.clients.write_clients(&self.poller);

            if self.is_shutting_down || start_time >= next_status_time {
                next_status_time = start_time + STATUS_INTERVAL;
                match self.worker.get_status() {
                    WorkerStatus::Stopped => return Ok(()),
                    WorkerStatus::Failed { reason } => bail!(reason),
                    WorkerStatus::Superseded { reason } => bail!(SupersededError(reason)),
                    WorkerStatus::Ready | WorkerStatus::NotReady { .. } => {}
                }
            }
            let (end_time, work_duration) = self.profile.finish_iteration();
            self.context.iteration_durations = [work_duration, self.context.iteration_durations[0]];
            let pause = self.pacer.finish_iteration(start_time, end_time, read_cpu_wait);
            self.wait_for_work(&mut events, pause, end_time, deadline)?;
        }
    }

    /// Returns when there are `events`, commands or disconnected clients, or at the worker's `deadline`.
    fn wait_for_work(
        &self,
        events: &mut Vec<epoll::Event>,
        pause: Pause,
        start_time: Instant,
        deadline: Instant,
    ) -> anyhow::Result<()> {
        let deadline = self.context.peers.get_deadline().map_or(deadline, |time| time.min(deadline));
        let deadline = if self.context.clients.has_disconnected_clients() { start_time } else { deadline };
        match pause {
            Pause::Sleep(duration) => std::thread::sleep(duration),
            Pause::Poll(max_duration) => loop {
                self.collect_events(events, Duration::ZERO)?;
                if !events.is_empty() || self.context.get_inbox().has_commands() {
                    return Ok(());
                }
                let now = clock::get_time();
                if now >= deadline {
                    return Ok(());
                } else if now >= start_time + max_duration {
                    break;
                }
                // A log thread that the kernel has woken on this CPU must not wait for the end of the time slice.
                std::thread::yield_now();
            },
        }
        let now = clock::get_time();
        let may_block = deadline > now && self.context.get_inbox().begin_wait();
        self.collect_events(events, if may_block { (deadline - now).min(MAX_WAIT) } else { Duration::ZERO })
    }

    fn collect_events(&self, events: &mut Vec<epoll::Event>, timeout: Duration) -> anyhow::Result<()> {
        match epoll::wait(&self.poller, spare_capacity(events), Some(&timeout.try_into()?)) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => bail!("epoll_pwait2, which requires Linux 5.11 or later, failed: {error}"),
        }
    }

    fn handle_readiness(&mut self, token: Token, flags: EventFlags) {
        match token {
            Token::Inbox => {}
            Token::Client(index) => {
                self.profile.start_step(Step::SocketRead);
                let input = if self.uses_short_reads { &mut self.short_input } else { &mut self.input };
                input.clear();
                if let Some(connection) = self.context.clients.handle_readiness(index, flags, input) {
                    self.pacer.count_event();
                    self.profile.start_step(Step::ClientData);
                    self.worker.handle_event(&mut self.context, Event::ClientData { connection, data: input });
                }
            }
            Token::Peer(index) => {
                self.profile.start_step(Step::SocketRead);
                self.input.clear();
                self.context.peers.handle_readiness(index, flags, &mut self.input);
                self.deliver_peer_events();
            }
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::CompleteJob { job, output } => self.deliver_event(Event::JobCompleted { job, output }),
            Command::DeliverMessage { from, message } => self.deliver_event(Event::Message { from, message: *message }),
            Command::DeliverFrames(relayed) => {
                self.profile.start_step(Step::SocketRead);
                self.context.peers.handle_relayed_frames(relayed);
                self.deliver_peer_events();
            }
            // A new connection is read immediately, because epoll does not report input that TLS has buffered.
            Command::AddClient { stream, permit } => {
                let (index, connection) = self.context.clients.add_client(stream, permit);
                self.deliver_event(Event::ClientConnected(connection));
                self.handle_readiness(Token::Client(index), EventFlags::IN);
            }
            Command::AddPeer { remote, .. } if self.context.peers.has_name_conflict(&remote) => {
                tracing::error!(name = remote.node.name, "refused a front with the name of a store; change its --name");
            }
            Command::AddPeer { stream, remote, is_outbound, handshake_start_time } => {
                if let Some(index) =
                    self.context.peers.add_connection(stream, *remote, is_outbound, handshake_start_time)
                {
                    self.handle_readiness(Token::Peer(index), EventFlags::IN);
                }
            }
            Command::ReportConnectFailure(link) => self.context.peers.handle_connect_failure(link),
            Command::ReportAddressProbe { node, address, start_id } => {
                self.context.peers.handle_address_probe(node, &address, start_id);
            }
            Command::GetStatus(reply) => {
                // The HTTP request may have timed out.
                let _ = reply.send(self.worker.get_status());
            }
            Command::StartShutdown => {
                self.is_shutting_down = true;
                self.deliver_event(Event::ShutdownRequested);
            }
        }
    }

    fn deliver_peer_events(&mut self) {
        while let Some(event) = self.context.peers.deliveries.pop_event() {
            self.deliver_event(event);
        }
    }

    fn deliver_event(&mut self, event: Event<'_>) {
        self.pacer.count_event();
        self.profile.start_step(Step::from_event(&event));
        self.worker.handle_event(&mut self.context, event);
    }
}

/// Another instance of the node has replaced this process.
#[derive(Debug)]
pub struct SupersededError(String);

impl std::fmt::Display for SupersededError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}
