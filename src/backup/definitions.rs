//! Decides which definitions of an entry a restore gives to the database, and which it leaves to the schema.

use super::{CollectionDefinition, DatabaseHeader};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use hearthdb_document::{Document, Value, compare_values};
use std::collections::BTreeMap;

/// The arguments of `restoreCollection`.
pub struct RestoredCollection<'a> {
    pub name: &'a str,
    pub options: &'a RawDocument,
    pub indexes: Vec<RawDocumentBuf>,
}

/// What a database would lose by following a definition of its schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SchemaMismatch {
    /// An index or a validator.
    Definitions,
    /// The definition has a TTL index that the database lacks.
    Documents,
}

/// One collection of an entry.
struct CollectionView<'a> {
    effective: &'a CollectionDefinition,
    /// Without what the schema contributes.
    own: &'a CollectionDefinition,
    declaration: Document<'a>,
}

fn to_document(document: &RawDocument) -> Document<'_> {
    Document::new(document.as_bytes())
}

fn get_ttl_seconds(index: Document<'_>) -> Option<i64> {
    index.get("expireAfterSeconds").to_truncated_integer()
}

fn has_equal_fields(left: Document<'_>, right: Document<'_>, names: &[&str]) -> bool {
    names.iter().all(|name| match *name {
        "unique" | "sparse" => left.get(name).is_truthy() == right.get(name).is_truthy(),
        _ => compare_values(left.get(name), right.get(name), None).is_eq(),
    })
}

fn has_same_expiry_scope(left: Document<'_>, right: Document<'_>) -> bool {
    let [left_path, right_path] =
        [left, right].map(|index| index.get("key").as_document().map(Document::get_first_name));
    left_path == right_path && has_equal_fields(left, right, &["partialFilterExpression"])
}

fn list_collections<'a>(header: &'a DatabaseHeader, schema: Option<&'a RawDocument>) -> Vec<CollectionView<'a>> {
    let own_collections = header.own_collections.iter().filter(|_| schema.is_some());
    let own_collections: BTreeMap<_, _> = own_collections.map(|own| (own.name.as_str(), own)).collect();
    let declarations: BTreeMap<_, _> = schema.map(to_document).unwrap_or_default().iter_named().collect();
    let build_view = |effective: &'a CollectionDefinition| CollectionView {
        effective,
        own: own_collections.get(effective.name.as_str()).copied().unwrap_or(effective),
        declaration: declarations
            .get(effective.name.as_str())
            .and_then(|value| value.as_document())
            .unwrap_or_default(),
    };
    header.collections.iter().map(build_view).collect()
}

impl CollectionView<'_> {
    fn iter_indexes(&self) -> impl Iterator<Item = Document<'_>> {
        self.effective.indexes.iter().map(|index| to_document(index))
    }

    fn iter_declared_indexes(&self) -> impl Iterator<Item = Document<'_>> {
        self.declaration.get("indexes").iter_flattened().filter_map(Value::as_document)
    }

    fn is_own_index(&self, index: Document<'_>) -> bool {
        self.own.indexes.iter().any(|own| has_equal_fields(to_document(own), index, &["name"]))
    }

    fn is_declared_index(&self, index: Document<'_>) -> bool {
        self.iter_declared_indexes().any(|declared| {
            has_equal_fields(declared, index, &["key", "unique", "sparse", "partialFilterExpression", "collation"])
                && get_ttl_seconds(declared) == get_ttl_seconds(index)
                && (declared.get("name").is_missing() || has_equal_fields(declared, index, &["name"]))
        })
    }

    fn has_extended_ttl(&self, index: Document<'_>) -> bool {
        let declared = self.iter_declared_indexes().filter(|declared| has_same_expiry_scope(*declared, index));
        declared.filter_map(get_ttl_seconds).any(|seconds| Some(seconds) < get_ttl_seconds(index))
    }

    fn find_mismatch(&self) -> Option<SchemaMismatch> {
        let is_ttl_index = |index: &Document<'_>| get_ttl_seconds(*index).is_some();
        let has_ttl =
            |declared| self.iter_indexes().filter(is_ttl_index).any(|index| has_same_expiry_scope(declared, index));
        if !self.iter_declared_indexes().filter(is_ttl_index).all(has_ttl) {
            return Some(SchemaMismatch::Documents);
        }
        let is_kept = |index| {
            let names = ["key", "unique", "sparse", "partialFilterExpression"];
            self.is_own_index(index) || self.iter_declared_indexes().any(|other| has_equal_fields(other, index, &names))
        };
        let [declared, own, effective] =
            [self.declaration, to_document(&self.own.options), to_document(&self.effective.options)]
                .map(|options| options.get("validator").as_document().filter(|validator| !validator.is_empty()));
        (!self.iter_indexes().all(is_kept) || declared.or(own) != effective).then_some(SchemaMismatch::Definitions)
    }
}

/// Compares the entry's definitions with those that the `collections` document `schema` would give the database.
pub fn find_schema_mismatch(header: &DatabaseHeader, schema: &RawDocument) -> Option<SchemaMismatch> {
    list_collections(header, Some(schema)).iter().filter_map(CollectionView::find_mismatch).max()
}

/// Returns the database's own definitions, and of its schema's indexes either all or only those whose TTL is longer
/// than declared. The first adoption replaces these indexes like those of a previous version.
pub fn list_restored_collections(header: &DatabaseHeader, includes_all_indexes: bool) -> Vec<RestoredCollection<'_>> {
    let mut collections = Vec::new();
    for view in list_collections(header, header.schema.as_ref().map(|schema| &*schema.collections)) {
        let build_index = |specification: &RawDocumentBuf| {
            let index = to_document(specification);
            let is_own = view.is_own_index(index);
            let is_from_schema = !is_own || view.is_declared_index(index);
            (is_own || includes_all_indexes || view.has_extended_ttl(index)).then(
                || rawdoc! {"specification": specification.clone(), "isFromSchema": is_from_schema, "isFromCommand": is_own},
            )
        };
        let indexes = view.effective.indexes.iter().filter_map(build_index).collect();
        collections.push(RestoredCollection { name: &view.own.name, options: &view.own.options, indexes });
    }
    collections
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compare_a_header_of_format_version_2_with_its_schema() {
        let ttl_index = rawdoc! {"key": {"at": 1}, "name": "at_1", "expireAfterSeconds": 60};
        let unique_index = rawdoc! {"key": {"day": 1}, "name": "day_1", "unique": true};
        let header = rawdoc! {
            "name": "user_1", "region": "us-east", "schema": {"name": "journal", "collections": {}},
            "collections": [{"name": "entries", "options": {"validator": {"a": 1}}, "indexes": [unique_index.clone()]}],
            "own_collections": [{"name": "entries", "options": {}, "indexes": []}],
        };
        let header: DatabaseHeader = bson::deserialize_from_slice(header.as_bytes()).unwrap();
        for (declaration, expected_mismatch) in [
            (rawdoc! {"validator": {"a": 1}, "indexes": [{"key": {"day": 1.0}, "unique": 1}, {"key": {"b": 1}}]}, None),
            (rawdoc! {"validator": {"a": 1}}, Some(SchemaMismatch::Definitions)),
            (rawdoc! {"indexes": [unique_index.clone()]}, Some(SchemaMismatch::Definitions)),
            (rawdoc! {"validator": {"a": 1}, "indexes": [unique_index, ttl_index]}, Some(SchemaMismatch::Documents)),
        ] {
            assert_eq!(find_schema_mismatch(&header, &rawdoc! {"entries": declaration}), expected_mismatch);
        }
    }
}
