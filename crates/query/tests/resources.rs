//! Runs expensive statements at several sizes, and checks what they tell their caller about time and memory.
//!
//! The assertions use allocations, which are deterministic. `--nocapture` also prints the longest real time between two
//! calls of `KeyValueAccess`. `ELEMENT_COUNTS=3000,900000` chooses other sizes.

#![expect(clippy::disallowed_methods, reason = "real time is only printed")]

mod support;

use std::time::{Duration, Instant};

use bson::{Bson, Document, bson, doc};
use bytes::Bytes;
use hearthdb_fuzz::allocations::{ALLOCATIONS, Allocations, CountingAllocator, NO_ALLOCATIONS};
use hearthdb_query::{Interrupt, KeyValueAccess, UNRESERVED_MEMORY_BYTES};
use support::{Database, MemoryKeyspace, Server, parse_json};

/// A statement is interrupted after this much estimated work per element.
const MAX_WORK_NS_PER_ELEMENT: u64 = 600;
/// Before a blocking call, no report covers more estimated work, and no more is allocated between two reports.
const MAX_REPORTED_NS: u64 = 300_000;
const MAX_UNREPORTED_BYTES: usize = 4 << 20;
/// A buffer that grows by doubling is reserved by its length, and its spare capacity is not resident.
const MAX_CAPACITY_FACTOR: usize = 2;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// Reads from `keyspace`. It discards writes, whose memory is the caller's.
struct Observer<'a> {
    keyspace: &'a mut MemoryKeyspace,
    remaining_work_ns: u64,
    reserved_bytes: usize,
    is_blocking: bool,
    reported_at: Instant,
    /// Before and after the announcement of a blocking call.
    longest_gaps: [Duration; 2],
    violation: Option<String>,
}

impl Observer<'_> {
    fn observe_report(&mut self, duration_ns: u64) -> Result<(), Interrupt> {
        let gap = &mut self.longest_gaps[usize::from(self.is_blocking)];
        *gap = self.reported_at.elapsed().max(*gap);
        let Allocations { peak_bytes, added_bytes, .. } = ALLOCATIONS.get();
        if peak_bytes as usize > MAX_CAPACITY_FACTOR * self.reserved_bytes + UNRESERVED_MEMORY_BYTES {
            self.violation.get_or_insert(format!("peak_bytes={peak_bytes} reserved_bytes={}", self.reserved_bytes));
        }
        if !self.is_blocking && (duration_ns > MAX_REPORTED_NS || added_bytes > MAX_UNREPORTED_BYTES) {
            self.violation
                .get_or_insert(format!("one report covers duration_ns={duration_ns} added_bytes={added_bytes}"));
        }
        ALLOCATIONS.set(Allocations { added_bytes: 0, ..ALLOCATIONS.get() });
        (self.remaining_work_ns, self.reported_at) =
            (self.remaining_work_ns.saturating_sub(duration_ns), Instant::now());
        if self.remaining_work_ns == 0 { Err(Interrupt) } else { Ok(()) }
    }
}

impl KeyValueAccess for Observer<'_> {
    fn get(&mut self, key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        self.observe_report(200).and_then(|()| self.keyspace.get(key))
    }

    fn scan(
        &mut self,
        start: &[u8],
        end: &[u8],
        reverse: bool,
        limit: usize,
        rows: &mut Vec<(Bytes, Bytes)>,
    ) -> Result<(), Interrupt> {
        self.observe_report(200).and_then(|()| self.keyspace.scan(start, end, reverse, limit, rows))
    }

    fn put(&mut self, _key: Bytes, _value: Bytes) -> Result<(), Interrupt> {
        self.observe_report(200)
    }

    fn delete(&mut self, _key: Bytes) -> Result<(), Interrupt> {
        self.observe_report(200)
    }

    fn set_savepoint(&mut self) {}

    fn roll_back_to_savepoint(&mut self) {}

    fn charge_work_ns(&mut self, duration_ns: u64) -> Result<(), Interrupt> {
        self.observe_report(duration_ns)
    }

    fn begin_blocking_call(&mut self) -> Result<(), Interrupt> {
        self.observe_report(0).map(|()| self.is_blocking = true)
    }

    fn reserve_memory(&mut self, total_bytes: usize) -> Result<(), Interrupt> {
        assert!(total_bytes > self.reserved_bytes);
        self.observe_report(0).map(|()| self.reserved_bytes = total_bytes)
    }
}

