//! Reads one batch of a change stream. The front keeps the stream's command and position, and sends both with each read.

use std::hash::BuildHasher;

use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_document::{CommandError, Document, ErrorCode, IndexName, Result, Value, Writer};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::RETENTION_OPTION;
use super::event::{EventFormatter, EventOrigin};
use super::options::{StreamOptions, StreamStart};
use super::pipeline::{EventPipeline, with_event_pipeline};
use super::rows::{
    CommitRow, Event, EventKind, HistoryEnd, build_commit_key, build_commit_range, build_event_range,
    decode_commit_key, decode_event_key, decode_row, encode_row, measure_event,
};
use super::token::{Phase, ResumeToken};
use crate::StatementOutput;
use crate::cursor::MAX_RESULT_BYTES;
use crate::statement::Statement;

/// A batch ends once it has examined or returned this much, which bounds the time and memory of one read.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// It also ends after this much estimated work, so that a slow pipeline answers within the front's timeout.
const MAX_BATCH_WORK_NS: u64 = 100_000_000;
/// A front computes the events of a dropped database, with little time.
const MAX_DROP_BATCH_SIZE: usize = 100;

/// The collections of a database, for the `drop` events that no history outlasts its drop to provide.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CollectionNames {
    pub hash: u64,
    pub names: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeRequest {
    pub database: DatabaseId,
    /// `None` for the first batch, which starts where the command says.
    pub position: Option<ResumeToken>,
    /// That of a `getMore`.
    pub batch_size: usize,
    /// `CollectionNames::hash` of the names that the front has.
    pub collections_hash: u64,
    /// Set once the database is gone. The read then needs no keyspace.
    pub dropped_database: Option<DroppedDatabase>,
}

/// What a front knows about a database that no longer exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DroppedDatabase {
    /// Those at the stream's last batch.
    pub collection_names: Vec<String>,
    /// The result of `encode_history_end`, or empty if the database's last shard has not reported it.
    pub history_end: Vec<u8>,
}

/// What a front needs to know about a batch.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ChangeBatch {
    /// `None` while the database does not record its changes yet. The reply is then void, and the read must be repeated.
    pub position: Option<ResumeToken>,
    pub event_count: usize,
    /// The stream has read the whole history.
    pub is_caught_up: bool,
    /// The stream has been invalidated.
    pub is_closed: bool,
    /// Set if they differ from `ChangeRequest::collections_hash`.
    pub collections: Option<CollectionNames>,
}

impl ChangeRequest {
    pub fn encode_request(&self) -> Bytes {
        encode_row(self)
    }
}

impl ChangeBatch {
    /// Splits the output of `read_changes` into the batch's state and the client's reply.
    pub fn decode_output(output: &[u8]) -> Result<(Self, &[u8])> {
        let output = Document::new(output);
        match (output.get("batch"), output.get("reply")) {
            (Value::Binary(_, batch), Value::Document(reply)) => Ok((decode_row(batch)?, reply.as_bytes())),
            _ => Err(CommandError::new(
                ErrorCode::from_number(output.get("code").as_integer().unwrap_or(1) as i32),
                output.get("errmsg").as_str().unwrap_or_default(),
            )),
        }
    }

    /// Returns whether nothing but a further commit would make a repetition of the read useful.
    pub fn awaits_commit(&self) -> bool {
        self.is_caught_up && self.event_count == 0 && !self.is_closed && self.collections.is_none()
    }

    fn finish_output(&self, mut output: Writer) -> StatementOutput {
        output.append("batch", Value::Binary(0, &encode_row(self)));
        StatementOutput::from_reply(output)
    }
}

fn build_lost_history_error(cause: &str) -> CommandError {
    build_error!(
        ChangeStreamHistoryLost,
        "the change stream cannot continue without a gap: {cause}; open a new stream, then read the documents again"
    )
}

