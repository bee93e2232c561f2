//! Combines the indexes that a version declares with those that a collection has.
//!
//! # Invariants
//! - A TTL index has one owner. Once a version has declared it with at least its TTL, or with none, the schema alone
//!   decides whether it deletes.
//! - Any other own index stays beside an equivalent declared one, so skipping that declaration has the same result. Only an
//!   index of both owners, which has one name or is the collection's text index, changes with its declaration.

use hearthdb_document::{Document, Result, UNLIMITED_TTL_SECONDS, Value, is_text_index, resolve_declared_collation};

use crate::definition::{check_index_conflicts, check_index_count};
use crate::metadata::{CollectionRecord, IndexRecord, is_superseded, normalize_index_specification};

/// What a version says about one collection, given the versions that the database has skipped.
#[derive(Clone, Copy)]
pub(super) struct IndexDeclaration<'a> {
    /// Empty if the version does not declare the collection.
    pub fields: Document<'a>,
    /// Tells whether a version since the adopted one is known to have added the index at a position of `indexes`, or
    /// set its TTL.
    pub is_new_rule: &'a dyn Fn(usize) -> bool,
    /// The declarations that take over own TTL indexes, besides the TTL indexes in `fields`.
    pub retired_ttls: &'a [Document<'a>],
}

/// A secondary index of a declaration, and its position in the `indexes` array.
type DeclaredIndex = (usize, IndexRecord);

impl<'a> IndexDeclaration<'a> {
    pub fn new(fields: Document<'a>, is_new_rule: &'a dyn Fn(usize) -> bool) -> Self {
        Self { fields, is_new_rule, retired_ttls: &[] }
    }

    /// Returns `None` for the index on `_id`. `existing` are the indexes whose collations it may keep.
    fn parse_index<'r>(
        &self,
        record: &'r CollectionRecord,
        specification: Document<'_>,
        existing: impl Iterator<Item = &'r IndexRecord>,
    ) -> Result<Option<IndexRecord>> {
        let existing = existing.map(|index| Document::new(&index.specification));
        let existing: Vec<_> = existing.collect();
        let collation = resolve_declared_collation(
            self.fields,
            specification,
            Document::new(&record.options),
            existing.into_iter(),
        );
        let inherited = build_document! { "collation" => collation };
        // The index on `_id` must have the collation of the collection, also if the declaration names one.
        let options = match specification.get("collation") {
            Value::Missing => inherited.as_document(),
            _ => Document::new(&record.options),
        };
        Ok(normalize_index_specification(specification, options, false)?.map(|fields| IndexRecord::new(fields, true)))
    }

    /// Returns one result for each secondary index, because an index can be invalid only for this collection.
    fn parse_indexes(&self, record: &CollectionRecord) -> Result<Vec<Result<DeclaredIndex>>> {
        let specifications = self.fields.get("indexes").replace_missing(Value::Array(Document::EMPTY));
        let parse = |(position, specification): (usize, Value<'_>)| {
            // The database may have skipped the version that removed an older rule, or its collation.
            let existing = record.indexes.iter().filter(|index| index.is_from_schema && !(self.is_new_rule)(position));
            let index = self.parse_index(record, specification.require_document("indexes")?, existing)?;
            Ok(index.map(|index| (position, index)))
        };
        Ok(specifications
            .require_array("indexes")?
            .iter_values()
            .enumerate()
            .map(parse)
            .filter_map(Result::transpose)
            .collect())
    }

    /// Fails if there are too many indexes. Unless `allows_equivalent_indexes`, also if two of them conflict.
    pub fn check_indexes(&self, name: &str, allows_equivalent_indexes: bool) -> Result<()> {
        let mut record = CollectionRecord::new(name);
        for result in self.parse_indexes(&record)? {
            let (_, index) = result?;
            if !allows_equivalent_indexes && !record.indexes.iter().any(|other| other.has_same_specification(&index)) {
                check_index_conflicts(&index, &record.indexes)?;
            }
            record.indexes.push(index);
            check_index_count(&record)?;
        }
        Ok(())
    }

    /// Gives the schema each own TTL index that this version or a skipped one declares with at least its TTL, or with
    /// none. The application may have repeated that declaration before the database adopted it.
    fn take_over_ttl_indexes(&self, record: &mut CollectionRecord, declared: &[DeclaredIndex]) {
        let is_own_ttl = |index: &IndexRecord| index.is_from_command && index.get_ttl_seconds().is_some();
        if !record.indexes.iter().any(is_own_ttl) {
            return;
        }
        let parse = |specification: &Document<'_>| self.parse_index(record, *specification, std::iter::empty()).ok()?;
        let retired: Vec<_> = self.retired_ttls.iter().filter_map(parse).collect();
        for index in record.indexes.iter_mut().filter(|index| is_own_ttl(index)) {
            // Without a TTL, only `retired` counts, because releases up to 0.4.0 let such a declaration add to an own TTL.
            let declared_ttls =
                declared.iter().map(|(_, other)| other).filter(|other| other.get_ttl_seconds().is_some());
            let mut others = declared_ttls.chain(&retired);
            if others.any(|other| other.has_same_signature(index) && other.get_lifetime() >= index.get_lifetime()) {
                (index.is_from_schema, index.is_from_command) = (true, false);
            }
        }
    }

    /// Lengthens or removes the TTLs of earlier versions, so that they delete nothing that this one keeps. It succeeds
    /// also if the collection cannot have a declared index.
    pub fn extend_ttls(&self, mut record: CollectionRecord) -> Result<CollectionRecord> {
        let has_ttl = |index: &IndexRecord| index.get_lifetime() < UNLIMITED_TTL_SECONDS;
        if !record.indexes.iter().any(has_ttl) {
            return Ok(record);
        }
        record = record.remove_obsolete_ttls();
        let declared: Vec<_> = self.parse_indexes(&record)?.into_iter().flatten().collect();
        self.take_over_ttl_indexes(&mut record, &declared);
        let own_ttls: Vec<_> = record
            .indexes
            .iter()
            .filter(|own| !own.is_from_schema && own.get_ttl_seconds().is_some())
            .cloned()
            .collect();
        for index in record.indexes.iter_mut().filter(|index| index.is_from_schema && has_ttl(index)) {
            let seconds = index.find_scope_ttl(declared.iter().map(|(_, other)| other));
            if seconds.is_none() || seconds > index.get_ttl_seconds() {
                // No version has taken over `own_ttls`, but `remove_obsolete_ttls` would infer that from `seconds`.
                let implies_takeover =
                    own_ttls.iter().any(|own| own.has_same_signature(index) && own.get_ttl_seconds() <= seconds);
                index.set_ttl_seconds(seconds.filter(|_| !implies_takeover))?;
            }
        }
        Ok(record)
    }

    /// Replaces the indexes of earlier versions with those of this one.
    pub fn replace_indexes(&self, record: CollectionRecord) -> Result<CollectionRecord> {
        let mut record = record.remove_obsolete_ttls();
        let mut declared: Vec<_> = self.parse_indexes(&record)?.into_iter().collect::<Result<_>>()?;
        self.keep_longer_ttls(&record, &mut declared)?;
        self.take_over_ttl_indexes(&mut record, &declared);
        let declared: Vec<_> = declared.into_iter().map(|(_, index)| index).collect();
        for index in record.indexes.iter_mut().filter(|index| index.is_from_schema) {
            // The schema changes an index that it declares, also if `createIndexes` has made the same one.
            index.is_from_command &= !declared.iter().any(|other| is_changed_by(index, other));
            index.is_from_schema = false;
        }
        // Earlier releases accepted equivalent indexes, and a collection's collation can make two equivalent.
        for position in (0..declared.len()).filter(|position| !is_superseded(&declared, *position)) {
            add_declared_index(&mut record, declared[position].clone())?;
        }
        record.indexes.retain(|index| index.is_from_schema || index.is_from_command);
        for (position, index) in record.indexes.iter().enumerate() {
            if record.indexes[..position].iter().any(|other| other.get_name() == index.get_name()) {
                return fail_name_conflict(&record, index);
            }
        }
        Ok(record)
    }

    /// Earlier releases let `collMod` lengthen the TTL of a schema's index, and a restore can carry such a TTL over.
    fn keep_longer_ttls(&self, record: &CollectionRecord, declared: &mut [DeclaredIndex]) -> Result<()> {
        let previous = record.indexes.iter().filter(|other| other.is_from_schema);
        let has_successor =
            |other: &IndexRecord| other.find_scope_ttl(declared.iter().map(|(_, index)| index)).is_some();
        let unmatched: Vec<_> =
            previous.clone().filter(|other| other.get_ttl_seconds().is_some() && !has_successor(other)).collect();
        for (_, index) in declared.iter_mut().filter(|(position, _)| !(self.is_new_rule)(*position)) {
            // A declaration that names another collation changes the scope, which release 6d89d5c did not record.
            let related = unmatched.iter().filter(|other| index.is_related_ttl(other));
            let previous_seconds = index
                .find_scope_ttl(previous.clone())
                .or_else(|| related.filter_map(|other| other.get_ttl_seconds()).max());
            if index.get_ttl_seconds().is_some() && previous_seconds > index.get_ttl_seconds() {
                index.set_ttl_seconds(previous_seconds)?;
            }
        }
        Ok(())
    }
}

