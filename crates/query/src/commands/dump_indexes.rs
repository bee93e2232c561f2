//! Reconciles the indexes of a `mongodump` with those of the database's schema.
//!
//! A dump names no schema version, so either may be the newer one. The result therefore keeps every unique constraint
//! of both, and the longer of two TTLs.

use hearthdb_document::{Document, Result, Value};

use crate::metadata::{IndexRecord, SUSPENDED_TTL_FIELD};
use crate::statement::Statement;

/// Returns a dump's `index` with the suspended TTL of `seconds` that it had in the source.
pub(super) fn parse_suspended_ttl(mut index: IndexRecord, seconds: Value<'_>) -> Result<IndexRecord> {
    index.set_ttl_seconds(Some(seconds.require_count(SUSPENDED_TTL_FIELD)? as i64))?;
    Ok(index)
}

/// Suspends each schema's TTL on the field and filter of one that the dump has `suspended`, and returns the name of one.
///
/// The dump does not tell with which collation the source resumes its TTL. So a TTL stays active only if it is of the
/// target's newest version, and matches no document that another collation excludes.
pub(super) fn reconcile_suspensions(
    indexes: &mut [IndexRecord],
    suspended: &[IndexRecord],
    has_pending_version: bool,
) -> Option<String> {
    let mut name = None;
    for index in indexes.iter_mut().filter(|index| index.is_from_schema && !index.is_ttl_suspended) {
        if suspended.iter().any(|other| other.is_related_ttl(index))
            && (has_pending_version || index.get_expiry_scope().may_exceed_other_collation())
        {
            index.is_ttl_suspended = true;
            name = Some(index.get_name().to_owned());
        }
    }
    name
}

/// Returns the name of a schema's index whose TTL is shorter than the one that `dumped` has for the same documents. With
/// `adopts_longer_ttls`, every such index gets the dump's TTL.
pub(super) fn reconcile_ttls(
    indexes: &mut [IndexRecord],
    dumped: &[IndexRecord],
    adopts_longer_ttls: bool,
) -> Result<Option<String>> {
    let mut name = None;
    for index in indexes.iter_mut().filter(|index| index.is_from_schema && index.get_ttl_seconds().is_some()) {
        let seconds = index.find_counterpart_ttl(dumped);
        if seconds > index.get_ttl_seconds() {
            name = Some(index.get_name().to_owned());
            if adopts_longer_ttls {
                index.set_ttl_seconds(seconds)?;
            }
        }
    }
    Ok(name)
}

/// Returns whether one of `others` conflicts with a dump's `index`, and expires a document that all of `dumped` keep.
pub(super) fn has_earlier_expiry(index: &IndexRecord, others: &[IndexRecord], dumped: &[IndexRecord]) -> bool {
    let conflicts =
        others.iter().filter(|other| other.get_name() == index.get_name() || other.has_same_signature(index));
    conflicts.filter(|other| !other.is_ttl_suspended).any(|other| {
        other
            .get_ttl_seconds()
            .is_some_and(|seconds| other.find_superset_ttl(dumped).is_none_or(|dumped| dumped > seconds))
    })
}

/// Returns the name of a schema's index that has refused documents, and that `dumped` has only with another collation.
/// Clears `has_refused_dump_document` of all but such indexes, so a repeated command has the same result.
pub(super) fn reconcile_refusals(indexes: &mut [IndexRecord], dumped: &[IndexRecord]) -> Option<String> {
    for index in indexes.iter_mut().filter(|index| index.has_refused_dump_document) {
        index.has_refused_dump_document = dumped.iter().any(|other| other.differs_only_by_collation(index))
            && !dumped.iter().any(|other| other.has_same_signature(index));
    }
    indexes.iter().find(|index| index.has_refused_dump_document).map(|index| index.get_name().to_owned())
}

/// Clears `has_refused_dump_document` of an earlier restore, if the collection has been emptied since. Does nothing if the
/// collection has a TTL, which may have emptied it during the current restore.
pub(super) fn clear_stale_refusals(statement: &Statement<'_>, collection_name: &str) -> Result<()> {
    let metadata = statement.get_metadata();
    let Some(collection) = metadata.find_collection(collection_name) else { return Ok(()) };
    let indexes = &collection.record.indexes;
    if !indexes.iter().any(|index| index.has_refused_dump_document)
        || indexes.iter().any(|index| index.get_ttl_seconds().is_some())
        || statement.keyspace.has_rows(collection.record.id)?
    {
        return Ok(());
    }
    let mut record = metadata.copy_record(collection_name);
    record.indexes.iter_mut().for_each(|index| index.has_refused_dump_document = false);
    statement.define_collection(record)
}

/// Returns an index with an unused name that enforces the uniqueness of a dump's `index`, unless one of `others` does.
pub(super) fn build_unique_substitute(
    mut index: IndexRecord,
    others: &[IndexRecord],
    dumped: &[IndexRecord],
) -> Result<Option<IndexRecord>> {
    let is_unique = Document::new(&index.specification).get("unique").is_truthy();
    if !is_unique || others.iter().any(|other| other.has_same_signature(&index)) {
        return Ok(None);
    }
    let mut name = index.get_name().to_owned();
    while others.iter().chain(dumped).any(|other| other.get_name() == name) {
        name.push_str("_restored");
    }
    index.set_field("name", name.as_str().into())?;
    // The schema's index decides when documents expire.
    index.set_ttl_seconds(None)?;
    Ok(Some(index))
}
