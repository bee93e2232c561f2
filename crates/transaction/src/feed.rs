//! A shard's part of the region feed: the events of all its databases, in commit order.
//!
//! While one of the `subscriptions` covers its database, a statement captures `events` beside its writes, and the commit's own log entry appends them
//! to the `stored` segments. So they replicate and fail over with the commit. The `recorder` writes and expires them, the
//! `reader` serves a batch without keeping state, and the `eraser` removes the events of a dropped, moved or compacted
//! database.
//!
//! # Invariants
//! - From a subscription's `complete_time` on, each commit of its databases that has an event, and each change of their
//!   serving copies, has one record.
//! - A record's key is its time, which is at least every watermark that a read has reported before.
//! - A read has no event of a database that has left the shard before the shard knew of the reader's grants. The read stores
//!   their position first, so a replaced leader cannot serve it.
//! - A read has no event from the staging of a copy that precedes the reader's grants.
//! - A read fails if its position precedes `retained_time`. A subscription ends only once that has passed the positions of
//!   its consumers.

mod eraser;
mod events;
mod former_shards;
mod reader;
mod recorder;
mod server;
mod stored;
mod subscriptions;
mod withheld_events;

pub(crate) use events::FeedEvents;
pub(crate) use former_shards::{list_move_ages, write_former_shard};
pub(crate) use recorder::{EventParts, FeedRecorder};
pub(crate) use server::FeedServer;
