//! After a request to an S3 server has timed out, later calls fail at once until the server answers again. A command that
//! can do without the archive of another region then does not wait for that timeout.

use super::{Client, Result};
use futures_util::{StreamExt, stream};
use hearthdb_archive::ArchiveError;
use object_store::ObjectStoreExt;
use object_store::client::{HttpError, HttpErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::runtime::Runtime;

/// The probes overlap, so that a connection that stays silent does not hide the end of an outage.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

fn is_timeout(error: &object_store::Error) -> bool {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    causes.any(|cause| cause.downcast_ref::<HttpError>().is_some_and(|error| error.kind() == HttpErrorKind::Timeout))
}

#[derive(Default)]
pub(super) struct CircuitBreaker {
    is_open: Arc<AtomicBool>,
}

impl CircuitBreaker {
    pub fn admit_call(&self) -> Result {
        match self.is_open.load(Ordering::Relaxed) {
            true => {
                Err(ArchiveError::Unavailable("a request has timed out, and its server has not answered since".into()))
            }
            false => Ok(()),
        }
    }

    pub fn record_error(&self, error: &object_store::Error, client: Arc<Client>, runtime: &Runtime) {
        if !is_timeout(error) || self.is_open.swap(true, Ordering::Relaxed) {
            return;
        }
        let is_open = self.is_open.clone();
        runtime.spawn(async move {
            let path = "manifest".into();
            let ticks = stream::repeat(()).then(|()| tokio::time::sleep(PROBE_INTERVAL));
            let results =
                stream::once(async {}).chain(ticks).map(|()| client.store.head(&path)).buffer_unordered(usize::MAX);
            results.any(async |result| !result.is_err_and(|error| is_timeout(&error))).await;
            is_open.store(false, Ordering::Relaxed);
        });
    }
}
