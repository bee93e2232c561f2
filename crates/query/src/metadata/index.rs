//! Index specifications: their normalized form, their comparison, and the parsed definition.

use std::sync::Arc;

use bytes::Bytes;
use hearthdb_document::key_encoding::KeyBuffer;
use hearthdb_document::path::{iter_components, parse_array_index, validate_field_path};
use hearthdb_document::{
    Collation, Document, Environment, ExpiryScope, Filter, KeyField, KeyPattern, OwnedValue, Result, Scope, TextIndex,
    Value, Writer, build_default_index_name, compare_values, is_text_index, normalize_text_index, to_text,
};

use super::IndexRecord;
use crate::geo_index::{GEO_OPTIONS, GeoIndex, is_geo_kind};
use crate::keyspace::encode_prefix;
use crate::text_index::{generate_text_keys, get_tokenizer_version};

/// `{_id: 1}`.
const PRIMARY_KEY: &[u8] = b"\x0E\0\0\0\x10_id\0\x01\0\0\0\0";
const PRIMARY_NAME: &str = "_id_";
/// Two indexes of one collection must differ in one of these fields.
const SIGNATURE_FIELDS: [&str; 5] = ["key", "unique", "sparse", "partialFilterExpression", "collation"];
/// Two text indexes with the same key differ in these.
const TEXT_OPTIONS: [&str; 3] = ["weights", "default_language", "language_override"];
/// The stored specification of a text index has this field, which no listing shows.
const TOKENIZER_VERSION_FIELD: &str = "tokenizerVersion";
/// Set in `multikey_fields` if `KeyPattern::NESTED_ARRAY_FLAG` has been maintained since the index's first array.
/// An index with more than 30 fields needs both bits for those, and has neither flag.
const NESTING_KNOWN_FLAG: u32 = 1 << 31;

pub(crate) struct Index<'a> {
    pub id: u16,
    pub prefix: KeyBuffer,
    pub name: &'a str,
    pub key: Document<'a>,
    /// Of a text index, only the fields before the text. Of a geospatial one, none.
    pub pattern: KeyPattern<'a>,
    pub text: Option<Box<TextIndex>>,
    pub geo: Option<Box<GeoIndex<'a>>>,
    pub is_primary: bool,
    pub is_unique: bool,
    pub is_from_schema: bool,
    /// An equivalent index takes precedence. It has no `expire_after_ms`, and only a hint makes a plan choose it.
    pub is_superseded: bool,
    /// Its rows may not be those of the documents, until an `IndexCheck` has ended. No plan chooses it.
    pub is_unverified: bool,
    pub partial_filter: Option<Filter<'a>>,
    pub expire_after_ms: Option<i64>,
    pub collation: Option<Arc<Collation>>,
    pub has_collection_collation: bool,
    /// A bit for each field, and the flags that `has_flat_arrays` reads.
    pub multikey_fields: u32,
    /// The multikey fields whose paths have a numeric component. A filter can reach values on them that have no key.
    pub ambiguous_fields: u32,
    /// An unfinished index has the entries of only the documents whose keys precede this one.
    pub build_position: Option<&'a [u8]>,
    /// Empty for the primary index.
    specification: Document<'a>,
}

impl<'a> Index<'a> {
    pub fn create_primary(id: u16, collation: Option<Arc<Collation>>) -> Self {
        Self {
            id,
            prefix: encode_prefix(id),
            name: PRIMARY_NAME,
            key: Document::new(PRIMARY_KEY),
            pattern: KeyPattern::from_field(KeyField { path: b"_id", is_descending: false }),
            text: None,
            geo: None,
            is_primary: true,
            is_unique: true,
            is_from_schema: false,
            is_unverified: false,
            is_superseded: false,
            partial_filter: None,
            expire_after_ms: None,
            collation,
            has_collection_collation: true,
            multikey_fields: 0,
            ambiguous_fields: 0,
            build_position: None,
            specification: Document::EMPTY,
        }
    }

