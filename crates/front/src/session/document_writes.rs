//! Detects the rerun of an object mapper's transaction that omits writes of the aborted attempt.
//!
//! A mapper marks a document as saved or deleted when its statement succeeds. If the document outlives the callback, the
//! rerun omits that write. Such writes are inserts, and updates and deletions by `_id`. Their values may differ in the
//! rerun, and so may the `_id` of a new document.
//!
//! Mongoose saves only the array elements that were added or removed since the previous save. Unless the rerun has loaded
//! the document, it must therefore repeat such an array operator with at least as many elements.
//!
//! Its `connection.transaction()` instead restores the changes of a document's first save, and the rerun must not add to them.
//! It restores no values, so a later save that replaces an array has the changes of the aborted attempt too.

use crate::commands::parser::MAX_WRITE_BATCH_SIZE;
use crate::compatibility::driver::ObjectMapper;
use hearthdb_document::key_encoding::{KeyBuffer, encode_key};
use hearthdb_document::{Document, Value};
use hearthdb_protocol::session_registry::{SessionFact, is_rerun};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A transaction with more distinct writes is not rerun.
const MAX_TRACKED_COUNT: usize = 256;
/// A rerun that its session does not identify is recognized by this many of its statements at most.
const MAX_STATEMENT_COUNT: usize = 16;
/// Further documents in a rerun's replies do not count as loaded.
const MAX_LOADED_COUNT: usize = 4096;
/// `summarize_change` ignores further elements of an idempotent array operator.
const MAX_DISTINCT_COUNT: usize = 4096;
/// Set only in the hash of an array operator on a path, whose count is a number of elements, in that of a
/// path's first save, whose count comes from `summarize_change`, by `compute_version_hash`, whose count is the `__v`
/// in a document's first versioned filter, by `compute_assignment_hash` and by `compute_replacement_hash`.
const ARRAY_OPERATOR_BIT: u64 = 1;

/// The maps count writes by their hash.
#[derive(Default)]
pub struct DocumentWrites {
    /// The writes of the earlier attempts.
    required_counts: BTreeMap<u64, u32>,
    /// The session object of the earlier attempts runs this transaction.
    is_rerun: bool,
    /// The `statements` of the previous attempt.
    previous_statements: BTreeSet<u64>,
    /// The hashes of the first statements that any rerun sends again.
    statements: BTreeSet<u64>,
    counts: BTreeMap<u64, u32>,
    /// Their hashes have `ARRAY_OPERATOR_BIT`.
    element_counts: BTreeMap<u64, u32>,
    /// The hashes of the array operators whose `element_counts` must reach `required_counts`.
    checked_operators: BTreeSet<u64>,
    inserted_documents: BTreeSet<u64>,
    /// Empty unless there are `required_counts`.
    loaded_documents: BTreeSet<u64>,
    /// The documents whose `__v` `connection.transaction()` has reset for this rerun.
    restored_documents: BTreeSet<u64>,
    has_untracked_writes: bool,
    /// A save has both the restored changes of an earlier attempt and those of this one.
    has_doubled_changes: bool,
    /// A save may have matched no document, because its filter has the `__v` that an aborted attempt wrote.
    has_unmatched_save: bool,
    /// Some statement will be sent again in any rerun. Without one, the driver would not send the rerun's commit.
    has_repeated_statement: bool,
}

fn compute_hash(parts: &[&[u8]]) -> u64 {
    parts.iter().fold(0, |hash, part| xxh3_64_with_seed(part, hash))
}

fn compute_write_hash(parts: &[&[u8]]) -> u64 {
    compute_hash(parts) & !ARRAY_OPERATOR_BIT
}

/// Returns the key of the `_id` field, unless it is missing or a condition. Equal numbers of any type have the same key.
fn find_id(document: Document<'_>) -> Option<KeyBuffer> {
    let id = document.get("_id");
    (!id.is_missing() && id.as_document().is_none_or(|id| !id.starts_with_operator())).then(|| encode_key(id, None))
}

