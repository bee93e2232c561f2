//! The change history of a database, and the change streams that read it.
//!
//! The history is a set of `rows` in the database's own keyspace, so it replicates, fails over and moves with the
//! documents. A statement `capture`s its events as ordinary writes, which savepoints, repairs and multipart commits
//! therefore cover. Their keys name a batch, not a time. The leader adds the row that orders the batch when it proposes
//! the commit. A `reader` keeps no state: its position is a resume `token`.
//!
//! # Invariants
//! - In `HistoryState::Recording`, each change of a document or a definition has an event in its commit.
//!   Every statement reads the definitions, so a transaction that overlaps the start of recording is repaired or aborted.
//! - The times of the commit rows increase strictly in commit order, across terms and moves.
//! - `retention` deletes commits oldest first, and keeps the row of the last one that it has trimmed. A position is valid
//!   only while its commit has a row, so a reader detects every gap.
//! - Every unrecorded change follows a commit row that no stream can read. A stream whose position is the last head of a
//!   dropped database has therefore missed nothing.

mod capture;
mod event;
mod feed;
mod options;
mod pipeline;
mod reader;
mod retention;
mod rows;
mod start;
mod token;
mod update_description;

pub(crate) use capture::{UpdateKind, check_stream_options, merge_stream_options};
pub use feed::{
    FeedFormatter, FeedNotice, FeedOptions, FeedOrigin, FeedPartition, format_feed, is_feed, parse_feed_options,
};
pub use options::{find_resumed_database, is_change_stream};
pub(crate) use reader::read_batch;
pub use reader::{ChangeBatch, ChangeRequest, CollectionNames, DroppedDatabase};
pub use rows::{HISTORY_HEAD_KEY, HistoryHead, SealedCommit, UnsealedCommit, encode_history_end};
use serde::{Deserialize, Serialize};
pub use start::build_history_start;
pub use token::ResumeToken;

/// Part of the definitions, so a database without a history reads none of its rows. The order of the variants is stored.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum HistoryState {
    #[default]
    Absent,
    Recording,
    /// Recording has stopped, and events remain to be deleted.
    Deleting,
}

/// The options of a collection, which `create`, `collMod` and a schema can set.
pub(crate) const STREAM_OPTIONS: [&str; 2] = [IMAGES_OPTION, RETENTION_OPTION];
const IMAGES_OPTION: &str = "changeStreamPreAndPostImages";
const RETENTION_OPTION: &str = "changeStreamRetentionSeconds";
