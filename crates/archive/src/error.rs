//! Why an operation on the archive has failed.

use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::Rejection;
use hearthdb_storage::ReadError;

pub(crate) type Result<T = ()> = std::result::Result<T, ArchiveError>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    /// A repetition can succeed.
    #[error("the archive is unavailable: {0}")]
    Unavailable(String),
    #[error("{0}")]
    Misconfigured(String),
    #[error("the archive object {path} is damaged: {reason}")]
    Corrupt { path: String, reason: String },
    /// The database did not exist, or has been erased.
    #[error("{0}")]
    NotFound(String),
    /// The database may have existed, but the archive does not have its state at that time.
    #[error("{0}")]
    NotCovered(String),
    /// The restored database would lose documents.
    #[error("{0}")]
    Refused(String),
}

impl ArchiveError {
    pub(crate) fn from_corruption(path: &str, reason: &str) -> Self {
        Self::Corrupt { path: path.to_owned(), reason: reason.to_owned() }
    }

    pub(crate) fn to_rejection(&self) -> Rejection {
        let code = match self {
            Self::Unavailable(_) => ErrorCode::HostUnreachable,
            Self::Misconfigured(_) => ErrorCode::InvalidOptions,
            Self::Corrupt { .. } => ErrorCode::OperationFailed,
            Self::NotFound(_) => ErrorCode::NamespaceNotFound,
            Self::Refused(_) => ErrorCode::IllegalOperation,
            Self::NotCovered(_) => ErrorCode::SnapshotUnavailable,
        };
        Rejection { code: code.get_number(), message: self.to_string() }
    }
}

impl From<ReadError> for ArchiveError {
    fn from(error: ReadError) -> Self {
        Self::Unavailable(format!("the store cannot read its replica: {error}"))
    }
}
