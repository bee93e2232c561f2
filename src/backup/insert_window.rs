//! Limits the unacknowledged inserts of a restore, so that its other requests do not time out behind them on a slow link.

use hearthdb_base::adaptive_window::AdaptiveWindow;
use std::cell::{Cell, RefCell};
use std::time::Duration;
use tokio::sync::{Mutex, Notify};

/// Twice the permit that precedes the read of a batch, so that small batches can fill half of the window and grow it.
const MIN_BYTES_IN_FLIGHT: usize = 1 << 20;
/// For all databases that share the window. At a round trip of 150 ms, this allows 200 MB/s.
const MAX_BYTES_IN_FLIGHT: usize = 32 << 20;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(1500);

pub struct InsertWindow {
    window: RefCell<AdaptiveWindow>,
    in_flight_bytes: Cell<usize>,
    /// Its holder is the only task that waits for `release`.
    queue: Mutex<()>,
    release: Notify,
}

pub struct InsertPermit<'a> {
    owner: &'a InsertWindow,
    size_bytes: usize,
}

impl InsertWindow {
    pub fn new() -> Self {
        let window =
            AdaptiveWindow::new(MIN_BYTES_IN_FLIGHT, MIN_BYTES_IN_FLIGHT..=MAX_BYTES_IN_FLIGHT, MAX_QUEUE_DELAY);
        Self { window: window.into(), in_flight_bytes: Cell::new(0), queue: Mutex::new(()), release: Notify::new() }
    }

    /// If `size_bytes` exceeds the window, waits until nothing else is in flight.
    pub async fn acquire_permit(&self, size_bytes: usize) -> InsertPermit<'_> {
        let _guard = self.queue.lock().await;
        while self.in_flight_bytes.get() > self.window.borrow().get_size_bytes().saturating_sub(size_bytes) {
            self.release.notified().await;
        }
        self.in_flight_bytes.set(self.in_flight_bytes.get() + size_bytes);
        InsertPermit { owner: self, size_bytes }
    }
}

impl InsertPermit<'_> {
    pub fn reduce_size(&mut self, size_bytes: usize) {
        let released_bytes = std::mem::replace(&mut self.size_bytes, size_bytes) - size_bytes;
        self.owner.in_flight_bytes.set(self.owner.in_flight_bytes.get() - released_bytes);
        self.owner.release.notify_one();
    }

    pub fn record_acknowledgement(self, round_trip: Duration) {
        let InsertWindow { window, in_flight_bytes, .. } = self.owner;
        window.borrow_mut().record_acknowledgement(self.size_bytes, in_flight_bytes.get(), round_trip);
    }
}

impl Drop for InsertPermit<'_> {
    fn drop(&mut self) {
        self.reduce_size(0);
    }
}
