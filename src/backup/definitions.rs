//! Decides which definitions of an entry a restore gives to the database, and which it leaves to the schema.

use super::{CollectionDefinition, DatabaseHeader, SchemaDefinition};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use hearthdb_document::{
    Collation, Document, ExpiryScope, UNLIMITED_TTL_SECONDS, Value, Writer, build_default_index_name, compare_values,
    has_same_index_key, is_collation_declared, resolve_declared_collation,
};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The arguments of `restoreCollection`.
pub struct RestoredCollection<'a> {
    pub name: &'a str,
    pub options: &'a RawDocument,
    pub indexes: Vec<RawDocumentBuf>,
    /// The backup's version of the schema, if a later one has shortened a TTL of the collection or removed an index's collation,
    /// or if the collection has an own TTL that an earlier one has retired.
    pub schema_version: Option<i64>,
    /// The copy will adopt a schema, so its own TTLs must delete nothing before that.
    pub awaits_schema: bool,
}

/// An item of `retiredTtls` in `listSchemas`: a declaration that takes over own TTL indexes.
#[derive(serde::Deserialize)]
pub struct RetiredTtl {
    collection: String,
    index: RawDocumentBuf,
    /// The first version without the declaration.
    pub version: i64,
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

/// Returns the name that an index of a declaration gets.
fn get_declared_name(declared: Document<'_>) -> String {
    let key = declared.get("key").as_document().unwrap_or_default();
    declared.get("name").as_str().map_or_else(|| build_default_index_name(key), str::to_owned)
}

fn has_equal_fields(left: Document<'_>, right: Document<'_>, names: &[&str]) -> bool {
    names.iter().all(|name| match *name {
        "key" => has_same_index_key(left, right),
        "unique" | "sparse" => left.get(name).is_truthy() == right.get(name).is_truthy(),
        _ => compare_values(left.get(name), right.get(name), None).is_eq(),
    })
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

    fn find_own_index(&self, index: Document<'_>) -> Option<Document<'_>> {
        self.own.indexes.iter().map(|own| to_document(own)).find(|own| has_equal_fields(*own, index, &["name"]))
    }

    /// Returns whether the adopted version declared one of the database's own indexes too.
    fn is_declared_index(&self, index: Document<'_>) -> bool {
        if let Value::Boolean(is_from_schema) = index.get("isFromSchema") {
            return is_from_schema;
        }
        self.iter_declared_indexes().any(|declared| {
            // A listing adds the defaults of a collation.
            let [declared_collation, collation] =
                [declared, index].map(|index| index.get("collation").as_document().unwrap_or_default());
            has_equal_fields(declared, index, &["key", "unique", "sparse", "partialFilterExpression"])
                && declared_collation
                    .iter()
                    .all(|(name, value)| compare_values(value, collation.get(name), None).is_eq())
                && get_ttl_seconds(declared) <= get_ttl_seconds(index)
                && (declared.get("name").is_missing() || has_equal_fields(declared, index, &["name"]))
        })
    }

    /// Returns the collation that an adoption gives to the index `declared`.
    fn resolve_collation(&self, declared: Document<'_>) -> Option<Arc<Collation>> {
        let existing = self.iter_indexes().filter(|index| self.is_schema_index(*index));
        let collation =
            resolve_declared_collation(self.declaration, declared, to_document(&self.own.options), existing);
        Collation::parse_stored(collation.as_document()?).ok()?
    }

    /// Compares an index of the declaration with a listed one.
    fn has_same_expiry_scope(&self, declared: Document<'_>, listed: Document<'_>) -> bool {
        let (mut scope, listed_scope) = (ExpiryScope::from_index(declared), ExpiryScope::from_index(listed));
        scope.has_same_path_and_filter(&listed_scope) && {
            let collation = self.resolve_collation(declared);
            scope.collation = collation.as_ref().map_or(Value::Missing, |collation| collation.get_specification());
            scope == listed_scope
        }
    }

    /// Returns whether an index of a declaration has the same entries as a listed one.
    fn has_same_signature(&self, declared: Document<'_>, listed: Document<'_>) -> bool {
        let collation =
            listed.get("collation").as_document().and_then(|collation| Collation::parse_stored(collation).ok()?);
        has_equal_fields(declared, listed, &["key", "unique", "sparse", "partialFilterExpression"])
            && self.resolve_collation(declared) == collation
    }

    /// Returns whether `declared` has the signature of the own TTL index `index`, and at least its TTL or none.
    fn takes_over_ttl(&self, declared: Document<'_>, index: Document<'_>) -> bool {
        get_ttl_seconds(declared).is_none_or(|seconds| Some(seconds) >= get_ttl_seconds(index))
            && self.has_same_signature(declared, index)
    }

    /// Returns whether one of `retired_ttls` takes over `index`.
    fn is_retired_ttl(&self, index: Document<'_>, retired_ttls: &[&RetiredTtl]) -> bool {
        let mut declarations = retired_ttls.iter().filter(|ttl| ttl.collection == self.effective.name);
        get_ttl_seconds(index).is_some() && declarations.any(|ttl| self.takes_over_ttl(to_document(&ttl.index), index))
    }

    /// Returns whether the declaration has the name of `index`, an index with the same entries, or a TTL that replaces it.
    fn declares_counterpart(&self, index: Document<'_>) -> bool {
        let is_ttl_index = get_ttl_seconds(index).is_some() && !index.get("unique").is_truthy();
        (is_ttl_index && self.find_declared_ttl(index).is_some())
            || self.iter_declared_indexes().any(|declared| {
                index.get("name").as_str() == Some(&get_declared_name(declared))
                    || self.has_same_signature(declared, index)
            })
    }

    fn find_declared_ttl(&self, index: Document<'_>) -> Option<i64> {
        let declared = self.iter_declared_indexes().filter(|declared| self.has_same_expiry_scope(*declared, index));
        declared.filter_map(get_ttl_seconds).min()
    }

    /// Returns whether an adoption of the declaration takes over `index` and sets its TTL, also if it is an own one.
    fn declares_replacement(&self, index: Document<'_>) -> bool {
        self.iter_declared_indexes().any(|declared| {
            (get_ttl_seconds(declared).is_some() && self.takes_over_ttl(declared, index))
                || (index.get("name").as_str() == Some(&get_declared_name(declared))
                    && has_equal_fields(declared, index, &["key", "unique", "sparse"])
                    && self.has_same_expiry_scope(declared, index))
        })
    }

    fn is_schema_index(&self, index: Document<'_>) -> bool {
        self.find_own_index(index).is_none_or(|own| self.is_declared_index(own))
    }

    /// Returns whether the declaration has the TTL of `index` only under another collation. An adoption then removes it first.
    fn replaces_ttl_collation(&self, index: Document<'_>) -> bool {
        let scope = ExpiryScope::from_index(index);
        let mut declared_ttls = self.iter_declared_indexes().filter(|declared| get_ttl_seconds(*declared).is_some());
        self.find_own_index(index).is_none()
            && self.find_declared_ttl(index).is_none()
            && declared_ttls.any(|declared| ExpiryScope::from_index(declared).has_same_path_and_filter(&scope))
    }

    /// Returns whether adopting the declaration of `target` would expire documents that this collection keeps. An
    /// adoption preserves a longer TTL only of a schema's index.
    fn has_new_expiry_under(&self, target: &Self) -> bool {
        target.iter_declared_indexes().any(|declared| {
            let Some(declared_seconds) = get_ttl_seconds(declared) else { return false };
            let active_indexes = self.iter_indexes().filter(|index| !self.replaces_ttl_collation(*index));
            !active_indexes.filter(|index| target.has_same_expiry_scope(declared, *index)).any(|index| {
                get_ttl_seconds(index).is_some_and(|seconds| seconds <= declared_seconds || self.is_schema_index(index))
            })
        })
    }

    fn find_definition_mismatch(&self) -> Option<SchemaMismatch> {
        let is_kept = |index| {
            let names = ["key", "unique", "sparse", "partialFilterExpression"];
            self.find_own_index(index).is_some()
                || self.iter_declared_indexes().any(|other| has_equal_fields(other, index, &names))
        };
        let [declared, own, effective] =
            [self.declaration, to_document(&self.own.options), to_document(&self.effective.options)]
                .map(|options| options.get("validator").as_document().filter(|validator| !validator.is_empty()));
        // Earlier releases listed no validator if the schema had only a level or an action.
        let has_validator = declared.or(own) == effective || declared == effective;
        (!self.iter_indexes().all(is_kept) || !has_validator).then_some(SchemaMismatch::Definitions)
    }
}

/// Compares the entry's definitions with those that the `collections` document `schema` would give the database.
/// `may_gain_ttl` gets the name of a collection.
pub fn find_schema_mismatch(
    header: &DatabaseHeader,
    schema: &RawDocument,
    may_gain_ttl: impl Fn(&str) -> bool,
) -> Option<SchemaMismatch> {
    let views = list_collections(header, header.schema.as_ref().map(|schema| &*schema.collections));
    let mismatches = views.iter().zip(list_collections(header, Some(schema))).filter_map(|(view, target_view)| {
        match view.has_new_expiry_under(&target_view) && !may_gain_ttl(&view.effective.name) {
            true => Some(SchemaMismatch::Documents),
            false => target_view.find_definition_mismatch(),
        }
    });
    mismatches.max()
}

/// `None` removes the TTL.
fn replace_ttl(index: Document<'_>, seconds: Option<i64>) -> RawDocumentBuf {
    let mut writer = Writer::default();
    for (name, value) in index.iter_named() {
        writer.append(
            name,
            if name == "expireAfterSeconds" { seconds.map_or(Value::Missing, Value::from) } else { value },
        );
    }
    RawDocumentBuf::from_bytes(writer.into_bytes()).expect("the writer produces a document")
}

/// Gives `UNLIMITED_TTL_SECONDS` to each TTL that a file of format version 3 records as suspended. Returns a description
/// of each changed index.
pub fn convert_suspended_ttls(header: &mut DatabaseHeader) -> Vec<String> {
    let (mut replacements, mut descriptions) = (Vec::new(), Vec::new());
    let views = list_collections(header, header.schema.as_ref().map(|schema| &*schema.collections));
    for (collection_position, view) in views.iter().enumerate() {
        for (position, index) in view.iter_indexes().enumerate().filter(|(_, index)| get_ttl_seconds(*index).is_some())
        {
            if index.get("isTtlSuspended").is_truthy()
                || (view.own.expiry_hold_end.is_some() && view.is_schema_index(index))
            {
                descriptions.push(format!("index {} of {:?}", index.get("name"), view.effective.name));
                replacements.push((collection_position, position, replace_ttl(index, Some(UNLIMITED_TTL_SECONDS))));
            }
        }
    }
    for (collection_position, position, index) in replacements {
        header.collections[collection_position].indexes[position] = index;
    }
    descriptions
}

/// Describes a TTL index of a database without a schema that `attach_schema` would replace with a longer TTL, or with none.
/// It may have deleted documents that the schema keeps.
pub fn find_shorter_ttl(header: &DatabaseHeader, collections: &RawDocument) -> Option<String> {
    list_collections(header, Some(collections)).iter().find_map(|view| {
        let is_shorter = |index: &Document<'_>| {
            let declared_seconds = view.find_declared_ttl(*index).unwrap_or(UNLIMITED_TTL_SECONDS);
            get_ttl_seconds(*index).is_some_and(|seconds| seconds < declared_seconds)
                && view.declares_counterpart(*index)
        };
        let index = view.iter_indexes().find(is_shorter)?;
        Some(format!("index {} of {:?}", index.get("name"), view.effective.name))
    })
}

/// Gives the existing schema `name` to a database without one. The schema takes over each index that it declares, and
/// each validator that it replaces. Nothing shows that it is newer than the database, so its copy has no version.
pub fn attach_schema(header: &mut DatabaseHeader, name: &str, collections: &RawDocument) {
    header.own_collections.clear();
    let build_own_definition = |view: &CollectionView<'_>| {
        let mut own = view.effective.clone();
        own.indexes.retain(|index| !view.declares_counterpart(to_document(index)));
        if view.declaration.get("validator").as_document().is_some_and(|validator| !validator.is_empty()) {
            let mut options = Writer::default();
            let fields = to_document(&own.options).iter_named();
            fields
                .filter(|(name, _)| !matches!(*name, "validator" | "validationLevel" | "validationAction"))
                .for_each(|(name, value)| options.append(name, value));
            own.options = RawDocumentBuf::from_bytes(options.into_bytes()).expect("the writer produces a document");
        }
        own
    };
    header.own_collections = list_collections(header, Some(collections)).iter().map(build_own_definition).collect();
    let (name, collections) = (name.to_owned(), collections.to_owned());
    header.schema = Some(SchemaDefinition { name, collections, version: None, history: None });
}

