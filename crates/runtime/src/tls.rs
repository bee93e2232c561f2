//! Loads TLS configurations from PEM files, and issues certificates from a cluster's own certificate authority.

use crate::secret::{Secret, write_private_file};
use anyhow::{Context, bail, ensure};
use hearthdb_protocol::node_report::CertificateExpiry;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, RwLockReadGuard};
use std::time::{Duration, SystemTime};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use x509_cert::der::Decode;

const DAY: Duration = Duration::from_hours(24);
const AUTHORITY_VALIDITY_DAYS: u32 = 3650;
const NODE_VALIDITY_DAYS: u32 = 730;
/// The warning starts this long before the expiry, or for a short-lived certificate in the last tenth of its validity.
const MAX_WARNING_PERIOD: Duration = Duration::from_hours(30 * 24);
const VALIDITY_PER_WARNING_PERIOD: u32 = 10;

/// The `[tls]` table of a node's configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The authorities that sign the certificates of the cluster's nodes.
    pub ca_file: PathBuf,
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
    /// A different certificate to present to clients, for example one from a public authority.
    pub clients: Option<CertificateFiles>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

/// All clones share the configurations, which a reload replaces for new connections.
#[derive(Clone)]
pub struct TlsContext {
    files: Arc<TlsFiles>,
    configurations: Arc<RwLock<Configurations>>,
}

impl TlsContext {
    pub fn load(files: &TlsFiles) -> anyhow::Result<Self> {
        Ok(Self { configurations: Arc::new(Configurations::load(files)?.into()), files: Arc::new(files.clone()) })
    }

    /// Changes nothing on failure. Fails if peers that accept the current certificate would reject the new one, because
    /// the open connections would hide that until the next restart. `peer_address` is empty on a front.
    pub(crate) fn reload_files(&self, peer_address: &str) -> anyhow::Result<()> {
        let new = Configurations::load(&self.files)?;
        let current_results = self.lock_configurations().verify_identity(peer_address);
        for (current_result, result) in current_results.into_iter().zip(new.verify_identity(peer_address)) {
            if current_result.is_ok() {
                result.context("the nodes would reject tls.certificate_file under tls.ca_file")?;
            }
        }
        let expiry = new.expiries.iter().find(|(_, expiry)| expiry.expiry_time < UnixTime::now().as_secs() as i64);
        let is_current_valid = self.get_earliest_expiry().expiry_time >= UnixTime::now().as_secs() as i64;
        if let Some((key, _)) = expiry.filter(|_| is_current_valid) {
            bail!("{key} has expired");
        }
        *self.configurations.write().expect("a panic ends the process") = new;
        Ok(())
    }

    pub(crate) fn get_client_acceptor(&self) -> TlsAcceptor {
        self.lock_configurations().client_acceptor.clone()
    }

    pub(crate) fn get_peer_acceptor(&self) -> TlsAcceptor {
        self.lock_configurations().peer_acceptor.clone()
    }

    pub(crate) fn get_peer_connector(&self) -> TlsConnector {
        self.lock_configurations().peer_connector.clone()
    }

    /// Returns the configuration key and the expiry of each certificate file.
    pub(crate) fn list_expiries(&self) -> Vec<(&'static str, CertificateExpiry)> {
        self.lock_configurations().expiries.clone()
    }

    pub(crate) fn get_earliest_expiry(&self) -> CertificateExpiry {
        let expiries = self.list_expiries().into_iter().map(|(_, expiry)| expiry);
        expiries.reduce(select_earlier_times).expect("a node has a certificate")
    }

    fn lock_configurations(&self) -> RwLockReadGuard<'_, Configurations> {
        self.configurations.read().expect("a panic ends the process")
    }
}

struct Configurations {
    client_acceptor: TlsAcceptor,
    /// Requires a certificate from the connecting node.
    peer_acceptor: TlsAcceptor,
    peer_connector: TlsConnector,
    expiries: Vec<(&'static str, CertificateExpiry)>,
    authorities: Vec<CertificateDer<'static>>,
    peer_chain: Vec<CertificateDer<'static>>,
}

impl Configurations {
    /// Returns the results of a peer's checks: as a client, as a server, and of the host in `peer_address`.
    fn verify_identity(&self, peer_address: &str) -> [anyhow::Result<()>; 3] {
        let verify_host = || {
            let name = parse_server_name(peer_address)?;
            Ok(verify_server_name(&ParsedCertificate::try_from(&self.peer_chain[0])?, &name)?)
        };
        let (authorities, chain) = (&self.authorities, &self.peer_chain);
        [verify_client_chain(authorities, chain), verify_server_chain(authorities, chain), verify_host()]
    }