fn build_trimmed_error() -> CommandError {
    build_lost_history_error(&format!(
        "its next event is older than {RETENTION_OPTION}, has exceeded the size limit of the history, or was erased by \
         compact, or its commit was lost in a quorum override"
    ))
}

fn build_unrecorded_error() -> CommandError {
    build_lost_history_error(&format!(
        "the database did not record its changes then, because it had neither a stream nor {RETENTION_OPTION}"
    ))
}

/// `request` is an encoded `ChangeRequest`.
pub(crate) fn read_batch(statement: &Statement<'_>, command: Document<'_>, request: &[u8]) -> Result<StatementOutput> {
    let (request, context) = (decode_row::<ChangeRequest>(request)?, statement.context);
    statement.environment.charge_work(2000 + command.as_bytes().len())?;
    let options = StreamOptions::parse(command, context.database_name)?;
    if let Some(name) = options.collection_name.filter(|_| request.position.is_none())
        && statement.borrow_metadata().find_collection(name).is_some_and(|collection| collection.is_view)
    {
        return Err(crate::view::build_view_error(name));
    }
    with_event_pipeline(statement, &options, |pipeline| {
        let from_time = |time| ResumeToken::from_time(time, request.database, context.database_name);
        let position = request.position.or(match options.start {
            StreamStart::Now | StreamStart::FeedToken(_) => None,
            StreamStart::Time(time) => Some(from_time(time)),
            StreamStart::Token(token) => Some(token),
            StreamStart::Creation { .. } => Some(from_time(CommitTime::default())),
        });
        let (array_name, batch_size) = match request.position {
            None => ("firstBatch", options.first_batch_size),
            Some(_) => ("nextBatch", request.batch_size),
        };
        let mut output = Writer::with_capacity(512);
        let starts = [output.begin_document("reply"), output.begin_document("cursor"), output.begin_array(array_name)];
        let mut reader = Reader {
            statement: pipeline.statement,
            options: pipeline.options,
            pipeline,
            output,
            position: position.unwrap_or_else(|| from_time(CommitTime::default())),
            batch_size,
            examined_bytes: 0,
            max_work_ns: statement.environment.get_reported_work_ns() + MAX_BATCH_WORK_NS,
            batch: ChangeBatch::default(),
        };
        let result = match &request.dropped_database {
            Some(dropped) => reader.append_drop_events(dropped, request.position.is_some()),
            None if !statement.is_recording_changes() && reader.position.nonce != 0 => Err(build_unrecorded_error()),
            None if !statement.is_recording_changes() => {
                statement.request_recording()?;
                return Ok(
                    ChangeBatch { is_caught_up: true, ..ChangeBatch::default() }.finish_output(build_empty_reply())
                );
            }
            None => reader.read_history(position.is_none(), request.collections_hash),
        };
        // The client first gets the events before the failed one, and the error with its next batch.
        result.or_else(|error| if reader.batch.event_count > 0 { Ok(()) } else { Err(error) })?;
        Ok(reader.finish_batch(starts))
    })
}

fn build_empty_reply() -> Writer {
    let mut output = Writer::default();
    output.append("reply", Document::EMPTY);
    output
}

struct Reader<'s, 'a> {
    statement: &'s Statement<'a>,
    options: &'s StreamOptions<'s>,
    pipeline: &'s EventPipeline<'s, 'a>,
    output: Writer,
    /// Every event up to here is in `output` or in an earlier batch, or is filtered out.
    position: ResumeToken,
    batch_size: usize,
    examined_bytes: usize,
    /// The budget excludes the parsing of the pipeline, so every batch examines an event.
    max_work_ns: u64,
    batch: ChangeBatch,
}

impl Reader<'_, '_> {
    fn is_full(&self) -> bool {
        self.batch.is_closed
            || self.batch.event_count >= self.batch_size
            || self.examined_bytes.max(self.output.get_size_bytes()) >= MAX_BATCH_BYTES
            || self.statement.environment.get_reported_work_ns() >= self.max_work_ns
    }

