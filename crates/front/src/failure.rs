//! Errors together with the labels that tell a driver what it may retry. `docs/reference/errors.md` lists them.

use crate::compatibility::driver::DriverProperties;
use hearthdb_document::{CommandError, ErrorCode};

pub const TRANSIENT_TRANSACTION_ERROR: &str = "TransientTransactionError";
pub const RETRYABLE_WRITE_ERROR: &str = "RetryableWriteError";
pub const RESUMABLE_CHANGE_STREAM_ERROR: &str = "ResumableChangeStreamError";
pub const NO_WRITES_PERFORMED: &str = "NoWritesPerformed";
const SYSTEM_OVERLOADED_ERROR: &str = "SystemOverloadedError";
const RETRYABLE_ERROR: &str = "RetryableError";
/// A rejection costs as much CPU as a statement, so retries must be rare. A driver waits up to four times this long.
const OVERLOAD_BASE_BACKOFF_MS: i64 = 400;

/// The properties of a request that select its error labels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Read,
    Write,
    RetryableWrite,
    FirstStatement {
        is_write: bool,
    },
    LaterStatement,
    /// `commitTransaction` or `abortTransaction`.
    TransactionEnd,
}

impl RequestKind {
    pub fn is_in_transaction(self) -> bool {
        matches!(self, Self::FirstStatement { .. } | Self::LaterStatement | Self::TransactionEnd)
    }

    pub fn has_durable_effect(self) -> bool {
        matches!(self, Self::Write | Self::RetryableWrite | Self::TransactionEnd)
    }
}

#[derive(Clone, Debug)]
pub struct Failure {
    pub error: CommandError,
    pub labels: &'static [&'static str],
}

impl From<CommandError> for Failure {
    fn from(error: CommandError) -> Self {
        Self { error, labels: &[] }
    }
}

