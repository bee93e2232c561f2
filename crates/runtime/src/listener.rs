//! Listening sockets, socket options, and the accept loop for clients. Runs on the control thread.

use crate::clients::ClientPermit;
use crate::inbox::{Command, Inbox};
use crate::stream::Stream;
use crate::tls::TlsContext;
use anyhow::Context;
use rustix::net::sockopt;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::LazyConfigAcceptor;

const LISTEN_BACKLOG: u32 = 16_384;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds a handshake or an HTTP exchange.
const HANDLER_TIMEOUT: Duration = Duration::from_secs(10);
/// While over 15/16 of the clients' permits are in use, a TLS handshake has this long for its `ClientHello`, and to complete.
/// The front applies the same limits to a first request and a login, but it does not see a connection before its
/// handshake.
const HANDSHAKE_START_TIMEOUT: Duration = Duration::from_millis(250);
const HANDSHAKE_END_TIMEOUT: Duration = Duration::from_secs(5);
/// A client that acknowledges nothing, or leaves its receive window closed, is disconnected after this time.
const CLIENT_STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// Bounds the kernel memory of a client that does not read, which would otherwise be 4 MiB.
const MAX_UNSENT_KERNEL_BYTES: u32 = 256 << 10;

pub fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket
        .bind(address)
        .and_then(|()| socket.listen(LISTEN_BACKLOG))
        .with_context(|| format!("cannot listen on {address}"))
}

/// Disables Nagle's algorithm, and makes the kernel close the connection once output has made no progress for
/// `stall_timeout` or an idle remote end has stopped responding.
pub fn configure_socket(socket: &TcpStream, stall_timeout: Duration) -> io::Result<()> {
    socket.set_nodelay(true)?;
    sockopt::set_tcp_user_timeout(socket, stall_timeout.as_millis() as u32)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, Duration::from_secs(60))?;
    Ok(sockopt::set_tcp_keepintvl(socket, Duration::from_secs(10))?)
}

/// Runs `handle_connection` as a task for each accepted connection. A connection that finds all `max_connection_count`
/// permits in use is closed immediately.
pub async fn accept_connections<F: Future<Output = anyhow::Result<()>> + Send + 'static>(
    listener: TcpListener,
    listener_name: &'static str,
    max_connection_count: usize,
    report_accept_failure: impl Fn(),
    handle_connection: impl Fn(TcpStream, OwnedSemaphorePermit) -> F,
) {
    let permits = Arc::new(Semaphore::new(max_connection_count));
    let rejection_counter = metrics::counter!("hearthdb_connections_refused_total", "listener" => listener_name);
    let failure_counter = metrics::counter!("hearthdb_handshake_failures_total", "listener" => listener_name);
    loop {
        let (socket, remote_address) = match listener.accept().await {
            Ok(connection) => connection,
            Err(error) => {
                tracing::warn!(listener = listener_name, %error, "cannot accept a connection");
                report_accept_failure();
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let Ok(permit) = permits.clone().try_acquire_owned() else {
            rejection_counter.increment(1);
            continue;
        };
        let handler = tokio::time::timeout(HANDLER_TIMEOUT, handle_connection(socket, permit));
        let failure_counter = failure_counter.clone();
        tokio::spawn(async move {
            if let Err(error) = handler.await.context("timed out").flatten() {
                failure_counter.increment(1);
                // Not a warning, because unauthenticated hosts could fill the log.
                tracing::debug!(listener = listener_name, %remote_address, error = format!("{error:#}"), "handshake failed");
            }
        });
    }
}

/// Awaits `step`, but fails once that has taken `timeout` and fewer than `reserve_count` of `permits` are available.
async fn await_unless_evicted<T>(
    step: impl Future<Output = io::Result<T>>,
    mut timeout: Duration,
    permits: &Semaphore,
    reserve_count: usize,
) -> anyhow::Result<T> {
    let mut step = std::pin::pin!(step);
    loop {
        if let Ok(result) = tokio::time::timeout(timeout, &mut step).await {
            return Ok(result?);
        }
        anyhow::ensure!(permits.available_permits() >= reserve_count, "evicted, because connections are scarce");
        timeout = HANDSHAKE_START_TIMEOUT;
    }
}

/// Transfers each client to the worker that has the fewest connections.
pub async fn accept_clients(
    listener: TcpListener,
    max_connection_count: usize,
    tls: Option<TlsContext>,
    inboxes: Arc<[Arc<Inbox>]>,
) {
    let workers: Vec<_> = inboxes.iter().map(|inbox| (inbox.clone(), Arc::new(()))).collect();
    accept_connections(
        listener,
        "client",
        max_connection_count,
        || (),
        |socket, node_permit| {
            let least_loaded = workers.iter().min_by_key(|(_, reference)| Arc::strong_count(reference));
            let (inbox, worker_reference) = least_loaded.expect("a node has at least one worker").clone();
            let (permits, reserve_count) = (node_permit.semaphore().clone(), max_connection_count / 16);
            let permit = ClientPermit { _node_permit: node_permit, _worker_reference: worker_reference };
            let tls_acceptor = tls.as_ref().map(TlsContext::get_client_acceptor);
            async move {
                configure_socket(&socket, CLIENT_STALL_TIMEOUT)?;
                socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)?;
                let stream = match tls_acceptor {
                    Some(acceptor) => {
                        let client_hello = LazyConfigAcceptor::new(Default::default(), socket);
                        let handshake =
                            await_unless_evicted(client_hello, HANDSHAKE_START_TIMEOUT, &permits, reserve_count)
                                .await?
                                .into_stream(acceptor.config().clone());
                        Stream::from_tls(
                            await_unless_evicted(handshake, HANDSHAKE_END_TIMEOUT, &permits, reserve_count)
                                .await?
                                .into(),
                        )?
                    }
                    None => Stream::from_tcp(socket)?,
                };
                inbox.send_command(Command::AddClient { stream, permit });
                Ok(())
            }
        },
    )
    .await;
}
