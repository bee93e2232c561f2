//! Parses `mongodb://` connection strings. Error messages never contain the password.

use crate::{Error, Result};
use percent_encoding::percent_decode_str;
use std::{path::PathBuf, str::FromStr, time::Duration};

const DEFAULT_PORT: u16 = 27017;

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
    /// The PEM file of trusted certificate authorities. TLS is enabled if and only if it is set.
    pub tls_ca_file: Option<PathBuf>,
    /// The limit for one connection attempt, authentication included.
    pub connect_timeout: Duration,
    /// How long a command waits for any host to accept a connection.
    pub server_selection_timeout: Duration,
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
        let (authority, _default_database) = address.split_once('/').unwrap_or((address, ""));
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
            tls_ca_file: None,
            connect_timeout: Duration::from_secs(10),
            server_selection_timeout: Duration::from_secs(30),
            driver_name: env!("CARGO_PKG_NAME").into(),
            driver_version: env!("CARGO_PKG_VERSION").into(),
        };
        let mut is_tls_requested = None;
        for option in query.split('&').filter(|option| !option.is_empty()) {
            let (name, value) = option.split_once('=').unwrap_or((option, ""));
            let value = decode_component(value)?;
            let parse_duration = || parse_option(name, &value).map(Duration::from_millis);
            match (name.to_ascii_lowercase().as_str(), value.as_str()) {
                ("tls" | "ssl", _) => is_tls_requested = Some(parse_option::<bool>(name, &value)?),
                ("tlscafile", path) => parsed.tls_ca_file = Some(path.into()),
                ("connecttimeoutms", _) => parsed.connect_timeout = parse_duration()?,
                ("serverselectiontimeoutms", _) => parsed.server_selection_timeout = parse_duration()?,
                // These values describe the only behavior that this client has.
                ("authsource", "admin")
                | ("authmechanism", "SCRAM-SHA-256")
                | ("retrywrites" | "directconnection", "true") => {}
                _ => return Err(Error::Configuration(format!("option {name} or its value is not supported"))),
            }
        }
        if is_tls_requested.is_some_and(|is_requested| is_requested != parsed.tls_ca_file.is_some()) {
            return Err(Error::Configuration("tls=true requires tlsCAFile, and tls=false excludes it".into()));
        }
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
    fn name_the_cause_without_the_password() {
        for (uri, expected) in [
            ("http://app:secret@a", "mongodb://"),
            ("mongodb://app:secret/1@a", "percent-encoded"),
            ("mongodb://app:secret@a/?tls=true", "tlsCAFile"),
            ("mongodb://app:secret@a/?compressors=zstd", "compressors"),
        ] {
            let message = uri.parse::<ConnectionString>().err().unwrap().to_string();
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }
}