    pub fn parse(
        record: &'a IndexRecord,
        collection_collation: Option<&Collation>,
        environment: &Environment<'_>,
    ) -> Result<Self> {
        let specification = Document::new(&record.specification);
        let key = specification.get("key").require_document("key")?;
        let mut pattern =
            KeyPattern { fields: parse_key_fields(key)?, is_sparse: specification.get("sparse").is_truthy() };
        let text = is_text_index(specification).then(|| TextIndex::parse(specification).map(Box::new)).transpose()?;
        let geo = GeoIndex::parse(specification)?.map(Box::new);
        if geo.is_some() {
            pattern.fields.clear();
        }
        if text.is_some() {
            environment.retain_memory(4 * specification.as_bytes().len())?;
            pattern.fields.truncate(key.iter_values().take_while(|kind| kind.is_number()).count());
        }
        let collation = specification.get("collation").as_document().map_or(Ok(None), Collation::parse_stored)?;
        let scope = Scope::new(environment, collation.as_deref(), &[]);
        let partial_filter =
            specification.get("partialFilterExpression").as_document().map(|filter| Filter::parse(filter, &scope));
        let partial_filter = partial_filter.transpose()?;
        if !partial_filter.iter().all(Filter::is_valid_for_partial_index) {
            fail!(
                CannotCreateIndex,
                "partialFilterExpression supports only comparisons, $in, $exists: true, $type, $and and $or"
            );
        }
        let is_positional =
            |field: &KeyField<'_>| iter_components(field.path).any(|name| parse_array_index(name).is_some());
        let positional_fields =
            pattern.fields.iter().rev().fold(0, |mask, field| (mask << 1) | u32::from(is_positional(field)));
        Ok(Self {
            id: record.id,
            prefix: encode_prefix(record.id),
            name: record.get_name(),
            key,
            pattern,
            text,
            geo,
            is_primary: false,
            is_unique: specification.get("unique").is_truthy(),
            is_from_schema: record.is_from_schema,
            is_unverified: false,
            is_superseded: false,
            partial_filter,
            expire_after_ms: specification.get("expireAfterSeconds").as_integer().map(|seconds| seconds * 1000),
            has_collection_collation: collation.as_deref() == collection_collation,
            collation,
            multikey_fields: record.multikey_fields,
            ambiguous_fields: record.multikey_fields & positional_fields,
            build_position: None,
            specification,
        })
    }

    #[inline]
    pub fn is_multikey_field(&self, position: usize) -> bool {
        self.multikey_fields & (1 << position) != 0
    }

    /// Returns true only if no document has led a path through two arrays, so that each element has a single key.
    #[inline]
    pub fn has_flat_arrays(&self) -> bool {
        self.multikey_fields & (NESTING_KNOWN_FLAG | KeyPattern::NESTED_ARRAY_FLAG) == NESTING_KNOWN_FLAG
            && self.pattern.has_nesting_flag()
    }

    /// Returns `recorded_fields` with the result of `KeyPattern::generate_keys` added.
    pub fn merge_multikey_fields(&self, recorded_fields: u32, added_fields: u32) -> u32 {
        let is_nesting_known = recorded_fields == 0 && self.pattern.has_nesting_flag();
        recorded_fields | added_fields | if is_nesting_known { NESTING_KNOWN_FLAG } else { 0 }
    }

    /// Calls `visit` with each key of `document`, without the `_id`. See `KeyPattern::generate_keys`.
    #[inline]
    pub fn generate_keys(
        &self,
        document: Document<'_>,
        scope: &Scope<'_>,
        visit: &mut dyn FnMut(KeyBuffer) -> Result<()>,
    ) -> Result<u32> {
        match (&self.text, &self.geo) {
            (Some(text), _) => generate_text_keys((self, text), document, scope, visit).map(|()| 0),
            (_, Some(geo)) => geo.generate_keys(self, document, scope, visit),
            _ => self.pattern.generate_keys(document, &self.prefix, scope, visit),
        }
    }

    /// Returns whether `is_unchanged` accepts every path on which the keys depend.
    #[inline]
    pub fn has_unchanged_paths(&self, is_unchanged: impl Fn(&[u8]) -> bool) -> bool {
        self.pattern.fields.iter().all(|field| is_unchanged(field.path))
            && self.geo.as_ref().is_none_or(|geo| is_unchanged(geo.path))
            && self.text.as_ref().is_none_or(|text| text.iter_paths().is_some_and(|mut paths| paths.all(is_unchanged)))
    }

