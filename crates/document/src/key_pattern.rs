//! Key patterns such as `{habit_id: 1, day: -1}`, and the keys that they extract from a document.
//!
//! A document has one key per element of the arrays on the pattern's paths. An index stores all of them, and a sort
//! uses the lowest. A missing field is keyed as null, and an empty array as undefined.

use smallvec::SmallVec;

use crate::key_encoding::KeyBuffer;
use crate::path::{follow_path, parse_array_index, split_path, validate_field_path};
use crate::required_fields::PathVisitor;
use crate::{Document, ErrorCode, OwnedValue, Result, Scope, TEXT_SCORE_PATH, Value, Writer, to_text};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyField<'a> {
    pub path: &'a [u8],
    pub is_descending: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KeyPattern<'a> {
    pub fields: Vec<KeyField<'a>>,
    /// Omits the keys in which every field is missing.
    pub is_sparse: bool,
}

/// How far the path of one field has been followed.
#[derive(Clone, Copy)]
enum Progress<'a> {
    Complete(Value<'a>),
    /// The path ends with the index of an empty array. An index stores that array, and a sort uses undefined.
    EmptyElement,
    /// The path has reached an array, with this path remaining.
    AtArray(Document<'a>, Option<&'a [u8]>),
}

impl<'a> Progress<'a> {
    /// Interprets the result of `follow_path`.
    #[inline]
    fn new(position: (Value<'a>, Option<&'a [u8]>)) -> Self {
        match position {
            (Value::Array(array), Some(path)) if selects_element(array, path) => match split_path(path) {
                (index, None) => match array.get(index) {
                    Value::Array(Document::EMPTY) => Self::EmptyElement,
                    element => Self::Complete(element),
                },
                _ => Self::new(follow_path(array, path)),
            },
            (Value::Array(array), path) => Self::AtArray(array, path),
            (value, _) => Self::Complete(value),
        }
    }

    #[inline]
    fn get_value(&self) -> Value<'a> {
        match *self {
            Self::Complete(value) => value.replace_missing(Value::Null),
            Self::EmptyElement => Value::Array(Document::EMPTY),
            Self::AtArray(..) => Value::Null,
        }
    }
}

fn selects_element(array: Document<'_>, path: &[u8]) -> bool {
    let (name, _) = split_path(path);
    parse_array_index(name).is_some() && !array.get(name).is_missing()
}

/// Receives the values of one key, none of which is `Progress::AtArray`.
type TupleVisitor<'v> = dyn FnMut(&[Progress<'_>]) -> Result<()> + 'v;

impl<'a> KeyPattern<'a> {
    pub const MAX_FIELD_COUNT: usize = 32;
    /// Set in the result of `generate_keys` if a path leads through two arrays and the pattern `has_nesting_flag`.
    pub const NESTED_ARRAY_FLAG: u32 = 1 << 30;

    pub fn from_field(field: KeyField<'a>) -> Self {
        Self { fields: vec![field], is_sparse: false }
    }

    /// Returns whether no field needs the bit of `NESTED_ARRAY_FLAG`.
    #[inline]
    pub fn has_nesting_flag(&self) -> bool {
        self.fields.len() <= Self::NESTED_ARRAY_FLAG.ilog2() as usize
    }

