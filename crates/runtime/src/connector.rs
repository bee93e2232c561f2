//! Opens and accepts connections between nodes on the control thread, and transfers them to workers once they are
//! authenticated. Name resolution and handshakes therefore never delay an event loop.
//!
//! A node that accepts no connections still exchanges messages with the nodes to which it connects, but no front can reach
//! it. So a node that accepts a new process connects back to its address once, and that process waits for such a connection.

use crate::address_watch::ChangedAddresses;
use crate::clock;
use crate::handshake::{Authenticator, Hello, Transport};
use crate::inbox::{Command, Inbox};
use crate::listener::{accept_connections, configure_socket};
use crate::node_state::NodeState;
use crate::peers::LinkKey;
use crate::stream::Stream;
use crate::tls::parse_server_name;
use anyhow::Context;
use hearthdb_base::NodeId;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream, lookup_host};
use tokio::time::{Instant, sleep, timeout};

/// A new attempt replaces the kernel's exponential SYN backoff, so a healed partition is noticed within this time.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds a whole attempt: name resolution, connection and handshakes.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection is replaced before its retransmission backoff grows beyond this time.
pub const PEER_STALL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY_STEP: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);
/// Failures are logged at powers of two from this count on. A few are normal while a cluster starts.
const MIN_LOGGED_FAILURE_COUNT: u32 = 8;
const MAX_CONCURRENT_HANDSHAKES: usize = 4096;
const PROBE_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_PROBE_COUNT: u32 = 600;
/// The listener retries a failed `accept` more often than this.
const ACCEPT_FAILURE_LIFETIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Reachability {
    has_opened_connection: AtomicBool,
    has_accepted_connection: AtomicBool,
    /// When `accept` last failed, as it does without a free file descriptor.
    accept_failure_time: Mutex<Option<Instant>>,
    /// The latest process of each node to which this one has started to connect back.
    probed_start_ids: Mutex<BTreeMap<NodeId, u64>>,
}

impl Reachability {
    fn lock_failure_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.accept_failure_time.lock().expect("no code panics while it holds the time")
    }

    fn lock_start_ids(&self) -> MutexGuard<'_, BTreeMap<NodeId, u64>> {
        self.probed_start_ids.lock().expect("no code panics while it holds the ids")
    }
}

pub struct Connector {
    pub reachability: Reachability,
    pub authenticator: Authenticator,
    pub state: Arc<NodeState>,
    pub address_overrides: BTreeMap<String, String>,
    /// The configured addresses, for nodes that have announced none.
    pub fallback_addresses: BTreeMap<NodeId, String>,
    pub changed_addresses: ChangedAddresses,
    pub announced_addresses: Mutex<BTreeMap<NodeId, String>>,
    pub inboxes: Arc<[Arc<Inbox>]>,
    pub control_runtime: tokio::runtime::Handle,
}

impl Connector {
    /// Starts one attempt, which tries the non-empty `addresses` in order, after a delay that grows with `failure_count`.
    /// The worker receives either `AddPeer` or `ReportConnectFailure`.
    pub fn start_connection(
        self: &Arc<Self>,
        source_worker: u8,
        link: LinkKey,
        addresses: Vec<String>,
        failure_count: u32,
    ) {
        let connector = self.clone();
        self.control_runtime.spawn(async move {
            if failure_count > 0 {
                sleep((RETRY_DELAY_STEP * failure_count).min(MAX_RETRY_DELAY)).await;
            }
            let (address, handshake_start_time) = (&addresses[0], clock::get_time());
            let mut result = connector.try_address(Some(source_worker), link, address).await;
            let node = link.address.node;
            let fallback =
                connector.get_announced_address(node).or_else(|| connector.fallback_addresses.get(&node).cloned());
            let changed_address = connector.changed_addresses.get_address(node);
            let changed_address = changed_address.iter().filter(|changed| Some(*changed) != fallback.as_ref());
            let further_addresses = fallback.iter().chain(changed_address).filter(|other| !addresses.contains(other));
            for other_address in addresses[1..].iter().chain(further_addresses) {
                if result.is_err() {
                    result = connector.try_address(Some(source_worker), link, other_address).await.or(result);
                }
            }
            let command = match result {
                Ok((remote, stream)) => {
                    connector.reachability.has_opened_connection.store(true, Ordering::Relaxed);
                    connector.record_announced_address(&remote);
                    Command::AddPeer { stream, remote: Box::new(remote), is_outbound: true, handshake_start_time }
                }
                Err(error) => {
                    connector.changed_addresses.record_connection_failure();
                    metrics::counter!("hearthdb_peer_connect_failures_total").increment(1);
                    if failure_count >= MIN_LOGGED_FAILURE_COUNT && failure_count.is_power_of_two() {
                        tracing::warn!(
                            address,
                            failure_count,
                            error = format!("{error:#}"),
                            "cannot connect to a peer"
                        );
                    }
                    Command::ReportConnectFailure(link)
                }
            };
            connector.inboxes[usize::from(source_worker)].send_command(command);
        });
    }

    /// Checks which process of the link's node listens at `address`. The worker receives `ReportAddressProbe`.
    pub fn start_address_probe(self: &Arc<Self>, source_worker: u8, link: LinkKey, address: String) {
        let connector = self.clone();
        self.control_runtime.spawn(async move {
            let start_id =
                connector.try_address(None, link, &address).await.ok().map(|(remote, _)| remote.node.start_id);
            if start_id.is_none() {
                sleep(PROBE_RETRY_DELAY).await;
            }
            let command = Command::ReportAddressProbe { node: link.address.node, address, start_id };
            connector.inboxes[usize::from(source_worker)].send_command(command);
        });
    }