/// Returns the value of `__v` that the filter of the update `entry` requires.
fn find_filter_version(entry: Document<'_>) -> Option<u32> {
    entry.get("q").as_document()?.get("__v").as_integer()?.try_into().ok()
}

/// Returns whether `entry` has the form of a save of a path with an array index: it filters on `__v` and does not write it.
fn is_positional_save(entry: Document<'_>) -> bool {
    let filter = entry.get("q").as_document().unwrap_or_default();
    let update = entry.get("u").as_document().unwrap_or_default();
    let iterate_changes = || update.iter_values().filter_map(Value::as_document).flat_map(Document::iter);
    let has_index = |path: &[u8]| path.split(|byte| *byte == b'.').any(|name| name.iter().all(u8::is_ascii_digit));
    // `__t` is the default discriminator key. An update with any other condition may rightly match nothing.
    filter.iter().all(|(name, _)| matches!(name, b"_id" | b"__v" | b"__t"))
        && iterate_changes().any(|(path, _)| has_index(path))
        && iterate_changes().all(|(path, _)| path != b"__v")
}

fn has_version_increment(update: Document<'_>) -> bool {
    update.get("$inc").as_document().is_some_and(|paths| paths.get("__v").is_number())
}

/// Returns the `__v` in the filter of the update `entry`, if `entry` has the form of a save.
fn find_save_version(entry: Document<'_>) -> Option<u32> {
    find_filter_version(entry)
        .filter(|_| entry.get("u").as_document().is_some_and(has_version_increment) || is_positional_save(entry))
}

fn compute_version_hash(document_hash: u64, entry: Document<'_>) -> u64 {
    let label: &[u8] = if is_positional_save(entry) { b"first positional filter" } else { b"first filter" };
    compute_hash(&[&document_hash.to_le_bytes(), b"__v", label]) | ARRAY_OPERATOR_BIT
}

/// Returns the hash that marks a document whose `__v` the callback itself assigns.
fn compute_assignment_hash(document_hash: u64) -> u64 {
    compute_hash(&[&document_hash.to_le_bytes(), b"__v", b"assignment"]) | ARRAY_OPERATOR_BIT
}

/// Returns the hash whose count is the number of a path's writes up to the last save that replaced its array.
fn compute_replacement_hash(write_hash: u64) -> u64 {
    compute_hash(&[&write_hash.to_le_bytes(), b"last replacement"]) | ARRAY_OPERATOR_BIT
}

/// Mongoose sends such a `find` for the `save` of an unchanged document.
fn is_existence_check(command: Document<'_>) -> bool {
    command.get("projection").as_document().is_some_and(|fields| fields.iter().map(|(name, _)| name).eq([b"_id"]))
}

fn is_array_operator(operator: &[u8]) -> bool {
    matches!(operator, b"$push" | b"$addToSet" | b"$pull" | b"$pullAll")
}

fn is_array_operator_hash(hash: u64) -> bool {
    hash & ARRAY_OPERATOR_BIT != 0
}