/// Makes the schema's definitions the database's own. A TTL of the schema may be outdated, and no adoption will correct it.
/// So it is lengthened or removed, as by an adoption of the entry's copy and of the definition `target`, with the
/// `retired_ttls` that the database may not have applied. Returns a description of each changed index.
pub fn detach_schema(
    header: &mut DatabaseHeader,
    target: Option<&RawDocument>,
    retired_ttls: &[&RetiredTtl],
) -> Vec<String> {
    let Some(copy) = header.schema.take() else { return Vec::new() };
    let [views, target_views] =
        [&*copy.collections, target.unwrap_or(&copy.collections)].map(|schema| list_collections(header, Some(schema)));
    let (mut replacements, mut descriptions) = (Vec::new(), Vec::new());
    for (collection_position, (view, target_view)) in views.iter().zip(&target_views).enumerate() {
        for (position, index) in view.iter_indexes().enumerate() {
            let Some(seconds) = get_ttl_seconds(index) else { continue };
            let is_retired = target_view.is_retired_ttl(index, retired_ttls);
            let declaring_views = [(view, false), (target_view, is_retired)];
            let new_seconds =
                declaring_views.into_iter().try_fold(seconds, |longest_seconds, (declaring_view, is_retired)| {
                    let declared_seconds = declaring_view.find_declared_ttl(index);
                    match view.find_own_index(index).is_none()
                        || is_retired
                        || declaring_view.declares_replacement(index)
                    {
                        true => Some(longest_seconds.max(declared_seconds?)),
                        // An index that `createIndexes` has made too outlasts its declaration.
                        false if view.is_schema_index(index) => Some(longest_seconds).max(declared_seconds),
                        false => Some(longest_seconds),
                    }
                });
            if new_seconds != Some(seconds) {
                let new_ttl = new_seconds.map_or("no TTL".into(), |seconds| format!("a TTL of {seconds} s"));
                let (name, collection_name) = (index.get("name").as_str().unwrap_or_default(), &view.effective.name);
                descriptions
                    .push(format!("index {name:?} of {collection_name:?} has {new_ttl} instead of {seconds} s"));
                replacements.push((collection_position, position, replace_ttl(index, new_seconds)));
            }
        }
    }
    for (collection_position, position, index) in replacements {
        header.collections[collection_position].indexes[position] = index;
    }
    descriptions
}

