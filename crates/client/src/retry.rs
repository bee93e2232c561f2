//! Retries for bulk work, which runs at the server's limit and so outlasts the retries of a session.

use crate::session::sleep_with_backoff;
use std::time::{Duration, Instant};

const RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// Repeats `send_request` while `is_retryable` accepts its error, for up to 120 s after the first error.
pub async fn retry_request<T, E>(
    is_retryable: impl Fn(&E) -> bool,
    mut send_request: impl AsyncFnMut() -> Result<T, E>,
) -> Result<T, E> {
    let (mut first_failure_time, mut retry_count) = (None, 0);
    loop {
        match send_request().await {
            Err(error)
                if is_retryable(&error)
                    && first_failure_time.get_or_insert_with(Instant::now).elapsed() < RETRY_TIMEOUT => {}
            result => return result,
        }
        retry_count += 1;
        sleep_with_backoff(retry_count).await;
    }
}