    fn load(files: &TlsFiles) -> anyhow::Result<Self> {
        let authorities = load_certificates(&files.ca_file).context("tls.ca_file")?;
        let (roots, provider) = (build_roots(&authorities).context("tls.ca_file")?, create_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let (mut chain, mut key) = load_identity("tls", &files.certificate_file, &files.key_file)?;
        let mut expiries = vec![("tls.certificate_file", find_chain_expiry(&chain).context("tls.certificate_file")?)];
        expiries.extend(find_authority_expiry(&authorities, &chain).map(|expiry| ("tls.ca_file", expiry)));
        let peer_server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())
            .context("tls.key_file does not match tls.certificate_file")?;
        let peer_client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.clone(), key.clone_key())?;
        let peer_chain = chain.clone();
        if let Some(clients) = &files.clients {
            (chain, key) = load_identity("tls.clients", &clients.certificate_file, &clients.key_file)?;
            const KEY: &str = "tls.clients.certificate_file";
            expiries.push((KEY, find_chain_expiry(&chain).context(KEY)?));
        }
        let client_server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("tls.clients.key_file does not match tls.clients.certificate_file")?;
        Ok(Self {
            client_acceptor: Arc::new(client_server).into(),
            peer_acceptor: Arc::new(peer_server).into(),
            peer_connector: Arc::new(peer_client).into(),
            expiries,
            authorities,
            peer_chain,
        })
    }
}

fn parse_certificate(certificate: &CertificateDer<'_>) -> Option<x509_cert::TbsCertificate> {
    x509_cert::Certificate::from_der(certificate).ok().map(|certificate| certificate.tbs_certificate)
}

fn get_expiry(certificate: x509_cert::TbsCertificate) -> CertificateExpiry {
    let [start, end] =
        [certificate.validity.not_before, certificate.validity.not_after].map(|time| time.to_unix_duration());
    let warning_period = (end.saturating_sub(start) / VALIDITY_PER_WARNING_PERIOD).min(MAX_WARNING_PERIOD);
    CertificateExpiry { expiry_time: end.as_secs() as i64, warning_time: (end - warning_period).as_secs() as i64 }
}

fn select_earlier_times(first: CertificateExpiry, second: CertificateExpiry) -> CertificateExpiry {
    CertificateExpiry {
        expiry_time: first.expiry_time.min(second.expiry_time),
        warning_time: first.warning_time.min(second.warning_time),
    }
}

fn find_chain_expiry(chain: &[CertificateDer<'_>]) -> anyhow::Result<CertificateExpiry> {
    let expiries = chain.iter().filter_map(parse_certificate).map(get_expiry);
    expiries.reduce(select_earlier_times).context("cannot parse the certificate")
}

/// rustls accepts an expired authority, but OpenSSL does not. The file may also hold a former and a future one.
fn find_authority_expiry(
    authorities: &[CertificateDer<'_>],
    chain: &[CertificateDer<'_>],
) -> Option<CertificateExpiry> {
    // All generated authorities have one subject, so only the signature tells them apart.
    let is_issuer = |authority: &&CertificateDer<'_>| {
        let authorities = std::slice::from_ref(*authority);
        verify_client_chain(authorities, chain).or_else(|_| verify_server_chain(authorities, chain)).is_ok()
    };
    authorities
        .iter()
        .filter(is_issuer)
        .filter_map(parse_certificate)
        .map(get_expiry)
        .max_by_key(|expiry| expiry.expiry_time)
}

fn load_identity(
    table_name: &str,
    certificate_file: &Path,
    key_file: &Path,
) -> anyhow::Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
    let chain = load_certificates(certificate_file).with_context(|| format!("{table_name}.certificate_file"))?;
    let key = PrivateKeyDer::from_pem_file(key_file)
        .with_context(|| format!("{table_name}.key_file: cannot read a private key from {}", key_file.display()))?;
    Ok((chain, key))
}

fn load_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{} contains no PEM certificate", path.display());
    Ok(certificates)
}

/// Returns the name for which the certificate of the node at `address` must be valid.
pub(crate) fn parse_server_name(address: &str) -> anyhow::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    Ok(ServerName::try_from(host.to_owned())?)
}

/// Accepts an IP address, or a DNS name whose first label may be `*`.
pub fn parse_certificate_host(host: &str) -> anyhow::Result<String> {
    let is_valid = match host.strip_prefix("*.") {
        Some(domain) => matches!(ServerName::try_from(domain), Ok(ServerName::DnsName(_))),
        None => ServerName::try_from(host).is_ok(),
    };
    ensure!(is_valid, "expected a DNS name or an IP address, without spaces or a port");
    Ok(host.to_owned())
}

