//! The differences between drivers on which the safety of a session depends.

use bson::raw::RawDocument;

/// For each driver, the version from which it handles `NoWritesPerformed` correctly. Earlier ones ignore the label, except
/// that most versions of the Go driver from 1.11 report success if a first attempt's error has it. No version of
/// the Perl or Ruby driver qualifies: Ruby discards the first attempt's error when it retries during an overload.
const MIN_LABEL_AWARE_VERSIONS: [(&str, [u32; 3]); 8] = [
    ("mongoc", [1, 24, 0]),
    ("mongo-go-driver", [2, 9, 2]),
    ("mongo-java-driver", [4, 8, 0]),
    ("mongo-ruby-driver", [u32::MAX; 3]),
    ("mongo-rust-driver", [2, 7, 0]),
    ("MongoDB Perl Driver", [u32::MAX; 3]),
    ("nodejs", [4, 11, 0]),
    ("PyMongo", [4, 4, 0]),
];

/// The drivers that repeat a command after `ReauthenticationRequired` with SCRAM, and their first versions that do.
const MIN_RESENDING_VERSIONS: [(&str, [u32; 3]); 3] =
    [("PyMongo", [4, 4, 0]), ("nodejs", [6, 0, 0]), ("hearthdb-client", [0, 0, 0])];

/// From this version, Node.js sends a first statement again as the first one if its error has `RetryableError`.
const MIN_RESTARTING_VERSIONS: [(&str, [u32; 3]); 1] = [("nodejs", [7, 2, 0])];

/// The drivers with an unsafe `LoginRetry`, and the first versions that are known to add no label to a login's error.
const MIN_LOGIN_LABEL_VERSIONS: [(&str, [u32; 3]); 1] = [("PyMongo", [4, 21, 0])];

/// The drivers with `mishandles_pool_clear`, from the versions that also handle `NoWritesPerformed`.
const MIN_POOL_CLEAR_VERSIONS: [(&str, [u32; 3]); 2] = [("PyMongo", [4, 4, 0]), ("nodejs", [4, 11, 0])];

/// The drivers with `needs_delayed_pool_clear`, from the versions that are known to retry any write after an overload.
const MIN_DELAYED_CLEAR_VERSIONS: [(&str, [u32; 3]); 1] = [("PyMongo", [4, 21, 0])];

/// A driver's name is followed by those of the libraries around it. These are known to keep no state of documents.
const STATELESS_LIBRARY_NAMES: [&str; 13] = [
    "c",
    "async",
    "Motor",
    "Flask-PyMongo",
    "mongosh",
    "sync",
    "reactive-streams",
    "legacy",
    "kotlin",
    "kotlin-sync",
    "scala",
    "spring-boot",
    "spring-data",
];

/// The C driver separates names with slashes, and most of them are language bindings. Of these, only a name that contains
/// one of the following, in any case, tracks the changes of documents.
const C_DRIVER_MAPPER_NAMES: [&str; 2] = ["doctrine", "laravel"];

/// With this as its `driverInfo`, an application declares that its callbacks load every document that they save.
pub const STATELESS_CALLBACKS_NAME: &str = "stateless-callbacks";