    fn finish_batch(self, [reply_start, cursor_start, array_start]: [usize; 3]) -> StatementOutput {
        let (mut output, context) = (self.output, self.statement.context);
        output.end_container(array_start);
        output.append("postBatchResumeToken", self.position.encode_token().as_value());
        output.append("id", if self.batch.is_closed { 0 } else { context.cursor_id });
        let collection_name = self.options.collection_name.unwrap_or("$cmd.aggregate");
        output.append_concatenation("ns", &[context.database_name, ".", collection_name]);
        output.end_container(cursor_start);
        output.append("ok", 1.0);
        output.end_container(reply_start);
        ChangeBatch { position: Some(self.position), ..self.batch }.finish_output(output)
    }

    /// With `starts_at_head`, skips the existing history.
    fn read_history(&mut self, starts_at_head: bool, collections_hash: u64) -> Result<()> {
        let (statement, keyspace) = (self.statement, self.statement.keyspace);
        statement.request_recording()?;
        self.list_collections(collections_hash)?;
        let end = statement.read_head_row()?.head.get_end();
        if starts_at_head {
            (self.position.time, self.position.offset, self.position.nonce) = (end.time, end.offset, end.nonce);
        }
        if self.position.phase >= Phase::DroppingDatabase {
            return Err(build_lost_history_error("its database was dropped, and has returned from an older state"));
        }
        self.append_pending_invalidation()?;
        let ResumeToken { time, offset, nonce, .. } = self.position;
        if (HistoryEnd { time, offset, nonce }) == end {
            self.batch.is_caught_up = true;
            return Ok(());
        }
        let mut is_contiguous = nonce != 0;
        if is_contiguous {
            let commit = keyspace.get(&build_commit_key(time))?.map(|row| decode_row::<CommitRow>(&row)).transpose()?;
            let commit = commit.filter(|commit| commit.get_nonce() == nonce).ok_or_else(build_trimmed_error)?;
            if !self.read_commit(time, &commit, offset)? {
                return Ok(());
            }
        } else {
            let mut earlier_commits = build_commit_range(CommitTime::default(), time);
            keyspace.visit_rows(&mut earlier_commits, true, 1, |key, _| {
                if !decode_commit_key(key).is_known_to_precede(time) {
                    return Err(build_lost_history_error(
                        "the clocks of its shard disagreed at the last commit before its start time, which may be later",
                    ));
                }
                is_contiguous = true;
                Ok(false)
            })?;
        }
        let mut range = build_commit_range(if nonce == 0 { time } else { time.get_successor() }, CommitTime(u64::MAX));
        let mut is_complete = true;
        keyspace.visit_rows(&mut range, false, usize::MAX, |key, row| {
            let commit = decode_row::<CommitRow>(&row)?;
            match (commit.start, self.position) {
                (None, _) if is_contiguous => {}
                (None, _) => return Err(build_trimmed_error()),
                (Some(start), ResumeToken { nonce: 0, time: CommitTime(0), .. }) if start.was_empty => {}
                (Some(start), ResumeToken { nonce: 0, time, .. }) if start.previous_time.is_known_to_precede(time) => {}
                (Some(_), _) => return Err(build_unrecorded_error()),
            }
            (is_contiguous, self.examined_bytes) = (true, self.examined_bytes + row.len());
            is_complete = self.read_commit(decode_commit_key(key), &commit, 0)?;
            Ok(is_complete)
        })?;
        self.batch.is_caught_up = is_complete;
        Ok(())
    }

    fn list_collections(&mut self, known_hash: u64) -> Result<()> {
        if self.options.collection_name.is_some() {
            return Ok(());
        }
        let metadata = self.statement.get_metadata();
        let names = metadata.get_records().iter().map(|record| &record.name);
        self.statement.environment.charge_work(50 * names.len())?;
        let hash = names.clone().fold(0, |hash, name| FxBuildHasher.hash_one((hash, name)));
        self.batch.collections =
            (hash != known_hash).then(|| CollectionNames { hash, names: names.cloned().collect() });
        Ok(())
    }