    /// Returns whether the keys are the values of the `pattern`, unlike those of a text or geospatial index.
    #[inline]
    pub fn has_value_keys(&self) -> bool {
        self.text.is_none() && self.geo.is_none()
    }

    /// Returns whether the index is sparse or partial.
    #[inline]
    pub fn omits_documents(&self) -> bool {
        self.pattern.is_sparse || self.partial_filter.is_some()
    }

    pub fn get_collation_specification(&self) -> Value<'_> {
        self.collation.as_ref().map_or(Value::Missing, |collation| collation.get_specification())
    }

    /// Returns the specification as `listIndexes` reports it.
    pub fn build_specification(&self) -> OwnedValue {
        if !self.is_primary {
            let mut listing = Writer::default();
            let fields =
                self.specification.iter_elements().filter(|field| field.name != TOKENIZER_VERSION_FIELD.as_bytes());
            fields.for_each(|field| listing.append_element(field));
            return listing.into_value();
        }
        let collation = self.get_collation_specification();
        build_document! { "v" => 2, "key" => self.key, "name" => self.name, "collation" => collation }
    }
}

impl IndexRecord {
    pub fn get_name(&self) -> &str {
        Document::new(&self.specification).get("name").as_str().unwrap_or_default()
    }

    pub fn get_ttl_seconds(&self) -> Option<i64> {
        Document::new(&self.specification).get("expireAfterSeconds").as_integer()
    }

    pub fn set_ttl_seconds(&mut self, seconds: Option<i64>) -> Result<()> {
        let mut specification = Writer::default();
        let fields = Document::new(&self.specification).iter_elements();
        fields
            .filter(|field| field.name != b"expireAfterSeconds")
            .for_each(|field| specification.append_element(field));
        specification.append("expireAfterSeconds", seconds.map_or(Value::Missing, Value::from));
        let specification = specification.into_value();
        if let Some(normalized) = normalize_index_specification(specification.as_document(), Document::EMPTY, false)? {
            self.specification = normalized;
        }
        Ok(())
    }

    /// Returns `Missing` unless it is a text index.
    fn get_tokenizer_version(&self) -> Value<'_> {
        Document::new(&self.specification).get(TOKENIZER_VERSION_FIELD)
    }

    /// Changes only a text index. Its version must be that of its rows, which no comparison of specifications considers.
    pub fn set_tokenizer_version(&mut self, version: Value<'_>) {
        let mut specification = Writer::default();
        for (name, value) in Document::new(&self.specification).iter_named() {
            specification.append(name, if name == TOKENIZER_VERSION_FIELD { version } else { value });
        }
        self.specification = specification.into_bytes().into();
    }

    /// Makes this record describe the rows of the equivalent index `built`.
    pub fn inherit_rows(&mut self, built: &Self) {
        (self.id, self.multikey_fields) = (built.id, built.multikey_fields);
        self.set_tokenizer_version(built.get_tokenizer_version());
    }

    fn has_equal_fields(&self, other: &Self, names: &[&str]) -> bool {
        let (left, right) = (Document::new(&self.specification), Document::new(&other.specification));
        let is_default = |value| matches!(value, Value::Missing | Value::Boolean(false));
        let mut values = names.iter().map(|name| (left.get(name), right.get(name)));
        values.all(|(left, right)| (is_default(left) && is_default(right)) || compare_values(left, right, None).is_eq())
    }

    /// Returns whether both indexes have the same entries for any documents.
    pub fn has_same_signature(&self, other: &Self) -> bool {
        self.has_equal_fields(other, &SIGNATURE_FIELDS)
            && self.has_equal_fields(other, &TEXT_OPTIONS)
            && self.has_equal_fields(other, &["min", "max"])
    }

    /// Returns whether `other` has a TTL on the field and filter of this index, under any collation.
    pub fn is_related_ttl(&self, other: &Self) -> bool {
        other.get_ttl_seconds().is_some() && other.get_expiry_scope().has_same_path_and_filter(&self.get_expiry_scope())
    }

    pub fn get_expiry_scope(&self) -> ExpiryScope<'_> {
        ExpiryScope::from_index(Document::new(&self.specification))
    }

    /// Returns the shortest TTL of those `others` that apply to exactly the documents of this index.
    pub fn find_scope_ttl<'a>(&self, others: impl IntoIterator<Item = &'a Self>) -> Option<i64> {
        let scope = self.get_expiry_scope();
        others.into_iter().filter(|other| other.get_expiry_scope() == scope).filter_map(Self::get_ttl_seconds).min()
    }

    pub fn has_same_specification(&self, other: &Self) -> bool {
        self.has_equal_fields(other, &["name", "expireAfterSeconds"]) && self.has_same_signature(other)
    }
}

