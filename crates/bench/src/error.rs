//! Separates failed requests, which a run counts, from incorrect results, which stop it.

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Request(#[from] hearthdb_client::Error),
    #[error("wrong answer from database {database}: {detail}")]
    IncorrectResult { database: String, detail: String },
}

impl hearthdb_client::CallbackError for Error {
    fn as_client_error(&self) -> Option<&hearthdb_client::Error> {
        match self {
            Self::Request(error) => Some(error),
            Self::IncorrectResult { .. } => None,
        }
    }
}

/// Returns `actual` if it is present and lies in `expected`.
pub fn check_range(
    database: &str,
    quantity: &str,
    actual: Option<i64>,
    expected: std::ops::RangeInclusive<i64>,
) -> Result<i64> {
    actual.filter(|value| expected.contains(value)).ok_or_else(|| Error::IncorrectResult {
        database: database.into(),
        detail: format!("{quantity}: expected={expected:?} actual={actual:?}"),
    })
}