/// Returns the database's own definitions and its schema's indexes. The first adoption replaces these indexes. It shortens a
/// TTL only if the definition `target` `is_target_newer` than the entry's copy, in the same sequence of versions, and has
/// changed that TTL. It must not repeat `applied_ttls`, which the schema had retired before the backup.
pub fn list_restored_collections<'a>(
    header: &'a DatabaseHeader,
    target: Option<&'a RawDocument>,
    is_target_newer: bool,
    applied_ttls: &[&RetiredTtl],
    awaits_schema: bool,
) -> Vec<RestoredCollection<'a>> {
    let views = list_collections(header, header.schema.as_ref().map(|schema| &*schema.collections));
    let mut collections = Vec::new();
    for (view, target_view) in views.into_iter().zip(list_collections(header, target)) {
        let has_changed_rule = |index: Document<'_>| {
            let shorter_ttl = target_view
                .find_declared_ttl(index)
                .filter(|seconds| view.is_schema_index(index) && Some(*seconds) < get_ttl_seconds(index));
            let has_lost_collation = is_collation_declared(view.declaration, index)
                && !is_collation_declared(target_view.declaration, index);
            is_target_newer
                && (has_lost_collation || (shorter_ttl.is_some() && shorter_ttl != view.find_declared_ttl(index)))
        };
        let build_index = |specification: &RawDocumentBuf| {
            let index = to_document(specification);
            let (is_own, is_from_schema) = (view.find_own_index(index).is_some(), view.is_schema_index(index));
            rawdoc! {"specification": specification.clone(), "isFromSchema": is_from_schema, "isFromCommand": is_own}
        };
        let follows_retirement =
            |index| view.find_own_index(index).is_some() && target_view.is_retired_ttl(index, applied_ttls);
        let needs_version = view.iter_indexes().any(|index| has_changed_rule(index) || follows_retirement(index));
        let schema = header.schema.as_ref().filter(|_| needs_version);
        collections.push(RestoredCollection {
            name: &view.own.name,
            options: &view.own.options,
            indexes: view.effective.indexes.iter().map(build_index).collect(),
            schema_version: schema.and_then(|schema| schema.version),
            awaits_schema: target.is_some() && awaits_schema,
        });
    }
    collections
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_a_schema_that_restores_a_ttl_that_the_copy_replaces() {
        let index = rawdoc! {
            "key": {"at": 1}, "name": "ttl", "expireAfterSeconds": 60, "partialFilterExpression": {"state": "draft"},
        };
        let mut collated_index = index.clone();
        collated_index.append(bson::raw::cstr!("collation"), rawdoc! {"locale": "en", "strength": 2});
        let header = rawdoc! {
            "name": "user_1", "region": "us-east",
            "schema": {"name": "journal", "collections": {"entries": {"indexes": [collated_index]}}},
            "collections": [{"name": "entries", "options": {}, "indexes": [index.clone()]}],
            "own_collections": [{"name": "entries", "options": {}, "indexes": []}],
        };
        let header: DatabaseHeader = bson::deserialize_from_slice(header.as_bytes()).unwrap();
        let mismatch = find_schema_mismatch(&header, &rawdoc! {"entries": {"indexes": [index]}}, |_| false);
        assert_eq!(mismatch, Some(SchemaMismatch::Documents));
    }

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
            assert_eq!(find_schema_mismatch(&header, &rawdoc! {"entries": declaration}, |_| false), expected_mismatch);
        }
    }
}
