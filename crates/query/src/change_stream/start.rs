//! Starts the change history of a database that already has the definitions which require one.

use bytes::Bytes;
use hearthdb_base::CommitTime;
use hearthdb_document::Result;

use super::HistoryState;
use super::rows::{BatchId, CommitRow, HeadRow, RecordingStart, UnsealedCommit, decode_row, encode_row};
use crate::keyspace::METADATA_KEY;
use crate::metadata::Definitions;
use crate::statement::Statement;

impl Definitions {
    fn requires_recording(&self) -> bool {
        self.collections.iter().any(|record| record.requires_recording())
    }
}

/// Returns the writes of an empty commit at `time` that starts the history of a staged database, if it needs one.
/// `definitions` and `head_row` are its rows at `METADATA_KEY` and `HISTORY_HEAD_KEY`.
pub fn build_history_start(
    definitions: &[u8],
    head_row: Option<&[u8]>,
    time: CommitTime,
    (time_ms, random): (i64, u64),
) -> Result<Vec<(Bytes, Bytes)>> {
    let definitions = Definitions::decode(definitions)?;
    if !definitions.requires_recording() && definitions.history_state != HistoryState::Recording {
        return Ok(Vec::new());
    }
    let start = Some(RecordingStart { previous_time: time, was_empty: false });
    let draft = Some(CommitRow { batch: BatchId { time_ms, random }, start, ..CommitRow::default() });
    let row = encode_row(&HeadRow { draft, ..head_row.map_or(Ok(HeadRow::default()), decode_row)? });
    let commit = UnsealedCommit::decode_write(&row).expect("the row has a draft").seal_commit(None, time, u64::MAX);
    let definitions = Definitions { history_state: HistoryState::Recording, ..definitions }.encode()?;
    Ok(commit.rows.into_iter().chain([(Bytes::from_static(METADATA_KEY), definitions.into())]).collect())
}

impl Statement<'_> {
    /// Repairs a database that was restored from the archive before cluster version 5.
    pub fn start_required_recording(&self) -> Result<()> {
        let is_required = !self.context.is_staged && self.borrow_metadata().borrow_owner().requires_recording();
        if is_required { self.start_recording() } else { Ok(()) }
    }
}