fn shuffle_index(index: usize, count: usize) -> i32 {
    (index * 7919 % count) as i32
}

/// Replaces `{$list: item}` with `count` copies of `item`, `{$fields: value}` with a document of `count` fields, and
/// `{$text: part}` with `count` copies of `part`. In a copy, `#` is a number that differs between the copies.
fn expand_template(template: &Bson, count: usize, number: i32) -> Bson {
    let numbers = (0..count).map(|index| shuffle_index(index, count));
    match template {
        Bson::String(text) if text == "#" => number.into(),
        Bson::String(text) if text == "#.1" => format!("{number}.1").parse::<bson::Decimal128>().unwrap().into(),
        Bson::String(text) => text.replace('#', &number.to_string()).into(),
        Bson::Array(items) => items.iter().map(|item| expand_template(item, count, number)).collect(),
        Bson::Document(document) => match document.iter().next().map(|(name, value)| (name.as_str(), value)) {
            Some(("$list", item)) => numbers.map(|number| expand_template(item, count, number)).collect(),
            Some(("$fields", value)) => numbers
                .map(|number| (format!("f{number}"), expand_template(value, count, number)))
                .collect::<Document>()
                .into(),
            Some(("$text", Bson::String(part))) => {
                numbers.map(|number| part.replace('#', &number.to_string())).collect::<String>().into()
            }
            _ => {
                let expand_field = |(name, value): (&String, _)| (name.clone(), expand_template(value, count, number));
                document.iter().map(expand_field).collect::<Document>().into()
            }
        },
        other => other.clone(),
    }
}

fn build_command(template: &str, count: usize) -> Document {
    expand_template(&parse_json(template), count, 0).as_document().unwrap().clone()
}

/// Each collection of one document has its large value in the field `a`.
fn load_database(count: usize) -> Database {
    let mut database = Database::default();
    database.context.limits.max_document_bytes = 64 << 20;
    database.run_command("{createIndexes: 'indexed', indexes: [{key: {a: 1}}, {key: {b: 1, a: -1}, sparse: true}]}");
    database.run_command("{createIndexes: 'rows', indexes: [{key: {g: 1, a: 1}}]}");
    for (name, value) in [
        ("numbers", "{$list: '#'}"),
        ("indexed", "{$list: '#'}"),
        ("nulls", "{$list: null}"),
        ("decimals", "{$list: '#.1'}"),
        ("words", "{$list: 'wörd#'}"),
        ("objects", "{$list: {k: 'k#', v: '#'}}"),
        ("fields", "{$fields: '#'}"),
        ("text", "{$text: 'aaaaaaab'}"),
    ] {
        database
            .send_command(&build_command(&format!("{{insert: '{name}', documents: [{{_id: 1, a: {value}}}]}}"), count));
    }
    let rows = "{insert: 'rows', documents: {$list: {_id: '#', a: '#', g: 1, s: 'row #', l: ['#', 1]}}}";
    database.send_command(&build_command(rows, count.min(100_000)));
    database
}

fn list_cases() -> Vec<(String, Bson)> {
    let mut cases = Vec::new();
    for line in include_str!("support/expensive.txt").lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
    {
        let (collection_names, template) = line.split_once(": ").unwrap();
        let (kind, template) = template.split_once(' ').unwrap();
        for name in collection_names.split(' ') {
            let (collection_name, collation) = match name.strip_suffix("+collation") {
                Some(collection_name) => (collection_name, bson!({ "locale": "de" })),
                None => (name, Bson::Null),
            };
            let argument = parse_json(template);
            let command = match kind {
                "filter" => bson!({ "count": collection_name, "query": argument, "collation": collation }),
                "update" => bson!({ "update": collection_name, "updates": [{ "q": {}, "u": argument }] }),
                "stages" => bson!({ "aggregate": collection_name, "pipeline": argument, "collation": collation }),
                "expression" => {
                    let pipeline = bson!([{ "$project": { "type": { "$type": [argument] } } }]);
                    bson!({ "aggregate": collection_name, "pipeline": pipeline, "collation": collation })
                }
                _ => parse_json(&template.replace("COLLECTION", collection_name)),
            };
            cases.push((format!("{name}: {kind} {template}"), command));
        }
    }
    cases
}