/// Returns the array in an operand such as `[..]`, `{$each: [..]}` or `{_id: {$in: [..]}}`.
fn find_elements(operand: Value<'_>) -> Option<Document<'_>> {
    let first_values = std::iter::successors(Some(operand), |value| value.as_document()?.iter_values().next());
    first_values.take(3).find_map(Value::as_array)
}

fn count_elements(operand: Value<'_>) -> u32 {
    find_elements(operand).map_or(1, |array| array.iter_elements().count() as u32)
}

/// Hashes the lengths of all arrays in `value`, at any depth.
fn hash_array_lengths(seed: u64, value: Value<'_>) -> u64 {
    match value {
        Value::Array(array) => {
            let seed = xxh3_64_with_seed(&count_elements(value).to_le_bytes(), seed);
            array.iter_values().fold(seed, hash_array_lengths)
        }
        Value::Document(document) => document.iter_values().fold(seed, hash_array_lengths),
        _ => seed,
    }
}

/// Returns a number that differs if Mongoose adds an effective change to `operand`, or `None` if it would replace `operand`.
/// It sends `pop`, `shift`, `unshift` and `splice` as a `$set` of the whole array.
fn summarize_change(operator: &[u8], operand: Value<'_>) -> Option<u32> {
    let hash_value = |value| compute_hash(&[&encode_key(value, None)]);
    match operator {
        b"$inc" => Some(hash_value(operand) as u32),
        b"$push" => Some(count_elements(operand)),
        b"$set" if operand.as_array().is_some() => Some(hash_array_lengths(0, operand) as u32),
        _ if is_array_operator(operator) => {
            let elements = find_elements(operand)?.iter_values().take(MAX_DISTINCT_COUNT);
            Some(BTreeSet::from_iter(elements.map(hash_value)).len() as u32)
        }
        _ => None,
    }
}

fn merge_counts(counts: &mut BTreeMap<u64, u32>, other_counts: impl IntoIterator<Item = (u64, u32)>) {
    for (hash, other_count) in other_counts {
        counts.entry(hash).and_modify(|count| *count = other_count.max(*count)).or_insert(other_count);
    }
}

impl DocumentWrites {
    pub fn load_requirements(&mut self, facts: &[SessionFact]) {
        let get_requirement = |fact: &SessionFact| match *fact {
            SessionFact::RequiresWrite { hash, count } => Some((hash, count)),
            _ => None,
        };
        self.previous_statements.extend(facts.iter().filter_map(|fact| match *fact {
            SessionFact::PreviousRan { hash } => Some(hash),
            _ => None,
        }));
        // The registry of a remote home may know nothing of the previous transaction.
        let has_requirements = is_rerun(facts) && facts.iter().find_map(get_requirement).is_some();
        self.is_rerun |= has_requirements;
        if has_requirements || !self.previous_statements.is_empty() {
            merge_counts(&mut self.required_counts, facts.iter().filter_map(get_requirement));
        }
    }

    /// Records a statement that has succeeded. Returns the transaction's facts if they have changed.
    pub fn record_statement(
        &mut self,
        database_name: &str,
        command_bytes: &[u8],
        mapper: ObjectMapper,
    ) -> Option<Vec<SessionFact>> {
        let previous_facts = self.list_facts();
        let command = Document::new(command_bytes);
        let name = command.get_first_name();
        let collection = command.get(name).as_str().unwrap_or_default().as_bytes();
        let entries = match name {
            b"insert" => command.get("documents").as_array(),
            b"update" => command.get("updates").as_array(),
            b"delete" => command.get("deletes").as_array(),
            _ => None,
        };
        let entries = entries.into_iter().flat_map(Document::iter_values).take(MAX_WRITE_BATCH_SIZE);
        // Mongoose saves no document with `findAndModify`.
        let is_own_entry = mapper == ObjectMapper::Other && name.eq_ignore_ascii_case(b"findAndModify");
        let entries = entries.filter_map(Value::as_document).chain(is_own_entry.then_some(command));
        let tracked_count = entries.filter(|entry| self.record_entry(name, collection, *entry)).count();
        self.has_repeated_statement |= tracked_count == 0;
        if tracked_count == 0 && name != b"getMore" && self.statements.len() < MAX_STATEMENT_COUNT {
            let hash = compute_hash(&[database_name.as_bytes(), command_bytes]);
            let is_new = !self.previous_statements.is_empty() && !self.previous_statements.contains(&hash);
            self.statements.extend((self.is_rerun || !is_new || !is_existence_check(command)).then_some(hash));
        }
        Some(self.list_facts()).filter(|facts| *facts != previous_facts)
    }

    /// Records the documents in the `reply` to a statement. A mapper has no unsaved changes of a document that it loads.
    pub fn record_reply(&mut self, command: &[u8], reply: &[u8]) {
        let (command, reply) = (Document::new(command), Document::new(reply));
        if is_existence_check(command) {
            return;
        }
        let collection = command.get(command.get_first_name()).as_str().or_else(|| command.get("collection").as_str());
        let collection = collection.unwrap_or_default().as_bytes();
        if let Some((updates, matched_count)) = command.get("updates").as_array().zip(reply.get("n").as_integer()) {
            let iterate_entries = || updates.iter_values().take(MAX_WRITE_BATCH_SIZE).filter_map(Value::as_document);
            self.has_unmatched_save |= matched_count < iterate_entries().count() as i64
                && iterate_entries().any(|entry| self.has_aborted_version(collection, entry));
            if matched_count == 0 && !self.has_untracked_writes {
                iterate_entries()
                    .take(MAX_TRACKED_COUNT)
                    .for_each(|entry| self.record_unmatched_entry(collection, entry));
            }
        }
        if self.required_counts.is_empty() {
            return;
        }
        let batch = reply.get("cursor").as_document().and_then(|cursor| cursor.iter_values().find_map(Value::as_array));
        let documents = batch.into_iter().flat_map(Document::iter_values).chain([reply.get("value")]);
        let ids = documents
            .take(MAX_LOADED_COUNT - self.loaded_documents.len())
            .filter_map(|document| find_id(document.as_document()?));
        self.loaded_documents.extend(ids.map(|id| compute_hash(&[collection, &id])));
    }

    /// Returns whether `entry` is the first versioned update of a document that the rerun has not loaded, and requires a
    /// higher `__v` than in the earlier attempts.
    fn has_aborted_version(&self, collection: &[u8], entry: Document<'_>) -> bool {
        let Some((id, version)) = entry.get("q").as_document().and_then(find_id).zip(find_filter_version(entry)) else {
            return false;
        };
        let document_hash = compute_hash(&[collection, &id]);
        let version_hash = compute_version_hash(document_hash, entry);
        self.required_counts.get(&version_hash).is_some_and(|first_version| version > *first_version)
            && !self.element_counts.contains_key(&version_hash)
            && !self.loaded_documents.contains(&document_hash)
    }

    /// Lets a rerun require any `__v` if `entry`, which matched nothing, is the first versioned save of its document.
    /// Mongoose 6.13 sends such a save after a `bulkSave()`, even for a newly loaded document.
    fn record_unmatched_entry(&mut self, collection: &[u8], entry: Document<'_>) {
        let Some(id) = find_save_version(entry).and(entry.get("q").as_document()).and_then(find_id) else { return };
        let document_hash = compute_hash(&[collection, &id]);
        let version_hash = compute_version_hash(document_hash, entry);
        if !self.required_counts.contains_key(&version_hash) && !self.inserted_documents.contains(&document_hash) {
            self.element_counts.entry(version_hash).or_insert(u32::MAX);
        }
    }

    /// Returns whether a mapper's document may have caused `entry`.
    fn record_entry(&mut self, command_name: &[u8], collection: &[u8], entry: Document<'_>) -> bool {
        if command_name == b"insert" {
            if self.inserted_documents.len() < MAX_TRACKED_COUNT {
                self.inserted_documents.extend(find_id(entry).map(|id| compute_hash(&[collection, &id])));
            }
            self.add_write(&[collection]);
            return true;
        }
        let Some(id) = entry.get("q").replace_missing(entry.get("query")).as_document().and_then(find_id) else {
            return false;
        };
        if self.has_untracked_writes || self.inserted_documents.contains(&compute_hash(&[collection, &id])) {
            return true;
        }
        if command_name == b"delete" || entry.get("remove").is_truthy() {
            self.add_write(&[collection, &id]);
        }
        let update = entry
            .get("u")
            .replace_missing(entry.get("update"))
            .as_document()
            .filter(|update| update.starts_with_operator());
        let Some(update) = update else { return true };
        // Only this tells Mongoose's `save` of an array from an `updateOne`, whose elements may rightly differ.
        let increments_version = has_version_increment(update);
        // `connection.transaction()` resets `__v` for the rerun, which turns its `$inc` into a `$set`.
        let sets_version = update.get("$set").as_document().is_some_and(|paths| paths.get("__v").is_number());
        let iterate_changes = || {
            let changes = update.iter().flat_map(|(operator, paths)| {
                paths.as_document().into_iter().flat_map(Document::iter).map(move |change| (operator, change))
            });
            changes.take(MAX_TRACKED_COUNT + 1)
        };
        let document_hash = compute_hash(&[collection, &id]);
        let filter_version = find_filter_version(entry);
        if let Some(version) = find_save_version(entry) {
            self.element_counts.entry(compute_version_hash(document_hash, entry)).or_insert(version);
        }
        let assignment_hash = compute_assignment_hash(document_hash);
        let resets_version = sets_version && !self.required_counts.contains_key(&assignment_hash);
        let is_required =
            |path| self.required_counts.contains_key(&compute_write_hash(&[&document_hash.to_le_bytes(), path]));
        if resets_version && self.is_rerun && iterate_changes().any(|(_, (path, _))| is_required(path)) {
            self.restored_documents.insert(document_hash);
        } else if sets_version {
            self.element_counts.insert(assignment_hash, 1);
        }
        let has_stale_arrays = resets_version
            || (self.restored_documents.contains(&document_hash) && !self.loaded_documents.contains(&document_hash));
        for (operator, (path, operand)) in iterate_changes() {
            let write_hash = self.add_write(&[&document_hash.to_le_bytes(), path]);
            let mut is_save = increments_version;
            if (increments_version || sets_version)
                && path != b"__v"
                // A save that replaces an array also filters on `__v`.
                && (operator != b"$set" || filter_version.is_some())
                && let Some(summary) = summarize_change(operator, operand)
            {
                if operator == b"$set"
                    && let Some(&write_count) = self.counts.get(&write_hash)
                {
                    self.element_counts.insert(compute_replacement_hash(write_hash), write_count);
                }
                let hash = compute_hash(&[&write_hash.to_le_bytes(), operator, b"first save"]) | ARRAY_OPERATOR_BIT;
                let may_be_doubled = if operator == b"$set" { has_stale_arrays } else { !increments_version };
                if may_be_doubled && let Some(first_summary) = self.required_counts.get(&hash) {
                    // Only the attempt's first save of the path has restored changes.
                    if let Entry::Vacant(entry) = self.element_counts.entry(hash) {
                        self.has_doubled_changes |= summary != *entry.insert(*first_summary);
                    }
                    is_save = true;
                } else if increments_version {
                    self.element_counts.entry(hash).or_insert(summary);
                }
            }
            if is_save && is_array_operator(operator) {
                self.add_array_operator(document_hash, write_hash, operator, count_elements(operand));
            }
        }
        true
    }

    /// Returns the write's hash.
    fn add_write(&mut self, parts: &[&[u8]]) -> u64 {
        let hash = compute_write_hash(parts);
        if self.counts.len() < MAX_TRACKED_COUNT || self.counts.contains_key(&hash) {
            *self.counts.entry(hash).or_default() += 1;
        } else {
            self.has_untracked_writes = true;
        }
        hash
    }

    fn add_array_operator(&mut self, document_hash: u64, write_hash: u64, operator: &[u8], element_count: u32) {
        let hash = compute_hash(&[&write_hash.to_le_bytes(), operator]) | ARRAY_OPERATOR_BIT;
        // The earlier attempts may have ended before this write.
        let is_repeated =
            self.required_counts.get(&write_hash).is_some_and(|count| Some(count) >= self.counts.get(&write_hash));
        if is_repeated && !self.loaded_documents.contains(&document_hash) {
            self.checked_operators.insert(hash);
            // This write was the path's last replacement. Only a later replacement stores its other changes.
            let replacement_hash = compute_replacement_hash(write_hash);
            if self.is_rerun && self.required_counts.get(&replacement_hash) == self.counts.get(&write_hash) {
                self.checked_operators.insert(replacement_hash);
            }
            // Mongoose had combined the operator with earlier changes in a `$set`. A further rerun omits them too.
            if self.is_rerun && !self.required_counts.contains_key(&hash) {
                return;
            }
        }
        let count = self.element_counts.entry(hash).or_default();
        *count = count.saturating_add(element_count);
    }

    /// Returns whether the transaction differs from the aborted one only by omitted writes. Nothing else tells a rerun
    /// without causal consistency, or in a new session object, from another user of a pooled `lsid`.
    fn repeats_previous_attempt(&self) -> bool {
        self.statements == self.previous_statements
            && self.counts.keys().all(|hash| self.required_counts.contains_key(hash))
    }

    pub fn has_required_writes(&self) -> bool {
        let has_write =
            |(hash, count): (&u64, &u32)| is_array_operator_hash(*hash) || self.counts.get(hash) >= Some(count);
        let has_elements =
            |hash| self.required_counts.get(hash).is_some_and(|count| self.element_counts.get(hash) >= Some(count));
        !(self.is_rerun || self.repeats_previous_attempt())
            || (!self.has_doubled_changes
                && !self.has_unmatched_save
                && self.required_counts.iter().all(has_write)
                && self.checked_operators.iter().all(has_elements))
    }

    fn list_facts(&self) -> Vec<SessionFact> {
        let facts =
            self.counts.iter().chain(&self.element_counts).map(|(&hash, &count)| SessionFact::Wrote { hash, count });
        facts
            .chain(self.statements.iter().map(|&hash| SessionFact::Ran { hash }))
            .chain(self.has_repeated_statement.then_some(SessionFact::HasRepeatedStatement))
            .chain(self.has_untracked_writes.then_some(SessionFact::HasUntrackedWrites))
            .collect()
    }
}

/// Returns whether a rerun sends `command` again, whatever the state of the mapper's documents.
pub fn is_repeated_statement(command: &[u8], mapper: ObjectMapper) -> bool {
    let mut writes = DocumentWrites::default();
    writes.record_statement("", command, mapper);
    writes.has_repeated_statement
}

/// Returns what the rerun of the transaction with `facts` must write, or `None` if an omission could go unnoticed.
pub fn list_requirements(facts: &[SessionFact]) -> Option<Vec<SessionFact>> {
    let get_write = |fact: &SessionFact| match *fact {
        SessionFact::Wrote { hash, count } => Some((hash, count)),
        _ => None,
    };
    let mut writes = DocumentWrites::default();
    writes.load_requirements(facts);
    let mut counts = if writes.is_rerun { writes.required_counts } else { BTreeMap::new() };
    merge_counts(&mut counts, facts.iter().filter_map(get_write));
    let is_checkable = facts.iter().any(|fact| matches!(fact, SessionFact::Started { .. }))
        && !facts.contains(&SessionFact::HasUntrackedWrites)
        && counts.keys().filter(|hash| !is_array_operator_hash(**hash)).count() <= MAX_TRACKED_COUNT
        && (facts.contains(&SessionFact::HasRepeatedStatement) || facts.iter().find_map(get_write).is_none());
    let statements = facts.iter().filter_map(|fact| match *fact {
        SessionFact::Ran { hash } => Some(SessionFact::PreviousRan { hash }),
        _ => None,
    });
    let writes = counts.into_iter().map(|(hash, count)| SessionFact::RequiresWrite { hash, count });
    is_checkable.then(|| writes.chain(statements).collect())
}
