//! An in-memory database, and a generator of commands from a grammar.

// Each test binary uses a different part of this module.
#![allow(dead_code)]

pub mod grammar;

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use bson::{Bson, Document, doc};
use bytes::Bytes;
use hearthdb_base::cluster_version::{SUPPORTED_VERSIONS, set_thread_version};
use hearthdb_query::{Interrupt, KeyValueAccess, Maintenance, QueryCache, StatementContext, StatementOutput};

/// Parses JSON5 with MongoDB's extended JSON types.
pub fn parse_json(text: &str) -> Bson {
    let json: serde_json::Value = json5::from_str(text).unwrap_or_else(|error| panic!("{error}: {text}"));
    json.try_into().unwrap_or_else(|error| panic!("{error}: {text}"))
}

pub fn parse_document(text: &str) -> Document {
    parse_json(text).as_document().unwrap().clone()
}

#[derive(Default)]
pub struct MemoryKeyspace {
    pub rows: BTreeMap<Bytes, Bytes>,
    /// The rows that the latest statement has read, including missing ones.
    pub read_count: usize,
    /// The keys on which the statements depend, as the transaction layer records them, while it is set.
    pub read_ranges: Option<Vec<Range<Bytes>>>,
    /// The latest statement's writes, each with the value that it replaced.
    pub undo_log: Vec<(Bytes, Option<Bytes>)>,
    /// The length of `undo_log` at the latest savepoint.
    pub savepoint: usize,
    pub work_us: u64,
    pub max_work_us: Option<u64>,
    pub rejects_blocking_calls: bool,
    /// For a test that counts calls.
    pub has_full_batches: bool,
    /// The reads that an excerpt has served.
    pub excerpt_count: usize,
    /// The row at `UNRECORDED_DELETION_KEY`, which is kept apart so that `rows` has only definitions and data.
    pub unrecorded_deletion_row: Option<Bytes>,
    /// The values of `unrecorded_deletion_row` that the latest statement has replaced.
    pub unrecorded_deletion_undo_log: Vec<Option<Bytes>>,
    /// The length of `unrecorded_deletion_undo_log` at the latest savepoint.
    pub unrecorded_deletion_savepoint: usize,
}

const UNRECORDED_DELETION_KEY: &[u8] = &[0x00, 0x09];