    /// Reads the events after `offset`, and returns whether the batch had space for all of them.
    fn read_commit(&mut self, time: CommitTime, commit: &CommitRow, mut offset: u32) -> Result<bool> {
        let (statement, nonce) = (self.statement, commit.get_nonce());
        if offset < commit.size_bytes && statement.has_commit_expired(time, commit) {
            return Err(build_trimmed_error());
        }
        if self.is_full() {
            return Ok(false);
        }
        // A position inside another commit ends with a whole event, so its `ordinal` is 0.
        let build_token =
            |position, offset| ResumeToken { time, offset, nonce, phase: Phase::Active, ordinal: 0, ..position };
        if commit.size_bytes == 0 {
            self.position = build_token(self.position, 0);
        }
        let (origin, mut has_capacity) = (EventOrigin { time, transaction: commit.transaction }, true);
        statement.keyspace.visit_rows(&mut build_event_range(commit, offset), false, usize::MAX, |key, row| {
            let [start, end] = [offset, decode_event_key(key)].map(|offset| build_token(self.position, offset));
            if start.offset as usize + measure_event(&row) != end.offset as usize {
                return Err(build_trimmed_error());
            }
            self.examined_bytes += measure_event(&row);
            let event = decode_row::<Event<'_>>(&row)?;
            let removes_collection =
                self.options.collection_name.is_some() && matches!(event.kind, EventKind::Drop | EventKind::Rename);
            if event.is_visible(self.options) {
                let phase = if removes_collection { Phase::CollectionRemoved } else { Phase::Active };
                has_capacity = self.append_event(&event, origin, start, ResumeToken { phase, ..end })?;
                self.append_pending_invalidation()?;
            } else {
                self.position = end;
            }
            (offset, has_capacity) = (end.offset, has_capacity && !self.is_full());
            Ok(has_capacity)
        })?;
        if has_capacity && offset != commit.size_bytes { Err(build_trimmed_error()) } else { Ok(has_capacity) }
    }

    fn append_pending_invalidation(&mut self) -> Result<()> {
        if self.position.phase != Phase::CollectionRemoved || self.options.collection_name.is_none() {
            return Ok(());
        }
        if self.batch.event_count < self.batch_size {
            self.append_invalidation(self.position.time, Phase::CollectionInvalidated)?;
        }
        Ok(())
    }

    /// The stream ends even if its pipeline removes the event.
    fn append_invalidation(&mut self, time: CommitTime, phase: Phase) -> Result<()> {
        let (origin, token) = (EventOrigin { time, transaction: None }, ResumeToken { phase, ..self.position });
        self.batch.is_closed = self.append_event(&Event::new(EventKind::Invalidate, ""), origin, token, token)?;
        // No later event may pass an `invalidate` that has not fit.
        self.examined_bytes = MAX_BATCH_BYTES;
        Ok(())
    }

