//! A row can be a slice of a much larger storage block, so whatever keeps many results must not keep their rows.

mod support;

use std::sync::Arc;

use bytes::Bytes;
use hearthdb_query::{Interrupt, KeyValueAccess};
use support::{Database, MemoryKeyspace, parse_document};

const DOCUMENT_COUNT: usize = 5000;
/// A scan holds one batch of at most 1,024 rows, and a join has two scans.
const MAX_LIVE_ROW_COUNT: usize = 2100;

struct CountedRow {
    row: Bytes,
    _counter: Arc<()>,
}

impl AsRef<[u8]> for CountedRow {
    fn as_ref(&self) -> &[u8] {
        &self.row
    }
}

struct CountingKeyspace {
    keyspace: MemoryKeyspace,
    counter: Arc<()>,
    peak_row_count: usize,
}

impl KeyValueAccess for CountingKeyspace {
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        self.keyspace.get(key)
    }

    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        reverse: bool,
        limit: usize,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<(), Interrupt> {
        self.keyspace.scan(start, end, reverse, limit, rows)?;
        for (_, value) in rows {
            *value = Bytes::from_owner(CountedRow { row: value.clone(), _counter: self.counter.clone() });
        }
        self.peak_row_count = self.peak_row_count.max(Arc::strong_count(&self.counter));
        Ok(())
    }

    fn put(&mut self, _key: Bytes, _value: Bytes) -> Result<(), Interrupt> {
        Err(Interrupt)
    }

    fn delete(&mut self, _key: Bytes) -> Result<(), Interrupt> {
        Err(Interrupt)
    }

    fn set_savepoint(&mut self) {}

    fn roll_back_to_savepoint(&mut self) {}

    fn charge_work_ns(&mut self, _duration_ns: u64) -> Result<(), Interrupt> {
        Ok(())
    }
}

#[test]
fn release_rows_of_retained_results() {
    let mut database = Database::default();
    let documents = Vec::from_iter((0..DOCUMENT_COUNT).map(|day| format!("{{day: {day}}}"))).join(",");
    database.run_command(&format!("{{insert: 'notes', documents: [{documents}]}}"));
    let Database { keyspace, mut cache, context, .. } = database;
    let mut keyspace = CountingKeyspace { keyspace, counter: Arc::default(), peak_row_count: 0 };
    let pipelines = [
        "{$unionWith: 'notes'}",
        "{$unionWith: 'notes'}, {$sort: {day: 1}}",
        "{$sample: {size: 5000}}",
        "{$setWindowFields: {sortBy: {day: 1}, output: {rank: {$rank: {}}}}}",
        "{$lookup: {from: 'notes', localField: 'day', foreignField: 'day', as: 'same'}}",
    ];
    let aggregations = pipelines.map(|stages| format!("{{aggregate: 'notes', pipeline: [{stages}], cursor: {{}}}}"));
    for command in aggregations.iter().map(String::as_str).chain(["{find: 'notes', sort: {day: -1}}"]) {
        let encoded = parse_document(command).to_vec().unwrap();
        let output = hearthdb_query::execute_statement(&mut keyspace, &mut cache, &context, &encoded).unwrap();
        assert!(output.cursor.is_some(), "{command}");
        assert_eq!(Arc::strong_count(&keyspace.counter), 1, "{command}");
        assert!(keyspace.peak_row_count <= MAX_LIVE_ROW_COUNT, "{command}: peak_row_count={}", keyspace.peak_row_count);
    }
}
