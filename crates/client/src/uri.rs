//! Parses `mongodb://` connection strings. Error messages never contain the password.

use crate::{Error, Result};
use percent_encoding::percent_decode_str;
use std::{path::PathBuf, str::FromStr, time::Duration};

const DEFAULT_PORT: u16 = 27017;
/// The drivers' options that select neither the encryption nor the login. Any other name may be a misspelled `tls`.
const IGNORABLE_OPTIONS: &str = "appName compressors connectTimeoutMS directConnection enableOverloadRetargeting \
    heartbeatFrequencyMS j journal loadBalanced localThresholdMS maxAdaptiveRetries maxConnecting maxIdleTimeMS \
    maxLifeTimeMS maxPoolSize maxStalenessSeconds minPoolSize readConcernLevel readPreference readPreferenceTags \
    replicaSet retryReads retryWrites serverMonitoringMode serverSelectionTimeoutMS serverSelectionTryOnce socketTimeoutMS \
    timeoutMS uuidRepresentation w waitQueueTimeoutMS wTimeout wTimeoutMS zlibCompressionLevel";

#[derive(Clone)]
pub struct Credentials {
    pub user: String,
    pub password: String,
}

#[derive(Clone)]
pub struct ConnectionString {
    /// At least one `host:port`.
    pub hosts: Vec<String>,
    pub credentials: Option<Credentials>,
    pub uses_tls: bool,
    /// The PEM file of trusted certificate authorities, in place of the system's.
    pub tls_ca_file: Option<PathBuf>,
    /// The limit for one connection attempt, authentication included.
    pub connect_timeout: Duration,
    /// How long a command waits for any host to accept a connection.
    pub server_selection_timeout: Duration,
    /// The names of the options in `IGNORABLE_OPTIONS` that have no effect, of which the user should be warned.
    pub ignored_options: Vec<String>,
    /// The driver that the handshake names. A server selects its checks of sessions by it.
    pub driver_name: String,
    pub driver_version: String,
}

fn decode_component(text: &str) -> Result<String> {
    let decoded = percent_decode_str(text).decode_utf8();
    Ok(decoded.map_err(|_| Error::Configuration("a percent escape is not valid UTF-8".into()))?.into_owned())
}

fn parse_option<T: FromStr>(name: &str, value: &str) -> Result<T> {
    value.parse().map_err(|_| Error::Configuration(format!("option {name} has the invalid value {value:?}")))
}

/// After a wrong separator, such as in `w=1;tls=true`, `component` contains the next option.
fn check_separators(component: &str, description: &str) -> Result<()> {
    if !component.contains('=') {
        return Ok(());
    }
    Err(Error::Configuration(format!("{description} contains '=': options follow '?', and are separated by '&'")))
}

fn parse_host(host: &str) -> Result<String> {
    match host.rsplit_once(':').filter(|_| !host.ends_with(']')) {
        None if !host.is_empty() => Ok(format!("{host}:{DEFAULT_PORT}")),
        Some((name, port)) if !name.is_empty() && port.parse::<u16>().is_ok() => Ok(host.into()),
        _ => Err(Error::Configuration(
            "each host must be NAME or NAME:PORT, and a password must be percent-encoded".into(),
        )),
    }
}

impl FromStr for ConnectionString {
    type Err = Error;

