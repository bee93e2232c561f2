//! Mutual authentication of two workers by the cluster secret, which is never sent.
//!
//! ```text
//! initiator -> acceptor: hello
//! acceptor -> initiator: hello
//! initiator -> acceptor: HMAC-SHA-256(secret, "initiator" | both hellos)
//! acceptor -> initiator: HMAC-SHA-256(secret, "acceptor" | both hellos)
//!
//! hello: "HRTH" | 4: u16 LE | length: u16 LE | postcard-encoded `Hello`
//! ```
//! Each hello contains a random challenge, so a proof cannot be replayed, and the labels prevent reflection. The
//! acceptor proves itself last, so an unauthenticated initiator obtains nothing that depends on the secret.
//!
//! The proofs cover the hellos as they were sent, and a reader ignores trailing bytes, so a release can append fields.

use crate::node_state::{IncompatiblePeerError, check_peer_versions};
use crate::secret::Secret;
use anyhow::{Context, ensure};
use hearthdb_base::{Address, NodeId};
use hearthdb_protocol::message::Channel;
use hearthdb_protocol::node_report::NodeVersions;
use hmac::{Hmac, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use std::io::ErrorKind;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const MAGIC: [u8; 4] = *b"HRTH";
/// Permanent. The releases up to abacb91 sent the version of their node protocol here, and accept no other.
const HELLO_FORMAT: u16 = 4;
const INITIATOR_LABEL: &str = "initiator";
const ACCEPTOR_LABEL: &str = "acceptor";

pub trait Transport: AsyncRead + AsyncWrite + Unpin {}

impl<T: AsyncRead + AsyncWrite + Unpin> Transport for T {}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeIdentity {
    pub name: String,
    pub region: String,
    /// Random for each start of the process. A new value shows that older connections to the node are dead.
    pub start_id: u64,
    pub worker_count: u8,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Hello {
    pub node: NodeIdentity,
    pub channel: Channel,
    worker: u8,
    destination: Address,
    challenge: [u8; 32],
    cluster_id: Option<String>,
    /// Where the sender accepts nodes. Empty for a front.
    pub peer_address: String,
    /// The initiator only shows the acceptor that it is reachable. The connection ends with the handshake.
    pub is_probe: bool,
    versions: NodeVersions,
}

impl Hello {
    pub fn get_source(&self) -> Address {
        Address { node: NodeId::from_name(&self.node.name), worker: self.worker }
    }

    pub fn get_destination(&self) -> Address {
        self.destination
    }

    /// Checks that the sender of this hello is the existing worker `expected`.
    fn check_source(&self, expected: Address) -> anyhow::Result<()> {
        let NodeIdentity { name, worker_count, .. } = &self.node;
        ensure!(self.get_source() == expected, "the connection reached node {name:?}, but is meant for another node");
        ensure!(
            expected.worker < *worker_count,
            "node {name:?} has no worker {} (threads={worker_count}); a region's stores need equal thread counts",
            expected.worker
        );
        Ok(())
    }

    fn check_cluster_id(&self, remote: &Self) -> anyhow::Result<()> {
        if let (Some(own_id), Some(remote_id)) = (&self.cluster_id, &remote.cluster_id) {
            let name = &remote.node.name;
            ensure!(own_id == remote_id, "node {name:?} has cluster_id={remote_id:?}, expected {own_id:?}");
        }
        Ok(())
    }
}

pub struct Authenticator {
    pub identity: NodeIdentity,
    pub cluster_id: Option<String>,
    pub peer_address: String,
    pub secret: Secret,
    pub get_versions: Box<dyn Fn() -> NodeVersions + Send + Sync>,
}

impl Authenticator {
    /// Returns the acceptor's authenticated hello.
    pub async fn initiate_handshake(
        &self,
        transport: &mut impl Transport,
        source_worker: u8,
        destination: Address,
        channel: Channel,
    ) -> anyhow::Result<Hello> {
        self.send_handshake(transport, self.build_hello(source_worker, destination, channel)).await
    }

    /// Like `initiate_handshake`, but the acceptor closes the connection afterwards.
    pub async fn initiate_probe(&self, transport: &mut impl Transport, destination: Address) -> anyhow::Result<Hello> {
        let local = Hello { is_probe: true, ..self.build_hello(0, destination, Channel::Interactive) };
        self.send_handshake(transport, local).await
    }

    async fn send_handshake(&self, transport: &mut impl Transport, local: Hello) -> anyhow::Result<Hello> {
        let local_bytes = write_hello(transport, &local).await?;
        let (remote, remote_bytes) = read_hello(transport).await?;
        remote.check_source(local.destination)?;
        local.check_cluster_id(&remote)?;
        write_proof(transport, self.build_mac(INITIATOR_LABEL, &local_bytes, &remote_bytes)?).await?;
        verify_proof(transport, self.build_mac(ACCEPTOR_LABEL, &local_bytes, &remote_bytes)?).await?;
        // Follows the proofs, because its error can end the process.
        check_peer_versions(local.versions, &remote.node.name, remote.versions).map(|()| remote)
    }

    /// Returns the initiator's authenticated hello, whose destination is a worker of this node.
    pub async fn accept_handshake(&self, transport: &mut impl Transport) -> anyhow::Result<Hello> {
        let (remote, remote_bytes) = read_hello(transport).await?;
        let local = self.build_hello(remote.destination.worker, remote.get_source(), remote.channel);
        let local_bytes = write_hello(transport, &local).await?;
        local.check_source(remote.destination)?;
        local.check_cluster_id(&remote)?;
        verify_proof(transport, self.build_mac(INITIATOR_LABEL, &remote_bytes, &local_bytes)?).await?;
        write_proof(transport, self.build_mac(ACCEPTOR_LABEL, &remote_bytes, &local_bytes)?).await?;
        check_peer_versions(local.versions, &remote.node.name, remote.versions).map(|()| remote)
    }

    fn build_hello(&self, worker: u8, destination: Address, channel: Channel) -> Hello {
        let (node, cluster_id) = (self.identity.clone(), self.cluster_id.clone());
        Hello {
            node,
            channel,
            worker,
            destination,
            challenge: rand::random(),
            cluster_id,
            peer_address: self.peer_address.clone(),
            is_probe: false,
            versions: (self.get_versions)(),
        }
    }

    fn build_mac(&self, label: &str, initiator: &[u8], acceptor: &[u8]) -> anyhow::Result<Hmac<Sha256>> {
        let mac = Hmac::<Sha256>::new_from_slice(self.secret.expose_text().as_bytes()).expect("HMAC accepts any key");
        Ok(mac.chain_update(postcard::to_stdvec(&(label, initiator, acceptor))?))
    }
}

/// Returns the encoded `hello`.
async fn write_hello(transport: &mut impl Transport, hello: &Hello) -> anyhow::Result<Vec<u8>> {
    let body = postcard::to_stdvec(hello)?;
    let length = u16::try_from(body.len()).context("the node's name or region is too long")?;
    transport.write_all(&[&MAGIC[..], &HELLO_FORMAT.to_le_bytes(), &length.to_le_bytes(), &body].concat()).await?;
    transport.flush().await?;
    Ok(body)
}

async fn read_hello(transport: &mut impl Transport) -> anyhow::Result<(Hello, Vec<u8>)> {
    let mut magic = [0; MAGIC.len()];
    transport.read_exact(&mut magic).await.map_err(|error| match error.kind() {
        ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => {
            let message = "the peer closed the connection without a hello, as the releases up to abacb91 do";
            anyhow::Error::new(error).context(IncompatiblePeerError(message.to_owned()))
        }
        _ => anyhow::Error::new(error).context("the peer sent no hello"),
    })?;
    ensure!(magic == MAGIC, "the peer is not a HearthDB node, or only one side uses TLS");
    let version = transport.read_u16_le().await?;
    ensure!(version == HELLO_FORMAT, "the peer uses protocol version {version}, expected {HELLO_FORMAT}");
    let mut body = vec![0; transport.read_u16_le().await?.into()];
    transport.read_exact(&mut body).await?;
    Ok((postcard::from_bytes(&body).context("cannot decode the peer's hello")?, body))
}

async fn write_proof(transport: &mut impl Transport, mac: Hmac<Sha256>) -> anyhow::Result<()> {
    transport.write_all(&mac.finalize().into_bytes()).await?;
    Ok(transport.flush().await?)
}

async fn verify_proof(transport: &mut impl Transport, mac: Hmac<Sha256>) -> anyhow::Result<()> {
    let mut proof = [0; 32];
    transport.read_exact(&mut proof).await.context("the peer sent no proof; its cluster secret may differ")?;
    mac.verify_slice(&proof).ok().context("the peer has a different cluster secret")
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use hearthdb_base::cluster_version::{ClusterVersion, SUPPORTED_VERSIONS, VersionRange};

    pub fn create_authenticator(name: &str, secret: &Secret) -> Authenticator {
        let identity = NodeIdentity { name: name.into(), region: "us-east".into(), start_id: 1, worker_count: 2 };
        let get_versions = Box::new(|| NodeVersions { supported: SUPPORTED_VERSIONS, finalized: None });
        Authenticator { identity, cluster_id: None, peer_address: String::new(), secret: secret.clone(), get_versions }
    }

    /// Connects node `a` to node `b`, and returns both results, the initiator's first.
    async fn run_handshake(secrets: [&Secret; 2], destination_name: &str, worker: u8) -> [anyhow::Result<Hello>; 2] {
        let (mut initiator_end, mut acceptor_end) = tokio::io::duplex(1024);
        let destination = Address { node: NodeId::from_name(destination_name), worker };
        let (initiator, acceptor) = (create_authenticator("a", secrets[0]), create_authenticator("b", secrets[1]));
        tokio::join!(
            async move { initiator.initiate_handshake(&mut initiator_end, 0, destination, Channel::Bulk).await },
            async move { acceptor.accept_handshake(&mut acceptor_end).await }
        )
        .into()
    }

    #[tokio::test]
    async fn authenticate_both_sides() {
        let results = run_handshake([&Secret::generate(); 2], "b", 1).await;
        assert_eq!(results.map(|result| result.unwrap().node.name), ["b", "a"]);
    }

    #[tokio::test]
    async fn report_each_mismatch_on_both_sides() {
        let (secret, other_secret) = (Secret::generate(), Secret::generate());
        for (acceptor_secret, name, worker, expected) in [
            (&other_secret, "b", 0, "cluster secret"),
            (&secret, "c", 0, "another node"),
            (&secret, "b", 2, "threads=2"),
        ] {
            for result in run_handshake([&secret, acceptor_secret], name, worker).await {
                let message = result.unwrap_err().to_string();
                assert!(message.contains(expected), "{message}");
            }
        }
    }

    #[tokio::test]
    async fn reject_another_cluster_id_on_both_sides() {
        let secret = Secret::generate();
        for (initiator_id, is_accepted) in [(Some("old"), false), (Some("new"), true), (None, true)] {
            let (mut initiator_end, mut acceptor_end) = tokio::io::duplex(1024);
            let destination = Address { node: NodeId::from_name("b"), worker: 0 };
            let [initiator, acceptor] = [("a", initiator_id), ("b", Some("new"))].map(|(name, cluster_id)| {
                Authenticator { cluster_id: cluster_id.map(str::to_owned), ..create_authenticator(name, &secret) }
            });
            let results = tokio::join!(
                async move { initiator.initiate_handshake(&mut initiator_end, 0, destination, Channel::Bulk).await },
                async move { acceptor.accept_handshake(&mut acceptor_end).await }
            );
            for result in <[_; 2]>::from(results) {
                assert_eq!(result.is_ok(), is_accepted, "initiator_id={initiator_id:?}");
                assert!(result.err().is_none_or(|error| error.to_string().contains("cluster_id")));
            }
        }
    }

    #[tokio::test]
    async fn reject_an_unsupported_finalized_version_on_both_sides() {
        let (secret, max) = (Secret::generate(), ClusterVersion(SUPPORTED_VERSIONS.max.0 + 1));
        for finalized in [None, Some(max)] {
            let (mut initiator_end, mut acceptor_end) = tokio::io::duplex(1024);
            let destination = Address { node: NodeId::from_name("b"), worker: 0 };
            let versions = NodeVersions { supported: VersionRange { max, ..SUPPORTED_VERSIONS }, finalized };
            let initiator = create_authenticator("a", &secret);
            let acceptor =
                Authenticator { get_versions: Box::new(move || versions), ..create_authenticator("b", &secret) };
            let results = tokio::join!(
                async move { initiator.initiate_handshake(&mut initiator_end, 0, destination, Channel::Bulk).await },
                async move { acceptor.accept_handshake(&mut acceptor_end).await }
            );
            let is_outdated = |result: &anyhow::Result<_>| {
                result.as_ref().is_err_and(|error| error.is::<crate::OutdatedBinaryError>())
            };
            assert_eq!([&results.0, &results.1].map(is_outdated), [finalized.is_some(), false]);
            for result in <[_; 2]>::from(results) {
                assert_eq!(result.is_ok(), finalized.is_none());
            }
        }
    }

    #[tokio::test]
    async fn authenticate_a_hello_with_an_appended_field() {
        let secret = Secret::generate();
        let [initiator, acceptor] = ["a", "b"].map(|name| create_authenticator(name, &secret));
        let (mut initiator_end, mut acceptor_end) = tokio::io::duplex(1024);
        let hello = initiator.build_hello(0, Address { node: NodeId::from_name("b"), worker: 0 }, Channel::Bulk);
        let body = postcard::to_stdvec(&(hello, "a later field")).unwrap();
        let initiate = async {
            let header = [HELLO_FORMAT, body.len() as u16].map(u16::to_le_bytes);
            initiator_end.write_all(&[&MAGIC[..], header.as_flattened(), &body].concat()).await?;
            let (_, remote_bytes) = read_hello(&mut initiator_end).await?;
            write_proof(&mut initiator_end, initiator.build_mac(INITIATOR_LABEL, &body, &remote_bytes)?).await?;
            verify_proof(&mut initiator_end, initiator.build_mac(ACCEPTOR_LABEL, &body, &remote_bytes)?).await
        };
        tokio::try_join!(initiate, acceptor.accept_handshake(&mut acceptor_end)).unwrap();
    }

    #[tokio::test]
    async fn reject_another_protocol_version() {
        let (mut initiator_end, mut acceptor_end) = tokio::io::duplex(1024);
        initiator_end.write_all(b"HRTH\xff\xff").await.unwrap();
        let result = create_authenticator("b", &Secret::generate()).accept_handshake(&mut acceptor_end).await;
        assert!(result.unwrap_err().to_string().contains("protocol version 65535"));
    }
}