    /// Appends the events that end the stream of a database that no longer exists. With `has_read_history`, an earlier
    /// batch has found the position within the recorded history.
    fn append_drop_events(&mut self, dropped: &DroppedDatabase, has_read_history: bool) -> Result<()> {
        let (ResumeToken { time, offset, nonce, phase, .. }, collection_names) =
            (self.position, &dropped.collection_names);
        // A stream from a start time keeps that position until it has read a commit.
        let is_caught_up = decode_row::<HistoryEnd>(&dropped.history_end).is_ok_and(|end| {
            end == HistoryEnd { time, offset, nonce }
                || (has_read_history && nonce == 0 && end.time.is_known_to_precede(time))
        });
        if phase < Phase::DroppingDatabase && !is_caught_up {
            // The `invalidate` of a collection directly follows its removal, whatever the database did afterwards.
            self.append_pending_invalidation()?;
            if self.position.phase != phase {
                return Ok(());
            }
            return Err(build_lost_history_error(
                "its database was dropped or replaced by a restore, which has deleted any events that it had not read",
            ));
        }
        let time = CommitTime::from_unix_ms(self.statement.context.now_ms).max(self.position.time.get_successor());
        self.batch_size = self.batch_size.min(MAX_DROP_BATCH_SIZE);
        for _ in 0..MAX_DROP_BATCH_SIZE {
            if self.is_full() {
                break;
            }
            let position = self.position;
            let drop_count = if position.phase == Phase::DroppingDatabase { position.ordinal } else { 0 };
            let (kind, name, phase) =
                match (self.options.collection_name, collection_names.get(usize::from(drop_count))) {
                    _ if position.phase >= Phase::DatabaseDropped => {
                        return self.append_invalidation(time, Phase::DatabaseInvalidated);
                    }
                    (Some(_), _) if position.phase == Phase::CollectionRemoved => {
                        return self.append_invalidation(time, Phase::DatabaseInvalidated);
                    }
                    (Some(name), _) => (EventKind::Drop, name, Phase::DatabaseDropped),
                    (None, Some(name)) => (EventKind::Drop, name.as_str(), Phase::DroppingDatabase),
                    (None, None) => (EventKind::DropDatabase, "", Phase::DatabaseDropped),
                };
            let token = ResumeToken { phase, ordinal: drop_count.saturating_add(1), ..position };
            self.append_event(&Event::new(kind, name), EventOrigin { time, transaction: None }, token, token)?;
        }
        Ok(())
    }

    /// Passes the event between `start` and `end` through the pipeline. Returns whether the position has reached `end`.
    fn append_event(
        &mut self,
        event: &Event<'_>,
        origin: EventOrigin,
        start: ResumeToken,
        end: ResumeToken,
    ) -> Result<bool> {
        let (statement, options, pipeline, token) = (self.statement, self.options, self.pipeline, end.encode_token());
        let format_event = |skips_lookup| -> Result<Bytes> {
            let formatter =
                EventFormatter { statement, options, database_name: statement.context.database_name, skips_lookup };
            Ok(formatter.format_event(event, origin, &token)?.into_bytes().into())
        };
        let (index, has_lookup) = (usize::from(self.position.ordinal), pipeline.has_lookup(event));
        let fragments = if has_lookup && index > 0 {
            pipeline.continue_lookup_event(self.position, format_event, (start, end))?
        } else {
            let document = format_event(false)?;
            self.examined_bytes += document.len().saturating_sub(event.document.len() + event.previous.len());
            match pipeline.filter_event(event, document, &token)? {
                None => {
                    self.position = end;
                    return Ok(true);
                }
                Some(result) if !pipeline.should_split(&result) => return self.try_append_document(&result, end),
                Some(result) if has_lookup => {
                    pipeline.split_lookup_event(&result, format_event(true)?, (start, end))?
                }
                Some(result) => pipeline.split_event(&result, (start, end))?,
            }
        };
        let Some((token, fragment)) = fragments.get(index) else {
            fail!(
                ChangeStreamFatalError,
                "the resume token follows fragment {index} of an event, but these options and stages give it {} fragments",
                fragments.len()
            );
        };
        self.try_append_document(fragment, *token)?;
        Ok(self.position == end)
    }

    fn try_append_document(&mut self, document: &[u8], token: ResumeToken) -> Result<bool> {
        self.pipeline.check_event_size(document.len())?;
        if self.batch.event_count > 0 && self.output.get_size_bytes() + document.len() > MAX_RESULT_BYTES {
            return Ok(false);
        }
        self.statement.environment.reserve_reply_memory(document.len() + 8)?;
        self.output.reserve(document.len() + 512);
        self.output.append(IndexName::new(self.batch.event_count), Document::new(document));
        (self.position, self.batch.event_count) = (token, self.batch.event_count + 1);
        Ok(true)
    }
}