impl KeyValueAccess for MemoryKeyspace {
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        if key == UNRECORDED_DELETION_KEY {
            return Ok(self.unrecorded_deletion_row.clone());
        }
        self.read_count += 1;
        if let Some(ranges) = &mut self.read_ranges {
            ranges.push(Bytes::copy_from_slice(key)..[key, &[0]].concat().into());
        }
        Ok(self.rows.get(key).cloned())
    }

    fn get_excerpt(&mut self, key: &[u8], is_sufficient: &dyn Fn(&[u8]) -> bool) -> Result<Option<Bytes>, Interrupt> {
        Ok(self.get(key)?.map(|value| {
            let excerpt = hearthdb_query::build_excerpt(key, &value).filter(|excerpt| is_sufficient(excerpt));
            self.excerpt_count += usize::from(excerpt.is_some());
            excerpt.map_or(value, Bytes::from)
        }))
    }

    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        reverse: bool,
        limit: usize,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<(), Interrupt> {
        let range = self.rows.range::<[u8], _>((Bound::Included(start), Bound::Excluded(end)));
        let range = range.map(|(key, value)| (key.clone(), value.clone())).inspect(|_| self.read_count += 1);
        if reverse {
            rows.extend(range.rev().take(limit))
        } else {
            rows.extend(range.take(limit))
        }
        let Some(ranges) = &mut self.read_ranges else { return Ok(()) };
        let (start, end) = (Bytes::copy_from_slice(start), Bytes::copy_from_slice(end));
        ranges.push(match rows.last().filter(|_| rows.len() == limit) {
            Some((last_key, _)) if reverse => last_key.clone()..end,
            Some((last_key, _)) => start..[&last_key[..], &[0]].concat().into(),
            None => start..end,
        });
        Ok(())
    }

    /// Without `has_full_batches` it returns one row, so that a caller that takes a short batch for the end of its range loses the others.
    fn scan_batch(
        &mut self,
        start: &[u8],
        end: &[u8],
        reverse: bool,
        limit: usize,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<bool, Interrupt> {
        let (initial_row_count, limit) = (rows.len(), if self.has_full_batches { limit } else { 1 });
        self.scan(start, end, reverse, limit, rows).map(|()| rows.len() - initial_row_count < limit)
    }

    fn put(&mut self, key: Bytes, value: Bytes) -> Result<(), Interrupt> {
        if key == UNRECORDED_DELETION_KEY {
            self.unrecorded_deletion_undo_log.push(self.unrecorded_deletion_row.replace(value));
            return Ok(());
        }
        self.undo_log.push((key.clone(), self.rows.insert(key, value)));
        Ok(())
    }

    fn delete(&mut self, key: Bytes) -> Result<(), Interrupt> {
        self.undo_log.push((key.clone(), self.rows.remove(&key)));
        Ok(())
    }

    fn set_savepoint(&mut self) {
        self.savepoint = self.undo_log.len();
        self.unrecorded_deletion_savepoint = self.unrecorded_deletion_undo_log.len();
    }

    fn roll_back_to_savepoint(&mut self) {
        if let Some(replaced) = self.unrecorded_deletion_undo_log.drain(self.unrecorded_deletion_savepoint..).next() {
            self.unrecorded_deletion_row = replaced;
        }
        for (key, replaced) in self.undo_log.drain(self.savepoint..).rev() {
            match replaced {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
    }

    fn begin_blocking_call(&mut self) -> Result<(), Interrupt> {
        if self.rejects_blocking_calls { Err(Interrupt) } else { Ok(()) }
    }

    fn charge_work_ns(&mut self, duration_ns: u64) -> Result<(), Interrupt> {
        self.work_us += duration_ns / 1000;
        if self.max_work_us.is_some_and(|limit| self.work_us > limit) { Err(Interrupt) } else { Ok(()) }
    }
}

impl MemoryKeyspace {
    pub fn begin_statement(&mut self) {
        (self.read_count, self.work_us) = (0, 0);
        self.undo_log.clear();
        self.unrecorded_deletion_undo_log.clear();
        self.unrecorded_deletion_savepoint = 0;
    }

    /// Returns whether the latest statement conflicts with one that has read `ranges`.
    pub fn has_written_to(&self, ranges: &[Range<Bytes>]) -> bool {
        self.undo_log.iter().any(|(key, _)| ranges.iter().any(|range| range.contains(key)))
    }

    /// Gives the index entries the values of format versions 1 and 2, which are their documents' keys.
    pub fn remove_entry_headers(&mut self) {
        for (key, value) in self.rows.clone().into_iter().filter(|(_, value)| value.first() == Some(&0)) {
            let tag_count = value[1..].iter().position(|tag| tag & 0x80 == 0).map_or(0, |index| index + 1);
            if self.rows.contains_key(&value[1 + tag_count..]) {
                self.rows.insert(key, value.slice(1 + tag_count..));
            }
        }
    }

    pub fn roll_back_statement(&mut self) {
        (self.savepoint, self.unrecorded_deletion_savepoint) = (0, 0);
        self.roll_back_to_savepoint();
    }
}

/// Something that serves commands for one database.
pub trait Server {
    fn send_command(&mut self, command: &Document) -> Document;

    /// Like `send_command`, but replaces a cursor with `{results: [...]}` from all its batches.
    fn run_to_completion(&mut self, command: &Document) -> Document {
        let mut reply = self.send_command(command);
        let mut results = Vec::new();
        while let Ok(cursor) = reply.get_document("cursor") {
            results.extend_from_slice(cursor.get_array("firstBatch").or(cursor.get_array("nextBatch")).unwrap());
            let (_, collection_name) = cursor.get_str("ns").unwrap().split_once('.').unwrap();
            reply = match cursor.get_i64("id").unwrap() {
                0 => return doc! { "results": results },
                id => self.send_command(&doc! { "getMore": id, "collection": collection_name, "batchSize": 3 }),
            };
        }
        reply
    }
}

pub struct Database {
    pub keyspace: MemoryKeyspace,
    pub cache: QueryCache,
    pub context: StatementContext<'static>,
    pub cursor: Option<hearthdb_query::Cursor>,
    pub maintenance: Option<Maintenance>,
}

impl Default for Database {
    fn default() -> Self {
        set_thread_version(SUPPORTED_VERSIONS.max);
        let context = StatementContext { database_name: "test", cursor_id: 7, ..StatementContext::default() };
        Self {
            keyspace: MemoryKeyspace::default(),
            cache: QueryCache::default(),
            context,
            cursor: None,
            maintenance: None,
        }
    }
}

impl Database {
    /// Runs a command as the transaction layer does, but only one step of it.
    pub fn execute_command(&mut self, command: &Document) -> Result<StatementOutput, Interrupt> {
        let Self { keyspace, cache, context, cursor, maintenance } = self;
        context.random_seed += 1;
        keyspace.begin_statement();
        let encoded = command.to_vec().unwrap();
        let output = match cursor.take().filter(|_| command.contains_key("getMore")) {
            Some(cursor) => hearthdb_query::continue_cursor(keyspace, cache, context, &cursor, &encoded),
            None => hearthdb_query::execute_statement(keyspace, cache, context, &encoded),
        };
        match &output {
            Ok(output) if output.keeps_writes => {
                (*cursor, *maintenance) = (output.cursor.clone(), output.maintenance.max(*maintenance))
            }
            _ => keyspace.roll_back_statement(),
        }
        output
    }

    /// Runs one step of the requested maintenance, and returns whether there was a request.
    pub fn run_maintenance_step(&mut self) -> bool {
        let Some(maintenance) = self.maintenance.take() else { return false };
        self.context.random_seed += 1;
        self.keyspace.begin_statement();
        let output =
            hearthdb_query::run_maintenance(&mut self.keyspace, &mut self.cache, &self.context, maintenance).unwrap();
        assert!(!output.failed);
        self.maintenance = output.maintenance;
        true
    }

    /// Runs one step of a schema's adoption.
    pub fn run_schema_step(&mut self, collections: &[u8]) -> StatementOutput {
        self.keyspace.begin_statement();
        let output =
            hearthdb_query::apply_schema(&mut self.keyspace, &mut self.cache, &self.context, collections).unwrap();
        if !output.keeps_writes {
            self.keyspace.roll_back_statement();
        }
        self.maintenance = self.maintenance.max(output.maintenance);
        output
    }

    /// Runs all steps of a schema's adoption. Returns their number, or the error.
    pub fn adopt_schema(&mut self, collections: &[u8]) -> Result<usize, Document> {
        let mut steps = std::iter::repeat_with(|| self.run_schema_step(collections)).zip(1..);
        let (output, step_count) = steps.find(|(output, _)| !output.is_unfinished).unwrap();
        if output.failed { Err(Document::from_reader(&output.reply[..]).unwrap()) } else { Ok(step_count) }
    }

    pub fn finish_maintenance(&mut self) {
        while self.run_maintenance_step() {}
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub fn run_command(&mut self, command: &str) -> Document {
        let reply = self.run_to_completion(&parse_document(command));
        assert!(!reply.contains_key("code") && !reply.contains_key("writeErrors"), "{command} failed: {reply}");
        reply
    }

    #[track_caller]
    pub fn check_results(&mut self, command: &str, expected_results: &str) {
        assert_eq!(self.run_command(command).get("results"), Some(&parse_json(expected_results)), "{command}");
    }

    /// Checks the error of a command, or its first write error.
    #[track_caller]
    pub fn check_error(&mut self, command: &str, expected_code: i32, expected_text: &str) {
        let reply = self.run_to_completion(&parse_document(command));
        let error = reply.get_array("writeErrors").map_or(&reply, |errors| errors[0].as_document().unwrap());
        assert_eq!(error.get_i32("code").ok(), Some(expected_code), "{command}: {reply}");
        assert!(error.get_str("errmsg").unwrap().contains(expected_text), "{command}: {reply}");
    }
}

impl Server for Database {
    fn send_command(&mut self, command: &Document) -> Document {
        let mut steps = std::iter::repeat_with(|| self.execute_command(command).expect("the work limit was exceeded"));
        let output = steps.find(|output| !output.is_unfinished).unwrap();
        let reply = Document::from_reader(&output.reply[..]).unwrap();
        let is_ok = reply.get_f64("ok").unwrap() == 1.0;
        assert!(output.keeps_writes == is_ok || (output.keeps_writes && command.contains_key("createIndexes")));
        assert_eq!(output.failed, !is_ok || reply.contains_key("writeErrors"));
        reply
    }
}
