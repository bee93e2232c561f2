//! One TCP or TLS connection with at most one request in flight.
//!
//! A connection must be dropped after `exchange_message` fails or is cancelled.

use crate::{Error, Result, reply::check_reply, wire};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use socket2::{SockRef, TcpKeepalive};
use std::{io, path::Path, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::ring};

const MIN_READ_BYTES: usize = 16 << 10;
/// A pool of connections that have each carried a message of 16 MB would otherwise hold gigabytes.
const MAX_IDLE_BUFFER_BYTES: usize = 1 << 20;
/// Detects a connection whose other end is gone, although its host has returned.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(10)).with_interval(Duration::from_secs(5));

trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for T {}

pub(crate) fn build_tls_connector(
    ca_file: Option<&Path>,
) -> std::result::Result<TlsConnector, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    if let Some(ca_file) = ca_file {
        for certificate in CertificateDer::pem_file_iter(ca_file)? {
            roots.add(certificate?)?;
        }
    } else if roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs).0 == 0 {
        return Err("the system has no certificate authorities".into());
    }
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
    let builder = ClientConfig::builder_with_provider(Arc::new(ring::default_provider()));
    let config = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    Ok(Arc::new(config).into())
}

async fn open_stream(host: &str, tls_connector: Option<&TlsConnector>) -> io::Result<Box<dyn Stream>> {
    let stream = TcpStream::connect(host).await?;
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    let Some(tls_connector) = tls_connector else { return Ok(Box::new(stream)) };
    let name = host.rsplit_once(':').map_or(host, |(name, _port)| name).trim_matches(['[', ']']);
    let server_name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
    Ok(Box::new(tls_connector.connect(server_name, stream).await?))
}

struct Endpoint {
    host: String,
    tls_connector: Option<TlsConnector>,
    /// While a reply is outstanding, the host is checked at this interval, and has this long to respond to each check.
    liveness_timeout: Duration,
}

impl Endpoint {
    /// Returns once the host leaves a `hello` on a new connection without a response. A command itself may take any
    /// time. A rejected connection does not count: a front that is stopping or full still finishes its requests.
    async fn wait_until_unresponsive(&self) -> Error {
        let send_hello = async || {
            let mut connection =
                Connection::open(&self.host, self.tls_connector.as_ref(), self.liveness_timeout).await?;
            connection.send_and_receive(&[&rawdoc! {"hello": 1, "$db": "admin"}]).await
        };
        loop {
            tokio::time::sleep(self.liveness_timeout).await;
            if tokio::time::timeout(self.liveness_timeout, Box::pin(send_hello())).await.is_err() {
                let message = format!("the host has not answered for {:?}", self.liveness_timeout);
                return Error::Network {
                    host: self.host.clone(),
                    cause: io::Error::new(io::ErrorKind::TimedOut, message),
                };
            }
        }
    }
}

pub(crate) struct Connection {
    endpoint: Arc<Endpoint>,
    stream: Box<dyn Stream>,
    buffer: Vec<u8>,
    request_id: i32,
}

impl Connection {
    pub async fn open(host: &str, tls_connector: Option<&TlsConnector>, liveness_timeout: Duration) -> Result<Self> {
        let stream =
            open_stream(host, tls_connector).await.map_err(|cause| Error::Network { host: host.into(), cause })?;
        let endpoint =
            Arc::new(Endpoint { host: host.into(), tls_connector: tls_connector.cloned(), liveness_timeout });
        Ok(Self { endpoint, stream, buffer: Vec::new(), request_id: 0 })
    }

    /// Sends the command that consists of `parts`, and returns the reply without interpreting it.
    pub async fn exchange_message(&mut self, parts: &[&RawDocument]) -> Result<RawDocumentBuf> {
        let endpoint = self.endpoint.clone();
        tokio::select! {
            biased;
            result = self.send_and_receive(parts) => result,
            error = endpoint.wait_until_unresponsive() => Err(error),
        }
    }

    async fn send_and_receive(&mut self, parts: &[&RawDocument]) -> Result<RawDocumentBuf> {
        let wrap_error = |cause| Error::Network { host: self.endpoint.host.clone(), cause };
        self.request_id = self.request_id.wrapping_add(1);
        self.buffer.clear();
        wire::encode_request(&mut self.buffer, self.request_id, parts);
        self.stream.write_all(&self.buffer).await.map_err(wrap_error)?;
        self.stream.flush().await.map_err(wrap_error)?;
        self.buffer.clear();
        loop {
            self.buffer.reserve(MIN_READ_BYTES);
            if self.stream.read_buf(&mut self.buffer).await.map_err(wrap_error)? == 0 {
                return Err(wrap_error(io::ErrorKind::UnexpectedEof.into()));
            }
            let Some(reply) = wire::decode_reply(&self.buffer)? else { continue };
            if reply.response_to != self.request_id {
                let (actual, expected) = (reply.response_to, self.request_id);
                return Err(Error::Protocol(format!("unexpected reply: response_to={actual} request_id={expected}")));
            }
            let body = reply.body.to_owned();
            self.buffer.clear();
            self.buffer.shrink_to(MAX_IDLE_BUFFER_BYTES);
            return Ok(body);
        }
    }

    pub async fn run_handshake_command(&mut self, command: &RawDocument) -> Result<RawDocumentBuf> {
        let reply = self.exchange_message(&[command, &rawdoc! {"$db": "admin"}]).await?;
        check_reply(&reply)?;
        Ok(reply)
    }
}