#[test]
fn report_work_and_reserve_memory_in_time() {
    let counts = std::env::var("ELEMENT_COUNTS").unwrap_or("8000,40000".into());
    let mut violations = Vec::new();
    for count in counts.split(',').map(|count| count.parse().unwrap()) {
        let Database { mut keyspace, mut cache, context, .. } = load_database(count);
        for (name, template) in list_cases() {
            let command = expand_template(&template, count, 0).as_document().unwrap().to_vec().unwrap();
            let mut observer = Observer {
                keyspace: &mut keyspace,
                remaining_work_ns: MAX_WORK_NS_PER_ELEMENT * count as u64,
                reserved_bytes: UNRESERVED_MEMORY_BYTES,
                is_blocking: false,
                reported_at: Instant::now(),
                longest_gaps: [Duration::ZERO; 2],
                violation: None,
            };
            ALLOCATIONS.set(NO_ALLOCATIONS);
            let output = hearthdb_query::execute_statement(&mut observer, &mut cache, &context, &command);
            _ = observer.observe_report(0);
            // A case that is rejected for its syntax would test nothing.
            if let Some(output) = output.ok().filter(|output| !output.keeps_writes) {
                let reply = Document::from_reader(&output.reply[..]).unwrap();
                assert!(
                    [146, 10334, 51091, 51156, 2, 16, 72].contains(&reply.get_i32("code").unwrap()),
                    "{name}: {reply}"
                );
                assert!(reply.get_i32("code").unwrap() != 2 || name.contains("$regex"), "{name}: {reply}");
            }
            let [gap_us, blocking_gap_us] = observer.longest_gaps.map(|gap| gap.as_micros());
            let (peak_kib, reserved_kib) = (ALLOCATIONS.get().peak_bytes >> 10, observer.reserved_bytes >> 10);
            println!(
                "gap_us={gap_us} blocking_gap_us={blocking_gap_us} peak_kib={peak_kib} reserved_kib={reserved_kib} count={count} {name}"
            );
            violations.extend(observer.violation.map(|violation| format!("{violation} count={count} {name}")));
        }
    }
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

/// Like an event loop, it interrupts at a blocking call.
#[test]
fn run_ordinary_statements_without_blocking_calls() {
    let mut database = load_database(200);
    database.keyspace.rejects_blocking_calls = true;
    let pattern = r"^[\\w.+-]+@[a-zа-я0-9-]+(\\.[a-z]{2,})+$";
    database.run_command(&format!("{{create: 'users', validator: {{email: {{$regex: '{pattern}', $options: 'i'}}}}}}"));
    database.run_command("{insert: 'users', documents: [{email: 'Ann@example.org'}]}");
    database.run_command("{find: 'text', filter: {a: {$regex: '(?=.*ab)(?=.*ba)'}}}");
    database.run_command("{find: 'rows', sort: {s: -1}, collation: {locale: 'de'}}");
    database.run_command("{aggregate: 'rows', pipeline: [{$group: {_id: '$s', l: {$push: '$l'}}}]}");
    for filter in [
        doc! { "a": { "$regex": "(?i)[\u{100}-\u{10FFFF}]" } },
        doc! { "a": { "$regex": "(?:ab){2000}" } },
        doc! { "$expr": { "$regexMatch": { "input": "ab".repeat(100_000), "regex": "a.*c" } } },
    ] {
        let command = doc! { "count": "text", "query": filter };
        assert!(database.execute_command(&command).is_err(), "{:.200}", command.to_string());
    }
}
