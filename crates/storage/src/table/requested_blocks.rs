//! Keeps a block for the retry of a non-blocking read, if the block cache may be too small to keep it.
//!
//! The caller of a failed non-blocking read lets a job repeat it, and then retries. Without this, it would never succeed.

use super::block::Block;
use super::cache::BlockKey;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Above the size of the definitions and of a schema. Whatever reads a larger row must use the result of its job.
const MAX_BLOCK_BYTES: u64 = 4 << 20;
const MAX_TOTAL_BYTES: usize = 12 << 20;
const MAX_REQUEST_COUNT: usize = 256;
/// After this many ticks without a read, a request ends.
const MAX_IDLE_TICK_COUNT: u8 = 5;

struct Request {
    key: BlockKey,
    /// `None` until a read has decoded it.
    block: Option<Arc<Block>>,
    idle_tick_count: u8,
}

/// The least recently read comes first.
#[derive(Default)]
pub(super) struct RequestedBlocks(Mutex<VecDeque<Request>>);

fn sum_memory_bytes(requests: &VecDeque<Request>) -> usize {
    requests.iter().filter_map(|request| request.block.as_deref()).map(Block::get_memory_bytes).sum()
}

/// Moves the request for `key` to the back.
fn renew_request(requests: &mut VecDeque<Request>, key: BlockKey) -> Option<&mut Request> {
    let request = requests.remove(requests.iter().position(|request| request.key == key)?)?;
    requests.push_back(Request { idle_tick_count: 0, ..request });
    requests.back_mut()
}

impl RequestedBlocks {
    fn lock_requests(&self) -> MutexGuard<'_, VecDeque<Request>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn find_block(&self, key: BlockKey) -> Option<Arc<Block>> {
        renew_request(&mut self.lock_requests(), key)?.block.clone()
    }

    /// Records that a non-blocking read has failed at a block that decodes to about `raw_bytes`.
    pub fn add_request(&self, key: BlockKey, raw_bytes: u64) {
        let mut requests = self.lock_requests();
        if raw_bytes <= MAX_BLOCK_BYTES && renew_request(&mut requests, key).is_none() {
            if requests.len() == MAX_REQUEST_COUNT {
                requests.pop_front();
            }
            requests.push_back(Request { key, block: None, idle_tick_count: 0 });
        }
    }

    /// Keeps `block` if it has a request.
    pub fn offer_block(&self, key: BlockKey, block: &Arc<Block>) {
        let mut requests = self.lock_requests();
        let Some(request) = renew_request(&mut requests, key) else { return };
        request.block = Some(block.clone());
        while sum_memory_bytes(&requests) > MAX_TOTAL_BYTES {
            let oldest_index = requests.iter().position(|request| request.block.is_some());
            requests.remove(oldest_index.expect("only blocks have memory"));
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        sum_memory_bytes(&self.lock_requests())
    }

    pub fn handle_tick(&self) {
        self.lock_requests().retain_mut(|request| {
            request.idle_tick_count += 1;
            request.idle_tick_count <= MAX_IDLE_TICK_COUNT
        });
    }
}