impl Failure {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        CommandError::new(code, message).into()
    }

    fn with_labels(self, labels: &'static [&'static str]) -> Self {
        Self { labels, ..self }
    }

    /// The transaction has not committed and never will, so the driver may run it again.
    pub fn for_aborted_transaction(code: ErrorCode, message: impl Into<String>) -> Self {
        Self::new(code, message).with_labels(&[TRANSIENT_TRANSACTION_ERROR])
    }

    pub fn is_transient(&self) -> bool {
        self.labels.contains(&TRANSIENT_TRANSACTION_ERROR)
    }

    /// Makes a driver whose retry gets this rejection report the first attempt's error, whose outcome is unknown. A
    /// rejection leaves no outcome record, so a delayed first attempt can still run. Does not change an error that is
    /// no rejection.
    pub fn mark_as_unwritten(self) -> Self {
        use ErrorCode::{HostUnreachable, Interrupted, MaxTimeMSExpired, TransactionTooOld};
        let is_rejection =
            !matches!(self.error.code, HostUnreachable | Interrupted | MaxTimeMSExpired | TransactionTooOld);
        if is_rejection && self.labels.is_empty() { self.with_labels(&[NO_WRITES_PERFORMED]) } else { self }
    }

    /// Makes a driver resume its change stream, on any front, if this error is an outage.
    pub fn mark_outage_as_resumable(self) -> Self {
        match self.error.code {
            ErrorCode::FailedToSatisfyReadPreference => self.with_labels(&[RESUMABLE_CHANGE_STREAM_ERROR]),
            _ => self,
        }
    }

    /// Turns a temporary rejection, after which an application would repeat the write, into an unknown outcome. The
    /// front cannot distinguish a first attempt from the retry of one that another front has applied.
    pub fn replace_temporary_rejection(self) -> Self {
        let is_temporary = matches!(
            self.error.code,
            ErrorCode::ExceededMemoryLimit
                | ErrorCode::FailedToSatisfyReadPreference
                | ErrorCode::IngressRequestRateLimitExceeded
                | ErrorCode::Interrupted
                | ErrorCode::OutOfDiskSpace
                | ErrorCode::ShutdownInProgress
                | ErrorCode::TooManyLogicalSessions
        );
        if !is_temporary || !self.labels.contains(&NO_WRITES_PERFORMED) {
            return self;
        }
        let is_retryable = self.labels.contains(&RETRYABLE_WRITE_ERROR);
        let kind = if is_retryable { RequestKind::RetryableWrite } else { RequestKind::Write };
        let cause = format!(
            "an earlier attempt may have been applied, and this one was refused with code {}: {}",
            self.error.code.get_number(),
            self.error.message
        );
        Self::for_lost_reply(kind, &cause)
    }

    /// The request cannot be served now, and has had no durable effect.
    pub fn for_outage(kind: RequestKind, cause: &str) -> Self {
        let rejection = Self::new(ErrorCode::FailedToSatisfyReadPreference, cause);
        match kind {
            RequestKind::Read | RequestKind::FirstStatement { is_write: false } => rejection,
            RequestKind::Write | RequestKind::RetryableWrite | RequestKind::FirstStatement { is_write: true } => {
                rejection.with_labels(&[NO_WRITES_PERFORMED])
            }
            RequestKind::LaterStatement => Self::for_aborted_transaction(
                ErrorCode::NoSuchTransaction,
                format!("the transaction was aborted: {cause}"),
            ),
            // An earlier attempt, perhaps through another front, may have committed.
            RequestKind::TransactionEnd => Self::for_lost_reply(kind, cause),
        }
    }

    /// The request was forwarded, and its reply is missing or cannot be delivered.
    pub fn for_lost_reply(kind: RequestKind, cause: &str) -> Self {
        let unknown_outcome = Self::new(ErrorCode::HostUnreachable, format!("the outcome is unknown: {cause}"));
        match kind {
            RequestKind::Write => unknown_outcome,
            RequestKind::RetryableWrite | RequestKind::TransactionEnd => {
                unknown_outcome.with_labels(&[RETRYABLE_WRITE_ERROR])
            }
            _ => Self::for_outage(kind, cause),
        }
    }

    /// The request was shed before it ran.
    pub fn for_overload(kind: RequestKind, cause: &str) -> Self {
        let error = CommandError::new(ErrorCode::IngressRequestRateLimitExceeded, cause)
            .with_extra_fields(bson::rawdoc! { "baseBackoffMS": OVERLOAD_BASE_BACKOFF_MS });
        Self::from(error).with_labels(match kind {
            RequestKind::Write | RequestKind::RetryableWrite => {
                &[SYSTEM_OVERLOADED_ERROR, RETRYABLE_ERROR, NO_WRITES_PERFORMED]
            }
            RequestKind::FirstStatement { .. } => {
                &[SYSTEM_OVERLOADED_ERROR, RETRYABLE_ERROR, TRANSIENT_TRANSACTION_ERROR]
            }
            _ => &[SYSTEM_OVERLOADED_ERROR, RETRYABLE_ERROR],
        })
    }

    /// A first statement was shed and has aborted its transaction, which the driver must run again as a whole.
    pub fn for_shed_transaction(cause: &str) -> Self {
        Self::for_overload(RequestKind::Read, cause)
            .with_labels(&[SYSTEM_OVERLOADED_ERROR, TRANSIENT_TRANSACTION_ERROR])
    }

    /// The request may have stalled or killed a leader, so no driver may retry it. If `was_sent` is false, the front
    /// did not run it.
    pub fn for_quarantine(kind: RequestKind, was_sent: bool, cause: &str) -> Self {
        match (kind.has_durable_effect(), was_sent) {
            // Drivers retry a write by its label, not by its code.
            (true, true) => Self::for_lost_reply(RequestKind::Write, cause),
            (true, false) => Self::new(ErrorCode::Interrupted, cause).with_labels(&[NO_WRITES_PERFORMED]),
            (false, _) => Self::new(ErrorCode::Interrupted, cause),
        }
    }

    /// The request has had no effect, not even on its session. The driver logs in again and resends it on its connection.
    pub fn for_resend() -> Self {
        Self::new(ErrorCode::ReauthenticationRequired, "the statement was not executed: send it again")
            .with_labels(&[RETRYABLE_ERROR])
    }

    /// The front is stopping, and did not run the request.
    pub fn for_shutdown(kind: RequestKind) -> Self {
        Self::new(ErrorCode::ShutdownInProgress, "the front is shutting down").with_labels(match kind {
            RequestKind::Read => &[],
            // A driver retries such a write only with the labels of an overload.
            RequestKind::Write => Self::for_overload(kind, "").labels,
            RequestKind::RetryableWrite => &[RETRYABLE_WRITE_ERROR, NO_WRITES_PERFORMED],
            RequestKind::TransactionEnd => &[RETRYABLE_WRITE_ERROR],
            RequestKind::FirstStatement { .. } | RequestKind::LaterStatement => &[TRANSIENT_TRANSACTION_ERROR],
        })
    }

    /// A driver retries a control command only with the labels of an overload, also if it is a read.
    pub fn for_control_shutdown(kind: RequestKind) -> Self {
        let failure = Self::for_shutdown(kind);
        match kind {
            RequestKind::Read => failure.with_labels(Self::for_overload(kind, "").labels),
            _ => failure,
        }
    }

    /// As in MongoDB, a write or commit that fails this way may still take effect.
    pub fn for_expired_time_limit(max_time_ms: u64) -> Self {
        Self::new(ErrorCode::MaxTimeMSExpired, format!("operation exceeded time limit: maxTimeMS is {max_time_ms}"))
    }

    pub fn build_reply(&self, driver: DriverProperties) -> Vec<u8> {
        let is_sent = |label: &&str| *label != NO_WRITES_PERFORMED || !driver.reports_retry_rejection;
        self.error.build_reply(&self.labels.iter().copied().filter(is_sent).collect::<Vec<_>>())
    }
}