/// The PHP driver separates the names of its libraries with slashes, and pads some with spaces.
fn iterate_libraries(driver_name: &str) -> impl Iterator<Item = &str> {
    driver_name.split(['|', '/']).skip(1).map(str::trim)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectMapper {
    /// Any Node.js library, because Mongoose omits its name if the application sets `driverInfo`.
    Mongoose,
    /// Its `BulkWriter` marks a change as saved before it sends it.
    Beanie,
    /// Like Mongoose, it may remember which changes of a document it has saved.
    Other,
    /// It saves whole documents, but sends its writes outside any transaction once a commit has failed.
    Django,
}

impl ObjectMapper {
    fn from_driver_name(name: &str) -> Option<Self> {
        let mut libraries = iterate_libraries(name).filter(|library| *library != STATELESS_CALLBACKS_NAME);
        let is_nodejs = name.starts_with("nodejs|");
        let library = libraries.find(|library| {
            if is_nodejs {
                !library.eq_ignore_ascii_case("mongosh")
            } else if name.contains('|') {
                !STATELESS_LIBRARY_NAMES.contains(library)
            } else {
                C_DRIVER_MAPPER_NAMES.iter().any(|mapper_name| library.to_ascii_lowercase().contains(mapper_name))
            }
        })?;
        Some(match library {
            "django-mongodb-backend" => Self::Django,
            "beanie" => Self::Beanie,
            _ if is_nodejs => Self::Mongoose,
            _ => Self::Other,
        })
    }
}

/// How a driver retries a write whose connection has failed to log in. PyMongo then sends only the first request type of
/// a mixed bulk write, and reports success.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LoginRetry {
    #[default]
    Safe,
    /// It retries if the error has `RetryableWriteError`.
    UnsafeByLabel,
    /// It adds that label itself to every retryable code.
    UnsafeByCode,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DriverProperties {
    /// A session never has two requests in flight, and sends no commit after a failed statement, so it needs no claim.
    pub is_sequential: bool,
    /// Only one statement of a transaction has `startTransaction`, although a load balancer may divert later ones.
    pub has_single_first_statement: bool,
    pub resends_after_reauthentication: bool,
    /// The library whose transactions get a `RerunGuard`.
    pub mapper: Option<ObjectMapper>,
    /// Mongoose adds no name to a client that it gets from `setClient`.
    pub may_hide_mongoose: bool,
    /// The driver stores `afterClusterTime` in the client's read concern, so a new session object can send another's mark.
    pub shares_read_concern: bool,
    pub can_resend_first_statement: bool,
    /// A library of the connection mishandles a failed commit, so conflicts should be reported at a statement.
    pub needs_early_conflicts: bool,
    /// Concurrent writes of one session can have the same `txnNumber`.
    pub reuses_numbers: bool,
    /// Writes share a `txnNumber` only after an unused one. PyMongo increments it once for all writes that begin a session.
    pub increments_for_each_write: bool,
    /// The driver does not get `NoWritesPerformed`. So the application gets the rejection of a retry, although the
    /// first attempt may have been applied.
    pub reports_retry_rejection: bool,
    pub login_retry: LoginRetry,
    /// If the pool is cleared while they await a connection, PyMongo's mixed bulk write succeeds with only its first request
    /// type, and a transaction of Node.js fails without a retry.
    pub mishandles_pool_clear: bool,
    /// A cut-off front rejects the requests that wait in the pool before it clears that pool. This needs a streaming monitor,
    /// which the driver does not use on a function platform (`client.env.name`).
    pub needs_delayed_pool_clear: bool,
    /// Any end of a `hello` stream is an error for Node.js, which then pauses its pool for up to 10 s and fails the open
    /// transactions without a retry. If the error has an outdated `topologyVersion`, it keeps the pool and polls.
    pub needs_stale_stream_error: bool,
    /// The driver sends a reply's `$clusterTime` only with that session object and with the connection's next request. Other
    /// drivers would send an `AbortNotice` with all requests of the client, in place of the catalog's position.
    pub delivers_abort_notice: bool,
    /// The driver takes `PrimarySteppedDown` for a connection failure, after which it does not pool the session's `lsid`.
    /// Other drivers need a closed connection, which pauses their pool.
    pub discards_session_after_error: bool,
}

impl DriverProperties {
    /// Returns `None` unless `hello` is a connection's first one, which has the driver's metadata.
    pub fn from_handshake(hello: &RawDocument) -> Option<Self> {
        let client = hello.get_document("client").ok()?;
        let driver = client.get_document("driver").ok()?;
        let name = driver.get_str("name").ok()?;
        let version = driver.get_str("version").unwrap_or_default();
        let reuses_numbers = name.split('|').any(|part| matches!(part, "nodejs" | "async" | "Motor"));
        let has_library = |library_name| iterate_libraries(name).any(|library| library == library_name);
        let (mapper, is_nodejs) = (ObjectMapper::from_driver_name(name), name.split('|').next() == Some("nodejs"));
        Some(Self {
            resends_after_reauthentication: has_min_version(name, version, &MIN_RESENDING_VERSIONS) == Some(true),
            is_sequential: name == "hearthdb-client",
            has_single_first_statement: matches!(name.split('|').next(), Some("PyMongo" | "mongo-rust-driver"))
                && !reuses_numbers,
            reuses_numbers,
            increments_for_each_write: is_nodejs,
            mapper: mapper.filter(|_| !has_library(STATELESS_CALLBACKS_NAME)),
            may_hide_mongoose: name == "nodejs",
            shares_read_concern: is_nodejs,
            needs_stale_stream_error: is_nodejs,
            delivers_abort_notice: is_nodejs,
            discards_session_after_error: name.split('|').next() == Some("PyMongo"),
            can_resend_first_statement: has_min_version(name, version, &MIN_RESTARTING_VERSIONS) == Some(true),
            needs_early_conflicts: mapper.is_some() || has_library("Motor"),
            reports_retry_rejection: has_min_version(name, version, &MIN_LABEL_AWARE_VERSIONS) == Some(false),
            mishandles_pool_clear: has_min_version(name, version, &MIN_POOL_CLEAR_VERSIONS) == Some(true),
            needs_delayed_pool_clear: has_min_version(name, version, &MIN_DELAYED_CLEAR_VERSIONS) == Some(true)
                && !client.get_document("env").is_ok_and(|environment| environment.get_str("name").is_ok()),
            login_retry: match has_min_version(name, version, &MIN_LOGIN_LABEL_VERSIONS) {
                None => LoginRetry::Safe,
                Some(true) => LoginRetry::UnsafeByLabel,
                Some(false) => LoginRetry::UnsafeByCode,
            },
        })
    }

    /// Called on the copy of one request.
    pub fn reveal_mongoose(&mut self) {
        (self.mapper, self.needs_early_conflicts, self.may_hide_mongoose) = (Some(ObjectMapper::Mongoose), true, false);
    }
}

/// Returns `None` if `min_versions` lacks the driver, or its version is malformed. `name` and `version` begin with those of
/// the driver, and continue with those of the libraries around it.
fn has_min_version(name: &str, version: &str, min_versions: &[(&str, [u32; 3])]) -> Option<bool> {
    let name = name.split(['|', '/']).next()?.trim();
    let (_, min_version) = min_versions.iter().find(|(known_name, _)| name == *known_name)?;
    let mut numbers =
        version.trim_start_matches('v').split(|character: char| !character.is_ascii_digit()).map(str::parse::<u32>);
    let (major, minor) = (numbers.next()?.ok()?, numbers.next()?.ok()?);
    Some([major, minor, numbers.next().and_then(Result::ok).unwrap_or(0)] >= *min_version)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classify_the_libraries_of_a_handshake() {
        for (name, is_mapper, needs_early_conflicts) in [
            ("PyMongo|c", false, false),
            ("PyMongo|c|Flask-PyMongo", false, false),
            ("PyMongo|c|Motor", false, true),
            ("PyMongo|c|async|Beanie", true, true),
            ("PyMongo|c|async|stateless-callbacks|Beanie", false, true),
            ("PyMongo|c|django-mongodb-backend", true, true),
            ("mongoc / ext-mongodb:PHP / PHPLIB ", false, false),
            ("mongoc / ext-mongodb:PHP / PHPLIB/laravel-mongodb ", true, true),
            ("mongoc / ext-mongodb:PHP / PHPLIB/doctrine-odm ", true, true),
            ("mongoc / ext-mongodb:PHP / PHPLIB/doctrine-odm/stateless-callbacks ", false, true),
            ("nodejs", false, false),
            ("nodejs|mongosh", false, false),
            ("nodejs|stateless-callbacks", false, false),
            ("nodejs|Mongoose", true, true),
            ("nodejs|journal-service", true, true),
        ] {
            let hello = bson::rawdoc! { "client": { "driver": { "name": name } } };
            let driver = DriverProperties::from_handshake(&hello).unwrap();
            let actual = (driver.mapper.is_some(), driver.needs_early_conflicts);
            assert_eq!(actual, (is_mapper, needs_early_conflicts), "name={name}");
        }
    }

    #[test]
    fn classify_the_retry_after_a_failed_login() {
        for (name, version, expected) in [
            ("PyMongo|c", "4.21.0", LoginRetry::UnsafeByLabel),
            ("PyMongo|c|Motor", "4.11.3|3.7.1", LoginRetry::UnsafeByCode),
            ("nodejs", "7.10.0", LoginRetry::Safe),
        ] {
            let hello = bson::rawdoc! { "client": { "driver": { "name": name, "version": version } } };
            assert_eq!(DriverProperties::from_handshake(&hello).unwrap().login_retry, expected, "name={name}");
        }
    }

    #[test]
    fn fuzz_driver_metadata() {
        let hello = bson::rawdoc! { "client": { "driver": { "name": "nodejs|Mongoose", "version": "6.10.0|8.1" } } };
        hearthdb_fuzz::run_target([hello.as_bytes()], |hello| {
            RawDocument::from_bytes(hello).is_ok_and(|hello| DriverProperties::from_handshake(hello).is_some())
        });
    }
}