    pub(crate) fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>) -> Result<bool> {
        crate::filter::try_all(&self.fields, |field| visit(field.path))
    }

    #[inline]
    pub fn parse_sort(specification: Document<'a>) -> Result<Self> {
        Self::parse_fields(specification, false)
    }

    /// Like `parse_sort`, but also accepts `{$meta: "textScore"}`.
    #[inline]
    pub fn parse_query_sort(specification: Document<'a>) -> Result<Self> {
        Self::parse_fields(specification, true)
    }

    #[inline]
    fn parse_fields(specification: Document<'a>, allows_score: bool) -> Result<Self> {
        let mut fields = Vec::new();
        for (path, direction) in specification.iter() {
            let (key_path, is_descending) = match direction.to_truncated_integer() {
                Some(1) => (path, false),
                Some(-1) => (path, true),
                _ if let Some(("$meta", name)) =
                    direction.as_document().and_then(Document::get_only_field).filter(|_| allows_score) =>
                {
                    crate::text::check_metadata_name(name).map(|()| (TEXT_SCORE_PATH, true))?
                }
                _ => {
                    let code = if direction.is_number() { 15975 } else { 15974 };
                    fail!((code), "the sort direction of '{}' must be 1 or -1, but is {direction}", to_text(path));
                }
            };
            validate_field_path(path)?;
            if fields.len() == Self::MAX_FIELD_COUNT {
                fail!(BadValue, "a sort can have at most {} fields", Self::MAX_FIELD_COUNT);
            }
            fields.push(KeyField { path: key_path, is_descending });
        }
        Ok(Self { fields, is_sparse: false })
    }

    /// Calls `visit` with `prefix` followed by each key of `document`; keys may repeat. Returns a bit mask of the
    /// multikey fields: those whose paths reach an array, or undefined, which has the key of an empty array.
    pub fn generate_keys(
        &self,
        document: Document<'_>,
        prefix: &[u8],
        scope: &Scope<'_>,
        visit: &mut dyn FnMut(KeyBuffer) -> Result<()>,
    ) -> Result<u32> {
        self.visit_tuples(document, scope, &mut |tuple| visit(self.encode_tuple(tuple, prefix, scope)?))
    }

    /// Returns a document of the paths and values from which `generate_keys` built `key`, without a prefix.
    pub fn find_key_values(&self, document: Document<'_>, key: &[u8], scope: &Scope<'_>) -> Result<OwnedValue> {
        let mut writer = None;
        self.visit_tuples(document, scope, &mut |tuple| {
            if writer.is_none() && *self.encode_tuple(tuple, &[], scope)? == *key {
                let writer = writer.insert(Writer::default());
                self.fields.iter().zip(tuple).for_each(|(field, state)| writer.append(field.path, state.get_value()));
            }
            Ok(())
        })?;
        Ok(writer.unwrap_or_default().into_value())
    }

    #[inline]
    fn encode_tuple(&self, tuple: &[Progress<'_>], prefix: &[u8], scope: &Scope<'_>) -> Result<KeyBuffer> {
        let mut key = KeyBuffer::from_slice(prefix);
        for (state, field) in tuple.iter().zip(&self.fields) {
            scope.append_key(&mut key, state.get_value(), field.is_descending)?;
        }
        Ok(key)
    }

    fn visit_tuples(&self, document: Document<'_>, scope: &Scope<'_>, visit: &mut TupleVisitor<'_>) -> Result<u32> {
        let mut multikey_fields = 0;
        let mut states: SmallVec<[Progress<'_>; 4]> = SmallVec::new();
        for (index, field) in self.fields.iter().enumerate() {
            scope.environment.charge_work(10 + (document.as_bytes().len() + field.path.len()) / 32)?;
            let position = match field.path {
                TEXT_SCORE_PATH => (scope.environment.text_score.get().to_value()?, None),
                path => follow_path(document, path),
            };
            multikey_fields |= u32::from(matches!(position.0, Value::Array(_) | Value::Undefined)) << index;
            states.push(Progress::new(position));
        }
        if self.expand_arrays(&states, scope, visit)? > 1 && self.has_nesting_flag() {
            multikey_fields |= Self::NESTED_ARRAY_FLAG;
        }
        Ok(multikey_fields)
    }

    /// Returns the greatest number of arrays that it has expanded for one key.
    fn expand_arrays(&self, states: &[Progress<'_>], scope: &Scope<'_>, visit: &mut TupleVisitor<'_>) -> Result<usize> {
        let mut arrays = states.iter().zip(&self.fields).filter_map(|(state, field)| match state {
            Progress::AtArray(array, _) => Some((*array, field.path)),
            Progress::Complete(_) | Progress::EmptyElement => None,
        });
        let Some((array, path)) = arrays.next() else {
            let is_omitted =
                self.is_sparse && states.iter().all(|state| matches!(state, Progress::Complete(Value::Missing)));
            return if is_omitted { Ok(0) } else { visit(states).map(|()| 0) };
        };
        if let Some((_, other_path)) = arrays.find(|(other, _)| !std::ptr::eq(other.as_bytes(), array.as_bytes())) {
            let (path, other_path) = (to_text(path), to_text(other_path));
            fail!(CannotIndexParallelArrays, "cannot index or sort parallel arrays [{other_path}] [{path}]");
        }
        let mut depth = 0;
        for element in array.iter_values().chain(array.is_empty().then_some(Value::Undefined)) {
            scope.environment.charge_work(states.len() * (10 + (element.get_payload_bytes() + path.len()) / 32))?;
            let element_states = states.iter().map(|&state| match (state, element) {
                (Progress::Complete(_) | Progress::EmptyElement, _) => state,
                (Progress::AtArray(_, None), _) => Progress::Complete(element),
                (Progress::AtArray(_, Some(path)), Value::Document(child)) => Progress::new(follow_path(child, path)),
                (Progress::AtArray(..), _) => Progress::Complete(Value::Missing),
            });
            depth = depth.max(self.expand_arrays(&element_states.collect::<SmallVec<[_; 4]>>(), scope, visit)?);
        }
        Ok(depth + 1)
    }

    pub fn build_sort_key(&self, document: Document<'_>, scope: &Scope<'_>) -> Result<KeyBuffer> {
        let mut lowest_key = KeyBuffer::new();
        let result = self.visit_tuples(document, scope, &mut |tuple| {
            let mut key = KeyBuffer::new();
            for (state, field) in tuple.iter().zip(&self.fields) {
                let value = if matches!(state, Progress::EmptyElement) { Value::Undefined } else { state.get_value() };
                scope.append_key(&mut key, value, field.is_descending)?;
            }
            if lowest_key.is_empty() || key < lowest_key {
                lowest_key = key;
            }
            Ok(())
        });
        match result {
            Err(error) if error.code == ErrorCode::CannotIndexParallelArrays => fail!(BadValue, "{}", error.message),
            result => result.map(|_| lowest_key),
        }
    }
}