/// Writes `NAME.crt` and `NAME.key`, valid for `hosts`, to `directory`. The signing authority is `ca.pem` with
/// `ca-key.pem` in the same directory, which the first call creates.
pub fn issue_certificate(directory: &Path, name: &str, hosts: &[String]) -> anyhow::Result<TlsFiles> {
    let files = TlsFiles {
        ca_file: directory.join("ca.pem"),
        certificate_file: directory.join(format!("{name}.crt")),
        key_file: directory.join(format!("{name}.key")),
        clients: None,
    };
    // Concurrent first calls would replace each other's authority.
    let _lock = lock_directory(directory).with_context(|| format!("cannot lock {}", directory.display()))?;
    let issuer = load_or_create_authority(&files.ca_file, &directory.join("ca-key.pem"))?;
    let mut parameters = build_parameters(name, hosts, NODE_VALIDITY_DAYS)?;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    parameters.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate()?;
    let certificate = parameters.signed_by(&key, &issuer)?;
    let (authorities, chain) = (load_certificates(&files.ca_file)?, std::slice::from_ref(certificate.der()));
    verify_client_chain(&authorities, chain).with_context(|| {
        format!(
            "{} does not verify a certificate that ca-key.pem signs; both files must be those of one authority that \
             HearthDB has created",
            files.ca_file.display()
        )
    })?;
    let expiry = find_authority_expiry(&authorities, chain);
    ensure!(
        expiry.is_none_or(|expiry| expiry.expiry_time >= UnixTime::now().as_secs() as i64),
        "the authority in {} has expired; use an empty directory for a new one",
        files.ca_file.display()
    );
    write_private_file(&files.key_file, key.serialize_pem())?;
    write_private_file(&files.certificate_file, certificate.pem())?;
    Ok(files)
}

fn create_provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with only a C compiler")]
    Arc::new(rustls::crypto::ring::default_provider())
}

fn build_roots(authorities: &[CertificateDer<'_>]) -> anyhow::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
    Ok(roots.into())
}

/// Returns the present, or the last valid second of an expired `chain`, whose expiry is reported separately.
fn select_verification_time(chain: &[CertificateDer<'_>]) -> anyhow::Result<UnixTime> {
    let expiry = Duration::from_secs(find_chain_expiry(chain)?.expiry_time as u64);
    Ok(UnixTime::now().min(UnixTime::since_unix_epoch(expiry)))
}

/// Checks `chain` as a node checks that of a connecting peer.
fn verify_client_chain(authorities: &[CertificateDer<'_>], chain: &[CertificateDer<'_>]) -> anyhow::Result<()> {
    let verifier = WebPkiClientVerifier::builder_with_provider(build_roots(authorities)?, create_provider()).build()?;
    verifier.verify_client_cert(&chain[0], &chain[1..], select_verification_time(chain)?)?;
    Ok(())
}

/// Checks `chain` as a node checks that of the peer to which it connects, except for the host.
fn verify_server_chain(authorities: &[CertificateDer<'_>], chain: &[CertificateDer<'_>]) -> anyhow::Result<()> {
    let (certificate, roots) = (ParsedCertificate::try_from(&chain[0])?, build_roots(authorities)?);
    let (time, algorithms) = (select_verification_time(chain)?, create_provider().signature_verification_algorithms);
    Ok(verify_server_cert_signed_by_trust_anchor(&certificate, &roots, &chain[1..], time, algorithms.all)?)
}

fn lock_directory(directory: &Path) -> std::io::Result<File> {
    fs::create_dir_all(directory)?;
    let file = File::open(directory)?;
    file.lock().map(|()| file)
}

fn load_or_create_authority(certificate_file: &Path, key_file: &Path) -> anyhow::Result<Issuer<'static, KeyPair>> {
    let mut parameters = build_parameters("HearthDB cluster authority", &[], AUTHORITY_VALIDITY_DAYS)?;
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    if !certificate_file.exists() {
        ensure!(
            key_file.symlink_metadata().is_err(),
            "the authority's key {} exists, but its certificate {} is missing; put the certificate back, or use an empty \
             directory for a new authority",
            key_file.display(),
            certificate_file.display()
        );
        let key = KeyPair::generate()?;
        write_private_file(key_file, key.serialize_pem())?;
        write_private_file(certificate_file, parameters.self_signed(&key)?.pem())?;
    }
    let key = KeyPair::from_pem(Secret::load(key_file)?.expose_text())
        .with_context(|| format!("cannot parse {}", key_file.display()))?;
    Ok(Issuer::new(parameters, key))
}

fn build_parameters(common_name: &str, hosts: &[String], validity_days: u32) -> anyhow::Result<CertificateParams> {
    let mut parameters = CertificateParams::new(hosts).with_context(|| format!("invalid host names {hosts:?}"))?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    // Backdated, because the verifier's clock may lag.
    parameters.not_before = (SystemTime::now() - DAY).into();
    parameters.not_after = (SystemTime::now() + DAY * validity_days).into();
    Ok(parameters)
}
