//! The definition of a schema, as the catalog stores it and databases adopt it.
//!
//! Format version 1 is the `collections` document of `applySchema`. Version 2 is written only for a schema in which a
//! version after the first has added a *rule*: a TTL with its scope, or the key and filter of another index
//! that names no collation. Version 3 adds `retiredTtls`. It is written under cluster version 5, once a version has
//! removed or changed a TTL index, or has added an index that has one field and no TTL.
//!
//! ```text
//! {$format: 3, collections: {...}, ttlVersions: {<collection>: [<a schema version for each of its indexes>]},
//!  retiredTtls: [{collection: <name>, index: <its last declaration>, version: <the first one without it, or 2^63 - 1>}]}
//! ```
//!
//! A database may skip versions, and the catalog keeps only the newest. `ttlVersions` tells the database whether a rule
//! is newer than the version that it has adopted. Releases up to abacb91 wrote 0 for every index without a TTL. No
//! collection's name contains `$`. `retiredTtls`, newest first, tells it which of its own TTL indexes a
//! skipped version would have taken over. An index without a TTL is listed from its addition on, after all those with
//! one. One that was added before cluster version 5 is never listed, and takes over nothing.

use std::collections::{BTreeMap, BTreeSet};

use hearthdb_base::cluster_version::is_version_5_active;

use crate::declared_collation::{
    check_omitted_collations, find_inheriting_index, has_collation, iter_declared_indexes,
};
use crate::{
    Document, ExpiryScope, MAX_COMMAND_DEPTH, OwnedValue, Result, Value, Writer, build_document, validate_bson,
};

const FORMAT_FIELD: &str = "$format";
const FORMAT_VERSION: i32 = 3;
const FORMAT_WITHOUT_RETIRED_TTLS: i32 = 2;
/// Beyond this size, which is that of about 2,000 indexes, `retiredTtls` loses its oldest entries.
const MAX_RETIRED_TTL_BYTES: usize = 256 << 10;
/// The `version` of a `RetiredTtl` that the newest version has.
const DECLARED_VERSION: i64 = i64::MAX;

#[derive(Clone, Copy)]
pub struct StoredSchema<'a> {
    /// The `collections` document of `applySchema`.
    pub collections: &'a [u8],
    /// For each index of a collection, the version that added its rule. 0 or absent if none is known.
    pub rule_versions: Document<'a>,
    retired_ttls: Document<'a>,
}

/// A declaration that takes over own TTL indexes, and that `version` has removed or changed.
#[derive(Clone, Copy)]
pub struct RetiredTtl<'a> {
    pub collection_name: &'a str,
    pub index: Document<'a>,
    pub version: i64,
}

impl RetiredTtl<'_> {
    pub fn is_declared(&self) -> bool {
        self.version == DECLARED_VERSION
    }

    fn has_ttl(&self) -> bool {
        ExpiryRule::from_index(self.index).is_some()
    }
}

/// Returns an entry with `version` for each index of `collections` that has only one field, as a TTL index does.
fn iter_single_field_indexes(collections: &[u8], version: i64) -> impl Iterator<Item = RetiredTtl<'_>> {
    let entries = parse_document(collections).iter_named().flat_map(move |(collection_name, declaration)| {
        iter_declared_indexes(declaration).map(move |index| RetiredTtl { collection_name, index, version })
    });
    entries.filter(|entry| entry.index.get("key").as_document().is_some_and(|key| key.get_only_field().is_some()))
}

/// The catalog treats a definition that is not BSON as opaque.
fn parse_document(bytes: &[u8]) -> Document<'_> {
    validate_bson(bytes, MAX_COMMAND_DEPTH + 1).map_or(Document::EMPTY, |_| Document::new(bytes))
}

/// The options of a TTL index that decide which documents it deletes, and when.
#[derive(PartialEq)]
struct ExpiryRule<'a> {
    seconds: i64,
    scope: ExpiryScope<'a>,
}

impl<'a> ExpiryRule<'a> {
    fn from_index(index: Document<'a>) -> Option<Self> {
        Some(Self {
            seconds: index.get("expireAfterSeconds").to_truncated_integer()?,
            scope: ExpiryScope::from_index(index),
        })
    }
}

impl<'a> StoredSchema<'a> {
    pub fn decode_bytes(bytes: &'a [u8]) -> Self {
        let fields = parse_document(bytes);
        match (fields.get(FORMAT_FIELD), fields.get("collections"), fields.get("ttlVersions")) {
            (format, Value::Document(collections), Value::Document(rule_versions))
                if format == FORMAT_VERSION.into() || format == FORMAT_WITHOUT_RETIRED_TTLS.into() =>
            {
                let retired_ttls = fields.get("retiredTtls").as_array().unwrap_or_default();
                Self { collections: collections.as_bytes(), rule_versions, retired_ttls }
            }
            _ => Self { collections: bytes, rule_versions: Document::EMPTY, retired_ttls: Document::EMPTY },
        }
    }

