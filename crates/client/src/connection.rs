//! One TCP or TLS connection with at most one request in flight.
//!
//! A connection must be dropped after `exchange_message` fails or is cancelled.

use crate::{Error, Result, reply::check_reply, wire};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use std::{io, path::Path, sync::Arc};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto::ring};

const MIN_READ_BYTES: usize = 16 << 10;
/// A pool of connections that have each carried a message of 16 MB would otherwise hold gigabytes.
const MAX_IDLE_BUFFER_BYTES: usize = 1 << 20;

trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for T {}

pub(crate) fn build_tls_connector(ca_file: &Path) -> std::result::Result<TlsConnector, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(ca_file)? {
        roots.add(certificate?)?;
    }
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
    let builder = ClientConfig::builder_with_provider(Arc::new(ring::default_provider()));
    let config = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
    Ok(Arc::new(config).into())
}

async fn open_stream(host: &str, tls_connector: Option<&TlsConnector>) -> io::Result<Box<dyn Stream>> {
    let stream = TcpStream::connect(host).await?;
    stream.set_nodelay(true)?;
    let Some(tls_connector) = tls_connector else { return Ok(Box::new(stream)) };
    let name = host.rsplit_once(':').map_or(host, |(name, _port)| name).trim_matches(['[', ']']);
    let server_name = ServerName::try_from(name.to_owned()).map_err(io::Error::other)?;
    Ok(Box::new(tls_connector.connect(server_name, stream).await?))
}

pub(crate) struct Connection {
    host: String,
    stream: Box<dyn Stream>,
    buffer: Vec<u8>,
    request_id: i32,
}

impl Connection {
    pub async fn open(host: &str, tls_connector: Option<&TlsConnector>) -> Result<Self> {
        let stream =
            open_stream(host, tls_connector).await.map_err(|cause| Error::Network { host: host.into(), cause })?;
        Ok(Self { host: host.into(), stream, buffer: Vec::new(), request_id: 0 })
    }

    /// Sends the command that consists of `parts`, and returns the reply without interpreting it.
    pub async fn exchange_message(&mut self, parts: &[&RawDocument]) -> Result<RawDocumentBuf> {
        let wrap_error = |cause| Error::Network { host: self.host.clone(), cause };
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
