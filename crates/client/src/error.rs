//! Client errors, classified by the retry that the driver specifications permit.

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The connection string, or a file that it names, is invalid.
    #[error("invalid connection string: {0}")]
    Configuration(String),
    /// The connection failed. A request that was sent on it may have been executed.
    #[error("connection to {host} failed: {cause}")]
    Network { host: String, cause: std::io::Error },
    /// The server sent a message that violates the protocol.
    #[error("protocol error: {0}")]
    Protocol(String),
    /// The server rejected the command or one of its writes.
    #[error(transparent)]
    Server(Box<ServerError>),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{message} ({code_name}, code {code})")]
pub struct ServerError {
    pub code: i32,
    pub code_name: String,
    pub message: String,
    pub labels: Vec<String>,
    /// The command has run, and has failed for one of its documents.
    pub is_write_error: bool,
    /// The base of the exponential backoff that an overloaded server requests.
    pub base_backoff_ms: Option<u64>,
}

impl Error {
    pub fn get_code(&self) -> Option<i32> {
        match self {
            Self::Server(error) => Some(error.code),
            _ => None,
        }
    }

    /// Returns a short name for grouping errors in statistics.
    pub fn get_name(&self) -> &str {
        match self {
            Self::Configuration(_) => "ConfigurationError",
            Self::Network { .. } => "NetworkError",
            Self::Protocol(_) => "ProtocolError",
            Self::Server(error) => &error.code_name,
        }
    }

    pub fn has_label(&self, label: &str) -> bool {
        matches!(self, Self::Server(error) if error.labels.iter().any(|candidate| candidate == label))
    }

    /// Returns true if a statement that failed with this error permits running its transaction again.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Network { .. }) || self.has_label("TransientTransactionError")
    }

    /// Returns true if a commit or retryable write that failed with this error may be sent again.
    pub fn is_retryable_write(&self) -> bool {
        matches!(self, Self::Network { .. }) || self.has_label("RetryableWriteError")
    }

    /// Returns true if the server rejected the command for overload, without executing it.
    pub fn is_overload(&self) -> bool {
        self.has_label("SystemOverloadedError") && self.has_label("RetryableError")
    }
}

impl From<bson::error::Error> for Error {
    fn from(error: bson::error::Error) -> Self {
        Self::Protocol(error.to_string())
    }
}

/// The error type of a transaction callback. Only a wrapped [`Error`] can cause a retry.
pub trait CallbackError: From<Error> {
    fn as_client_error(&self) -> Option<&Error>;
}

impl CallbackError for Error {
    fn as_client_error(&self) -> Option<&Error> {
        Some(self)
    }
}