    pub fn get_announced_address(&self, node: NodeId) -> Option<String> {
        self.lock_announced_addresses().get(&node).cloned()
    }

    fn record_announced_address(&self, remote: &Hello) {
        if !remote.peer_address.is_empty() && !self.address_overrides.contains_key(&remote.node.name) {
            self.lock_announced_addresses().insert(remote.get_source().node, remote.peer_address.clone());
        }
    }

    fn lock_announced_addresses(&self) -> MutexGuard<'_, BTreeMap<NodeId, String>> {
        self.announced_addresses.lock().expect("no code panics while it holds the addresses")
    }

    pub fn is_unreachable(&self) -> bool {
        let Reachability { has_opened_connection, has_accepted_connection, .. } = &self.reachability;
        (has_opened_connection.load(Ordering::Relaxed) && !has_accepted_connection.load(Ordering::Relaxed))
            || self.reachability.lock_failure_time().is_some_and(|time| time.elapsed() < ACCEPT_FAILURE_LIFETIME)
    }

    /// Connects back to the process that sent `remote`, unless it is a front or has been probed before.
    fn start_probe(self: &Arc<Self>, remote: &Hello) {
        let (link, start_id) =
            (LinkKey { address: remote.get_source(), channel: remote.channel }, remote.node.start_id);
        let node = link.address.node;
        if remote.peer_address.is_empty() || self.reachability.lock_start_ids().insert(node, start_id) == Some(start_id)
        {
            return;
        }
        let address = self.address_overrides.get(&remote.node.name).unwrap_or(&remote.peer_address).clone();
        let connector = self.clone();
        self.control_runtime.spawn(async move {
            for attempt_count in 1..=MAX_PROBE_COUNT {
                let Err(error) = connector.try_address(None, link, &address).await else { return };
                if attempt_count == MIN_LOGGED_FAILURE_COUNT {
                    tracing::warn!(address, error = format!("{error:#}"), "cannot connect back to a peer");
                }
                sleep(PROBE_RETRY_DELAY).await;
                if connector.reachability.lock_start_ids().get(&node) != Some(&start_id) {
                    return;
                }
            }
        });
    }

    /// Without a `worker`, the connection is a probe.
    pub async fn try_address(
        &self,
        worker: Option<u8>,
        link: LinkKey,
        address: &str,
    ) -> anyhow::Result<(Hello, Stream)> {
        timeout(ATTEMPT_TIMEOUT, self.open_connection(worker, link, address))
            .await
            .context("the handshake timed out")?
            .inspect_err(|error| self.state.record_peer_error(error))
    }

    async fn open_connection(
        &self,
        worker: Option<u8>,
        link: LinkKey,
        address: &str,
    ) -> anyhow::Result<(Hello, Stream)> {
        let socket_addresses: Vec<_> = lookup_host(address).await?.collect();
        let connection = timeout(CONNECT_TIMEOUT, TcpStream::connect(&socket_addresses[..]));
        let mut socket = connection.await.context("the connection timed out")??;
        configure_socket(&socket, PEER_STALL_TIMEOUT)?;
        let Some(tls) = &self.state.tls else {
            let remote = self.authenticate_acceptor(&mut socket, worker, link).await?;
            return Ok((remote, Stream::from_tcp(socket)?));
        };
        let mut stream = tls.get_peer_connector().connect(parse_server_name(address)?, socket).await?;
        let remote = self.authenticate_acceptor(&mut stream, worker, link).await?;
        Ok((remote, Stream::from_tls(stream.into())?))
    }

    async fn authenticate_acceptor(
        &self,
        transport: &mut impl Transport,
        worker: Option<u8>,
        link: LinkKey,
    ) -> anyhow::Result<Hello> {
        match worker {
            Some(worker) => self.authenticator.initiate_handshake(transport, worker, link.address, link.channel).await,
            None => self.authenticator.initiate_probe(transport, link.address).await,
        }
    }

    pub async fn accept_peers(self: Arc<Self>, listener: TcpListener) {
        let record_failure = || *self.reachability.lock_failure_time() = Some(Instant::now());
        accept_connections(listener, "peer", MAX_CONCURRENT_HANDSHAKES, record_failure, |socket, permit| {
            let (connector, handshake_start_time) = (self.clone(), clock::get_time());
            async move {
                let (remote, stream) = connector.accept_connection(socket).await?;
                drop(permit);
                connector.reachability.has_accepted_connection.store(true, Ordering::Relaxed);
                if remote.is_probe {
                    return Ok(());
                }
                connector.start_probe(&remote);
                connector.record_announced_address(&remote);
                let inbox = &connector.inboxes[usize::from(remote.get_destination().worker)];
                inbox.send_command(Command::AddPeer {
                    stream,
                    remote: Box::new(remote),
                    is_outbound: false,
                    handshake_start_time,
                });
                Ok(())
            }
        })
        .await;
    }

    async fn accept_connection(&self, mut socket: TcpStream) -> anyhow::Result<(Hello, Stream)> {
        configure_socket(&socket, PEER_STALL_TIMEOUT)?;
        let Some(tls) = &self.state.tls else {
            return Ok((self.authenticator.accept_handshake(&mut socket).await?, Stream::from_tcp(socket)?));
        };
        let mut stream = tls.get_peer_acceptor().accept(socket).await?;
        Ok((self.authenticator.accept_handshake(&mut stream).await?, Stream::from_tls(stream.into())?))
    }
}