    fn from_str(uri: &str) -> Result<Self> {
        let address = uri.trim().strip_prefix("mongodb://");
        let address = address.ok_or_else(|| Error::Configuration("it must start with mongodb://".into()))?;
        let (address, query) = address.split_once('?').unwrap_or((address, ""));
        let (authority, default_database) = address.split_once('/').unwrap_or((address, ""));
        let (user_info, hosts) = authority.rsplit_once('@').unwrap_or(("", authority));
        let credentials = match user_info.split_once(':') {
            Some((user, password)) => {
                Some(Credentials { user: decode_component(user)?, password: decode_component(password)? })
            }
            None if user_info.is_empty() => None,
            None => return Err(Error::Configuration("the user name is not followed by a password".into())),
        };
        let mut parsed = Self {
            hosts: hosts.split(',').map(parse_host).collect::<Result<_>>()?,
            credentials,
            uses_tls: false,
            tls_ca_file: None,
            ignored_options: Vec::new(),
            connect_timeout: Duration::from_secs(10),
            server_selection_timeout: Duration::from_secs(30),
            driver_name: env!("CARGO_PKG_NAME").into(),
            driver_version: env!("CARGO_PKG_VERSION").into(),
        };
        check_separators(hosts, "a host")?;
        check_separators(default_database, "the database name")?;
        let mut is_tls_requested = None;
        for option in query.split('&').filter(|option| !option.is_empty()) {
            let (name, value) = option.split_once('=').filter(|(name, _)| !name.contains('@')).ok_or_else(|| {
                Error::Configuration("each option must be NAME=VALUE, and a password must be percent-encoded".into())
            })?;
            let (encoded_value, value) = (value, decode_component(value)?);
            let duration = value.parse::<u32>().ok().map(|milliseconds| Duration::from_millis(milliseconds.into()));
            match (name.to_ascii_lowercase().as_str(), value.as_str(), duration) {
                // The specification would ignore an invalid value, and so send the data unencrypted.
                ("tls" | "ssl", ..) => {
                    let is_requested: bool = parse_option(name, &value)?;
                    if is_tls_requested.replace(is_requested) == Some(!is_requested) {
                        return Err(Error::Configuration("the options tls and ssl contradict each other".into()));
                    }
                }
                ("tlscafile", path, _) => parsed.tls_ca_file = Some(path.into()),
                ("connecttimeoutms", _, Some(Duration::ZERO)) => parsed.connect_timeout = Duration::MAX,
                ("connecttimeoutms", _, Some(timeout)) => parsed.connect_timeout = timeout,
                ("serverselectiontimeoutms", _, Some(timeout)) if !timeout.is_zero() => {
                    parsed.server_selection_timeout = timeout
                }
                // These values describe the only behavior that this client has.
                ("authsource", "admin", _)
                | ("authmechanism", "SCRAM-SHA-256", _)
                | ("retrywrites" | "directconnection", "true", _)
                | ("tlsinsecure" | "tlsallowinvalidcertificates" | "tlsallowinvalidhostnames", "false", _) => {}
                _ if IGNORABLE_OPTIONS.split(' ').any(|option| option.eq_ignore_ascii_case(name)) => {
                    check_separators(encoded_value, &format!("the value of option {name}"))?;
                    parsed.ignored_options.push(name.to_owned());
                }
                _ => return Err(Error::Configuration(format!("option {name:?} or its value is not supported"))),
            }
        }
        if is_tls_requested == Some(false) && parsed.tls_ca_file.is_some() {
            return Err(Error::Configuration("tls=false excludes tlsCAFile".into()));
        }
        parsed.uses_tls = is_tls_requested.unwrap_or(parsed.tls_ca_file.is_some());
        Ok(parsed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_hosts_credentials_and_options() {
        let uri = "mongodb://app:p%40ss@a:7000,b,[::1]/?authSource=admin&tls=true&tlsCAFile=%2Fca.pem";
        let parsed: ConnectionString = uri.parse().unwrap();
        assert_eq!(parsed.hosts, ["a:7000", "b:27017", "[::1]:27017"]);
        assert_eq!(parsed.credentials.unwrap().password, "p@ss");
        assert_eq!(parsed.tls_ca_file, Some("/ca.pem".into()));
    }

    #[test]
    fn ignore_unsupported_options_and_invalid_values() {
        let parsed: ConnectionString =
            "mongodb://a?w=1&connectTimeoutMS=0&serverSelectionTimeoutMS=-2&tls=true".parse().unwrap();
        assert_eq!(parsed.ignored_options, ["w", "serverSelectionTimeoutMS"]);
        assert_eq!((parsed.connect_timeout, parsed.server_selection_timeout.as_secs()), (Duration::MAX, 30));
        assert!(parsed.uses_tls && parsed.tls_ca_file.is_none());
    }

    #[test]
    fn accept_standard_options_that_weaken_nothing() {
        let uri = "mongodb://a/?tls=true&tlsInsecure=false&tlsAllowInvalidCertificates=false&\
            tlsAllowInvalidHostnames=false&wtimeout=5&j=true&maxLifeTimeMS=5";
        let parsed: ConnectionString = uri.parse().unwrap();
        assert_eq!(parsed.ignored_options, ["wtimeout", "j", "maxLifeTimeMS"]);
        assert!(parsed.uses_tls);
    }

    #[test]
    fn name_the_cause_without_the_password() {
        for (uri, expected) in [
            ("http://app:secret@a", "mongodb://"),
            ("mongodb://app:secret/1@a", "percent-encoded"),
            ("mongodb://app:1?secret@a/?w=1", "percent-encoded"),
            ("mongodb://app:secret@a/?tls=false&tlsCAFile=ca.pem", "tlsCAFile"),
            ("mongodb://app:secret@a/?tls=true&ssl=false", "contradict"),
            ("mongodb://app:secret@a/?tls=yes", "invalid value"),
            ("mongodb://app:secret@a/?authMechanism=PLAIN", "authMechanism"),
            ("mongodb://app:secret@a/?tsl=true", "\"tsl\""),
            ("mongodb://app:secret@a/?tls=true&tlsCAFil=ca.pem", "tlsCAFil"),
            ("mongodb://app:secret@a/?w=1&amp;tls=true", "amp;tls"),
            ("mongodb://app:secret@a/?tlsAllowInvalidHostnames=true", "tlsAllowInvalidHostnames"),
            ("mongodb://app:secret@a/?tlsInsecure=true", "tlsInsecure"),
            ("mongodb://app:secret@a/?w=1;tls=true", "option w contains '='"),
            ("mongodb://app:secret@a/?appName=tool?tls=true", "option appName contains '='"),
            ("mongodb://app:secret@a/admin&tls=true", "database name contains '='"),
            ("mongodb://app:secret@a&tls=true", "host contains '='"),
        ] {
            let message = uri.parse::<ConnectionString>().err().unwrap().to_string();
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }
}