fn parse_key_fields(key: Document<'_>) -> Result<Vec<KeyField<'_>>> {
    if !(1..=KeyPattern::MAX_FIELD_COUNT).contains(&key.iter_elements().count()) {
        fail!(CannotCreateIndex, "an index needs 1 to {} fields, but has the key {key:?}", KeyPattern::MAX_FIELD_COUNT);
    }
    let fields = key.iter().map(|(path, direction)| {
        let name = to_text(path);
        match direction.to_f64() {
            _ if key.iter_elements().filter(|field| field.name == path).count() > 1 => {
                fail!(CannotCreateIndex, "the index key has the field '{name}' twice")
            }
            _ if name.ends_with("$**") => fail!(CannotCreateIndex, "the wildcard index on '{name}' is not supported"),
            _ if let Err(error) = validate_field_path(path) => fail!(CannotCreateIndex, "{}", error.message),
            Some(direction) if direction.abs() > 0.0 => Ok(KeyField { path, is_descending: direction < 0.0 }),
            _ if (name, direction) == ("_fts", "text".into()) || is_geo_kind(direction) => {
                Ok(KeyField { path, is_descending: false })
            }
            _ => fail!(
                CannotCreateIndex,
                "index type {direction} on '{name}' is not supported; use 1, -1, \"text\", \"2dsphere\" or \"2d\""
            ),
        }
    });
    fields.collect()
}

/// Checks what `normalize_index_specification` tolerates in the indexes of a stored schema.
pub(crate) fn check_index_options(specification: Document<'_>) -> Result<()> {
    specification.iter_named().try_for_each(|(name, value)| match name {
        "v" if !matches!(value.to_exact_integer(), Some(1 | 2)) => {
            fail!(CannotCreateIndex, "index version v={value} is not supported")
        }
        "background" | "dropDups" | "hidden" | "prepareUnique" | "clustered" => value.require_flag(name).map(drop),
        "collation" => Collation::parse(value.require_document(name)?).map(drop),
        _ => Ok(()),
    })
}

/// Returns a client's specification with defaults filled in, in a fixed order, or `None` if it is that of the
/// primary index. `Index::parse` checks the partial filter.
pub(crate) fn normalize_index_specification(
    specification: Document<'_>,
    collection_options: Document<'_>,
    ignores_unknown_options: bool,
) -> Result<Option<Bytes>> {
    let declared_key = specification.get("key").require_document("key")?;
    let text_fields = is_text_index(specification).then(|| normalize_text_index(specification)).transpose()?;
    let key =
        text_fields.as_ref().and_then(|fields| fields.as_document().get("key").as_document()).unwrap_or(declared_key);
    parse_key_fields(key)?;
    let geo = GeoIndex::parse(specification)?;
    for (name, value) in specification.iter_named() {
        match name {
            "name" | "expireAfterSeconds" | "v" | "ns" | "background" | "dropDups" => {}
            "hidden" | "prepareUnique" | "clustered" if !value.is_truthy() => {}
            "hidden" | "prepareUnique" | "clustered" => {
                fail!(CannotCreateIndex, "index option '{name}' is not supported")
            }
            "unique" if text_fields.is_some() && value.is_truthy() => {
                fail!(CannotCreateIndex, "a unique text index is not supported")
            }
            "textIndexVersion" | TOKENIZER_VERSION_FIELD if text_fields.is_some() => {}
            _ if text_fields.is_some() && TEXT_OPTIONS.contains(&name) => {}
            _ if geo.is_some() && GEO_OPTIONS.contains(&name) => {}
            _ if SIGNATURE_FIELDS.contains(&name) || ignores_unknown_options => {}
            _ => fail!(InvalidIndexSpecificationOption, "index option '{name}' is unknown or not supported"),
        }
    }
    let inherited_collation = if text_fields.is_some() { Value::Missing } else { collection_options.get("collation") };
    let collation = specification.get("collation").replace_missing(inherited_collation);
    let collation =
        if collation.is_missing() { None } else { Collation::parse_stored(collation.require_document("collation")?)? };
    let collation = collation.as_ref().map_or(Value::Missing, |collation| collation.get_specification());
    if text_fields.is_some() && !collation.is_missing() {
        fail!(CannotCreateIndex, "a text index does not support the collation {collation}");
    }
    let options = ["unique", "background", "sparse", "partialFilterExpression", "expireAfterSeconds"]
        .map(|name| (name, specification.get(name)));
    let mut options = options.into_iter().filter(|option| !option.1.is_missing());
    if compare_values(key.into(), Document::new(PRIMARY_KEY).into(), None).is_eq() {
        return match options.find(|option| option.0 != "background") {
            Some((name, _)) => fail!(InvalidIndexSpecificationOption, "option '{name}' is not valid for the _id index"),
            None if collation != collection_options.get("collation") => {
                fail!(BadValue, "the _id index must have the collection's collation")
            }
            None => Ok(None),
        };
    }
    let default_name = build_default_index_name(declared_key);
    let name = specification.get("name").replace_missing(default_name.as_str().into()).require_str("name")?;
    if matches!(name, "" | "*" | PRIMARY_NAME) || name.contains('\0') {
        fail!(CannotCreateIndex, "{name:?} is not a valid name for the index on {key:?}");
    }
    let mut normalized = Writer::default();
    let version = if specification.get("v").to_exact_integer() == Some(1) { 1 } else { 2 };
    normalized.append_fields(build_document! { "v" => version, "key" => key, "name" => name }.as_document());
    for (option, value) in options {
        match (option, value.to_truncated_integer().map(i32::try_from)) {
            ("partialFilterExpression", _) if specification.get("sparse").is_truthy() => {
                fail!(CannotCreateIndex, "index {name:?} cannot have both 'partialFilterExpression' and 'sparse'")
            }
            ("partialFilterExpression", _) => normalized.append(option, value.require_document(option)?),
            ("expireAfterSeconds", Some(Ok(seconds @ 0..))) if key.get_only_field().is_some() => {
                normalized.append(option, seconds)
            }
            ("expireAfterSeconds", _) => {
                fail!(
                    CannotCreateIndex,
                    "TTL index {name:?} needs one field and expireAfterSeconds in 0..2^31, but has {key:?} and {value}"
                )
            }
            // Like MongoDB, keep these even if they are false. Mongoose rebuilds an index whose listing lacks one.
            ("background", _) => normalized.append(option, value.is_truthy()),
            ("sparse", _) => normalized.append(option, value.require_flag(option)?),
            _ if value.require_flag(option)? => normalized.append(option, true),
            _ => {}
        }
    }
    normalized.append("collation", collation);
    if let Some(geo) = geo {
        if !geo.is_spherical {
            normalized.append("bits", specification.get("bits"));
            for (name, limit) in
                ["min", "max"].into_iter().zip(geo.limits).filter(|entry| !specification.get(entry.0).is_missing())
            {
                normalized.append(name, limit);
            }
        }
        let default_version = if geo.is_spherical { 3.into() } else { Value::Missing };
        normalized.append(GEO_OPTIONS[0], specification.get(GEO_OPTIONS[0]).replace_missing(default_version));
    }
    if let Some(fields) = &text_fields {
        fields.as_document().iter_elements().skip(1).for_each(|field| normalized.append_element(field));
        normalized.append(TOKENIZER_VERSION_FIELD, get_tokenizer_version());
    }
    Ok(Some(normalized.into_bytes().into()))
}