    pub fn iter_retired_ttls(self) -> impl Iterator<Item = RetiredTtl<'a>> {
        self.retired_ttls.iter_values().filter_map(|entry| {
            let entry = entry.as_document()?;
            let (collection_name, index) = (entry.get("collection").as_str()?, entry.get("index").as_document()?);
            Some(RetiredTtl { collection_name, index, version: entry.get("version").as_integer()? })
        })
    }

    /// Returns the entries of `retiredTtls` after `collections` has replaced this definition as `version`.
    fn list_retired_ttls(self, collections: &'a [u8], version: u64) -> Vec<OwnedValue> {
        let get_identity = |ttl: &RetiredTtl<'a>| (ttl.collection_name, ttl.index.as_bytes());
        let previous: Vec<_> = iter_single_field_indexes(self.collections, version as i64).collect();
        let declared: Vec<_> = iter_single_field_indexes(collections, DECLARED_VERSION).collect();
        let listed: Vec<_> = self.iter_retired_ttls().filter(RetiredTtl::is_declared).collect();
        let [previous_identities, declared_identities, listed_identities] =
            [&previous, &declared, &listed].map(|entries| entries.iter().map(get_identity).collect::<BTreeSet<_>>());
        let added =
            declared.into_iter().filter(|ttl| !ttl.has_ttl() && !previous_identities.contains(&get_identity(ttl)));
        let removed = previous.into_iter().filter(|ttl| {
            !declared_identities.contains(&get_identity(ttl))
                && (ttl.has_ttl() || listed_identities.contains(&get_identity(ttl)))
        });
        let (mut identities, mut size_bytes) = (BTreeSet::new(), 0);
        let entries = added.chain(removed).chain(self.iter_retired_ttls());
        let mut entries: Vec<_> = entries.filter(|ttl| identities.insert(get_identity(ttl))).collect();
        entries.sort_by_cached_key(|ttl| !ttl.has_ttl());
        let entries = entries.into_iter().map(|ttl| {
            build_document! { "collection" => ttl.collection_name, "index" => ttl.index, "version" => ttl.version }
        });
        let has_capacity = |entry: &OwnedValue| {
            size_bytes += entry.as_document().as_bytes().len();
            size_bytes <= MAX_RETIRED_TTL_BYTES
        };
        entries.take_while(has_capacity).collect()
    }

    /// Fails unless `collections` may replace this definition.
    pub fn check_successor(self, collections: &[u8]) -> Result<()> {
        let previous_declarations: BTreeMap<_, _> = parse_document(self.collections).iter_named().collect();
        parse_document(collections).iter_named().try_for_each(|(name, declaration)| {
            check_omitted_collations(name, previous_declarations.get(name).copied().unwrap_or_default(), declaration)
        })
    }

    /// Returns the stored form of `collections`, which replaces this definition as `version`.
    pub fn encode_successor(self, collections: &'a [u8], version: u64) -> Vec<u8> {
        let previous_declarations: BTreeMap<_, _> = parse_document(self.collections).iter().collect();
        let previous_versions: BTreeMap<_, _> = self.rule_versions.iter().collect();
        let mut rule_versions = Writer::default();
        for (name, declaration) in parse_document(collections).iter() {
            let previous = previous_declarations.get(name).copied().unwrap_or_default();
            let previous_rules: Vec<_> = iter_declared_indexes(previous).map(ExpiryRule::from_index).collect();
            let get_previous_version =
                |position| previous_versions.get(name)?.as_array()?.iter_values().nth(position)?.as_integer();
            let find_version = |index| {
                let previous_position = match ExpiryRule::from_index(index) {
                    Some(rule) => previous_rules.iter().position(|other| other.as_ref() == Some(&rule)),
                    None if has_collation(&index) => return 0,
                    None => find_inheriting_index(previous, index),
                };
                previous_position.map_or(version as i64, |position| get_previous_version(position).unwrap_or(0))
            };
            let versions: Vec<_> = iter_declared_indexes(declaration).map(find_version).collect();
            if versions.iter().any(|version| *version != 0) {
                rule_versions.append_array(name, versions.into_iter().map(Value::from));
            }
        }
        let rule_versions = rule_versions.into_value();
        let retired_ttls =
            if is_version_5_active() { self.list_retired_ttls(collections, version) } else { Vec::new() };
        if rule_versions.as_document().is_empty() && retired_ttls.is_empty() {
            return collections.to_vec();
        }
        let mut stored = Writer::default();
        stored.append(FORMAT_FIELD, if retired_ttls.is_empty() { FORMAT_WITHOUT_RETIRED_TTLS } else { FORMAT_VERSION });
        stored.append("collections", Document::new(collections));
        stored.append("ttlVersions", rule_versions.as_value());
        if !retired_ttls.is_empty() {
            stored.append_array("retiredTtls", retired_ttls.iter().map(OwnedValue::as_value));
        }
        stored.into_bytes()
    }
}