/// Returns whether `declared` is another form of the schema's `index`. A collection has only one text index.
fn is_changed_by(index: &IndexRecord, declared: &IndexRecord) -> bool {
    let are_text_indexes = [index, declared].iter().all(|index| is_text_index(Document::new(&index.specification)));
    (declared.get_name() == index.get_name() && !declared.has_same_specification(index))
        || (are_text_indexes && !declared.has_same_signature(index))
}

/// Replaces the equivalent indexes of earlier versions with `declared`, which keeps the entries of one. An own index stays
/// beside it, unless it has the same name or is a text index.
fn add_declared_index(record: &mut CollectionRecord, mut declared: IndexRecord) -> Result<()> {
    let is_text = is_text_index(Document::new(&declared.specification));
    let is_equivalent = |other: &IndexRecord| {
        other.has_same_signature(&declared)
            && (!other.is_from_command || is_text || other.get_name() == declared.get_name())
    };
    let Some(position) = record.indexes.iter().position(is_equivalent) else {
        record.indexes.push(declared);
        return Ok(());
    };
    let mut equivalent: Vec<_> = record.indexes.extract_if(.., |other| is_equivalent(other)).collect();
    equivalent.sort_by_key(|other| other.get_name() != declared.get_name());
    let existing = &equivalent[0];
    if existing.is_from_command
        && existing.get_name() == declared.get_name()
        && !existing.has_same_specification(&declared)
    {
        return fail_name_conflict(record, existing);
    }
    declared.inherit_rows(existing);
    declared.is_from_command = equivalent.iter().any(|other| other.is_from_command);
    record.indexes.insert(position, declared);
    Ok(())
}

fn fail_name_conflict<T>(record: &CollectionRecord, index: &IndexRecord) -> Result<T> {
    fail!(
        IndexKeySpecsConflict,
        "collection {:?} already has a different index named {:?}",
        record.name,
        index.get_name()
    )
}
