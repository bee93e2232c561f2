//! BSON values: borrowed from a document, or owned when an expression has computed them.

use std::fmt;

use crate::{Document, Result, decimal, to_text};

/// A BSON value. `==` compares representations; use `compare_values` for MongoDB's order and equality.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Value<'a> {
    /// The absence of a field.
    #[default]
    Missing,
    Double(f64),
    String(&'a [u8]),
    Document(Document<'a>),
    Array(Document<'a>),
    /// The subtype and the data.
    Binary(u8, &'a [u8]),
    Undefined,
    ObjectId([u8; 12]),
    Boolean(bool),
    /// Milliseconds since the Unix epoch.
    Date(i64),
    Null,
    /// The pattern and the options, each followed by a null byte.
    Regex(&'a [u8]),
    DbPointer(&'a [u8]),
    Code(&'a [u8]),
    Symbol(&'a [u8]),
    CodeWithScope(&'a [u8]),
    Int32(i32),
    Timestamp(u64),
    Int64(i64),
    Decimal([u8; 16]),
    MaxKey,
    MinKey,
}

/// The names that `$type` uses, by element type.
#[rustfmt::skip]
pub(crate) const TYPE_NAMES: [(u8, &str); 21] = [
    (1, "double"), (2, "string"), (3, "object"), (4, "array"), (5, "binData"), (6, "undefined"), (7, "objectId"),
    (8, "bool"), (9, "date"), (10, "null"), (11, "regex"), (12, "dbPointer"), (13, "javascript"), (14, "symbol"),
    (15, "javascriptWithScope"), (16, "int"), (17, "timestamp"), (18, "long"), (19, "decimal"), (127, "maxKey"),
    (255, "minKey"),
];

impl<'a> Value<'a> {
    #[inline]
    pub(crate) fn decode(element_type: u8, bytes: &'a [u8]) -> Self {
        fn read_array<const SIZE: usize>(bytes: &[u8]) -> [u8; SIZE] {
            bytes.first_chunk().copied().unwrap_or([0; SIZE])
        }
        let read_string = || bytes.get(4..bytes.len().saturating_sub(1)).unwrap_or_default();
        match element_type {
            0x01 => Self::Double(f64::from_le_bytes(read_array(bytes))),
            0x02 => Self::String(read_string()),
            0x03 => Self::Document(Document::new(bytes)),
            0x04 => Self::Array(Document::new(bytes)),
            0x05 => Self::Binary(read_array::<5>(bytes)[4], bytes.get(5..).unwrap_or_default()),
            0x07 => Self::ObjectId(read_array(bytes)),
            0x08 => Self::Boolean(read_array(bytes) != [0]),
            0x09 => Self::Date(i64::from_le_bytes(read_array(bytes))),
            0x0A => Self::Null,
            0x0B => Self::Regex(bytes),
            0x0C => Self::DbPointer(bytes),
            0x0D => Self::Code(read_string()),
            0x0E => Self::Symbol(read_string()),
            0x0F => Self::CodeWithScope(bytes),
            0x10 => Self::Int32(i32::from_le_bytes(read_array(bytes))),
            0x11 => Self::Timestamp(u64::from_le_bytes(read_array(bytes))),
            0x12 => Self::Int64(i64::from_le_bytes(read_array(bytes))),
            0x13 => Self::Decimal(read_array(bytes)),
            0x7F => Self::MaxKey,
            0xFF => Self::MinKey,
            _ => Self::Undefined,
        }
    }

    /// Returns the BSON element type, or 0 for `Missing`.
    #[inline]
    pub fn get_element_type(self) -> u8 {
        match self {
            Self::Missing => 0x00,
            Self::Double(_) => 0x01,
            Self::String(_) => 0x02,
            Self::Document(_) => 0x03,
            Self::Array(_) => 0x04,
            Self::Binary(..) => 0x05,
            Self::Undefined => 0x06,
            Self::ObjectId(_) => 0x07,
            Self::Boolean(_) => 0x08,
            Self::Date(_) => 0x09,
            Self::Null => 0x0A,
            Self::Regex(_) => 0x0B,
            Self::DbPointer(_) => 0x0C,
            Self::Code(_) => 0x0D,
            Self::Symbol(_) => 0x0E,
            Self::CodeWithScope(_) => 0x0F,
            Self::Int32(_) => 0x10,
            Self::Timestamp(_) => 0x11,
            Self::Int64(_) => 0x12,
            Self::Decimal(_) => 0x13,
            Self::MaxKey => 0x7F,
            Self::MinKey => 0xFF,
        }
    }

    pub fn get_type_name(self) -> &'static str {
        let element_type = self.get_element_type();
        TYPE_NAMES.iter().find(|entry| entry.0 == element_type).map_or("missing", |entry| entry.1)
    }

    /// Returns the size of the variable-length part of the value.
    #[inline]
    pub fn get_payload_bytes(self) -> usize {
        match self {
            Self::Document(document) | Self::Array(document) => document.as_bytes().len(),
            Self::String(bytes) | Self::Symbol(bytes) | Self::Code(bytes) | Self::Binary(_, bytes) => bytes.len(),
            Self::Regex(bytes) | Self::DbPointer(bytes) | Self::CodeWithScope(bytes) => bytes.len(),
            _ => 0,
        }
    }

    /// Returns an `Int32` if `number` fits, and otherwise an `Int64`.
    pub fn from_integer(number: i64) -> Self {
        i32::try_from(number).map_or(Self::Int64(number), Self::Int32)
    }

    #[inline]
    pub fn is_missing(self) -> bool {
        matches!(self, Self::Missing)
    }

    #[inline]
    pub fn is_nullish(self) -> bool {
        matches!(self, Self::Missing | Self::Null | Self::Undefined)
    }

    #[inline]
    pub fn is_number(self) -> bool {
        matches!(self, Self::Int32(_) | Self::Int64(_) | Self::Double(_) | Self::Decimal(_))
    }

    #[inline]
    pub fn is_nan(self) -> bool {
        match self {
            Self::Double(number) => number.is_nan(),
            Self::Decimal(bytes) => bytes[15] & 0x7C == 0x7C,
            _ => false,
        }
    }

    /// Returns whether a collation can affect comparisons with this value.
    pub fn is_collatable(self) -> bool {
        matches!(self, Self::String(_) | Self::Symbol(_) | Self::Document(_) | Self::Array(_))
    }

    #[inline]
    pub fn is_truthy(self) -> bool {
        match self {
            Self::Boolean(flag) => flag,
            Self::Decimal(bytes) => decimal::to_integer(bytes) != Some((0, false)),
            _ => !self.is_nullish() && self.to_f64() != Some(0.0),
        }
    }

    #[inline]
    pub fn replace_missing(self, replacement: Self) -> Self {
        if self.is_missing() { replacement } else { self }
    }

    #[inline]
    pub fn as_document(self) -> Option<Document<'a>> {
        if let Self::Document(document) = self { Some(document) } else { None }
    }

    #[inline]
    pub fn as_array(self) -> Option<Document<'a>> {
        if let Self::Array(array) = self { Some(array) } else { None }
    }

    #[inline]
    pub fn as_container(self) -> Option<Document<'a>> {
        self.as_document().or(self.as_array())
    }

    #[inline]
    pub fn as_str(self) -> Option<&'a str> {
        if let Self::String(bytes) = self { Some(to_text(bytes)) } else { None }
    }

    /// Returns the value of an `Int32` or an `Int64`.
    #[inline]
    pub fn as_integer(self) -> Option<i64> {
        match self {
            Self::Int32(number) => Some(number.into()),
            Self::Int64(number) => Some(number),
            _ => None,
        }
    }

    #[inline]
    pub fn to_f64(self) -> Option<f64> {
        match self {
            Self::Double(number) => Some(number),
            Self::Decimal(bytes) => Some(decimal::to_f64(bytes)),
            _ => self.as_integer().map(|number| number as f64),
        }
    }

    /// Converts a number of any type, rounding toward zero. Returns `None` if it is out of range.
    pub fn to_truncated_integer(self) -> Option<i64> {
        match self {
            Self::Double(number) => (i64::MIN as f64..i64::MAX as f64).contains(&number).then_some(number as i64),
            Self::Decimal(bytes) => decimal::to_integer(bytes).map(|(integer, _)| integer),
            _ => self.as_integer(),
        }
    }

    /// Converts a number of any type that has no fraction.
    #[inline]
    pub fn to_exact_integer(self) -> Option<i64> {
        match self {
            Self::Double(number) => self.to_truncated_integer().filter(|_| number.fract() == 0.0),
            Self::Decimal(bytes) => decimal::to_integer(bytes).filter(|parts| !parts.1).map(|parts| parts.0),
            _ => self.as_integer(),
        }
    }

    /// Returns the elements of an array, or else the value itself.
    pub fn iter_flattened(self) -> impl Iterator<Item = Value<'a>> {
        let array = self.as_array();
        array.unwrap_or_default().iter_values().chain(array.is_none().then_some(self))
    }

    #[inline]
    pub fn to_owned_value(self) -> OwnedValue {
        CowValue::Borrowed(match self {
            Self::Missing => Value::Missing,
            Self::Null => Value::Null,
            Self::Double(number) => Value::Double(number),
            Self::ObjectId(bytes) => Value::ObjectId(bytes),
            Self::Boolean(flag) => Value::Boolean(flag),
            Self::Date(time_ms) => Value::Date(time_ms),
            Self::Int32(number) => Value::Int32(number),
            Self::Int64(number) => Value::Int64(number),
            Self::String(text) => return CowValue::String(text.to_vec()),
            _ => {
                let mut bytes = Vec::new();
                crate::writer::write_value(&mut bytes, self);
                return CowValue::Encoded(self.get_element_type(), bytes);
            }
        })
    }
}

/// Typed access to the fields of commands and specifications. Each fails with `TypeMismatch`, naming `field`.
impl<'a> Value<'a> {
    #[inline]
    fn require_type<T>(self, converted: Option<T>, field: &[u8], expected_type: &str) -> Result<T> {
        converted.ok_or_else(|| {
            let (field, actual_type) = (to_text(field), self.get_type_name());
            let code = if self.is_missing() { 40414 } else { crate::ErrorCode::TypeMismatch.get_number() };
            build_error!((code), "field '{field}' must have type {expected_type}, but is {actual_type}")
        })
    }

    #[inline]
    pub fn require_document(self, field: impl AsRef<[u8]>) -> Result<Document<'a>> {
        self.require_type(self.as_document(), field.as_ref(), "object")
    }

    #[inline]
    pub fn require_array(self, field: impl AsRef<[u8]>) -> Result<Document<'a>> {
        self.require_type(self.as_array(), field.as_ref(), "array")
    }

    #[inline]
    pub fn require_str(self, field: impl AsRef<[u8]>) -> Result<&'a str> {
        self.require_type(self.as_str(), field.as_ref(), "string")
    }

    /// Accepts a boolean or a number.
    #[inline]
    pub fn require_flag(self, field: impl AsRef<[u8]>) -> Result<bool> {
        let is_flag = matches!(self, Self::Boolean(_)) || self.is_number();
        self.require_type(is_flag.then(|| self.is_truthy()), field.as_ref(), "bool")
    }

    /// Accepts a non-negative number.
    #[inline]
    pub fn require_count(self, field: impl AsRef<[u8]>) -> Result<usize> {
        let count = self.require_type(self.to_f64(), field.as_ref(), "long")? as i64;
        usize::try_from(count)
            .map_err(|_| build_error!(51024, "field '{}' must be >= 0, but is {count}", to_text(field.as_ref())))
    }
}

macro_rules! define_conversions {
    ($($source:ty => $convert:expr,)*) => {$(
        impl<'a> From<$source> for Value<'a> {
            #[inline]
            fn from(source: $source) -> Self {
                $convert(source)
            }
        }
    )*};
}

define_conversions! {
    bool => Value::Boolean,
    i32 => Value::Int32,
    i64 => Value::Int64,
    f64 => Value::Double,
    usize => |count| Value::from_integer(count as i64),
    &'a str => |text: &'a str| Value::String(text.as_bytes()),
    Document<'a> => Value::Document,
}

/// Formats a value for an error message, abbreviating large ones.
impl fmt::Display for Value<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_DISPLAYED_BYTES: usize = 512;
        if self.get_payload_bytes() > MAX_DISPLAYED_BYTES {
            return write!(formatter, "<{} of {} bytes>", self.get_type_name(), self.get_payload_bytes());
        }
        match *self {
            Self::Double(number) => write!(formatter, "{number:?}"),
            Self::Int32(number) => write!(formatter, "{number}"),
            Self::Int64(number) => write!(formatter, "{number}"),
            Self::Decimal(bytes) => formatter.write_str(&decimal::format_decimal(bytes)),
            Self::Boolean(flag) => write!(formatter, "{flag}"),
            Self::String(text) | Self::Symbol(text) => write!(formatter, "{:?}", to_text(text)),
            Self::ObjectId(bytes) => write!(formatter, "ObjectId('{}')", bson::oid::ObjectId::from_bytes(bytes)),
            Self::Date(time_ms) => write!(formatter, "new Date({time_ms})"),
            Self::Timestamp(time) => write!(formatter, "Timestamp({}, {})", time >> 32, time as u32),
            Self::Binary(subtype, bytes) => {
                let digits: Vec<_> = bytes.iter().map(|byte| format!("{byte:02X}")).collect();
                write!(formatter, "BinData({subtype}, {})", digits.concat())
            }
            Self::Document(document) => {
                let fields: Vec<_> = document.iter_named().map(|(name, value)| format!(" {name}: {value}")).collect();
                write!(formatter, "{{{} }}", fields.join(","))
            }
            Self::Array(array) => {
                let elements: Vec<_> = array.iter_values().map(|value| format!(" {value}")).collect();
                write!(formatter, "[{} ]", elements.join(","))
            }
            _ => formatter.write_str(self.get_type_name()),
        }
    }
}

/// A value that may own its bytes.
#[derive(Clone, Debug)]
pub enum CowValue<'a> {
    Borrowed(Value<'a>),
    String(Vec<u8>),
    /// The element type and the BSON encoding.
    Encoded(u8, Vec<u8>),
}

pub type OwnedValue = CowValue<'static>;

impl CowValue<'_> {
    pub const MISSING: Self = Self::Borrowed(Value::Missing);
    pub const NULL: Self = Self::Borrowed(Value::Null);

    #[inline(always)]
    pub fn as_value(&self) -> Value<'_> {
        #[inline(never)]
        fn decode_value(element_type: u8, bytes: &[u8]) -> Value<'_> {
            Value::decode(element_type, bytes)
        }
        match self {
            Self::Borrowed(value) => *value,
            Self::String(text) => Value::String(text),
            Self::Encoded(element_type, bytes) => decode_value(*element_type, bytes),
        }
    }

    /// Returns the document that the value holds, or an empty one if it has another type.
    pub fn as_document(&self) -> Document<'_> {
        self.as_value().as_document().unwrap_or_default()
    }

    pub fn into_owned(self) -> OwnedValue {
        match self {
            Self::Borrowed(value) => value.to_owned_value(),
            Self::String(text) => CowValue::String(text),
            Self::Encoded(element_type, bytes) => CowValue::Encoded(element_type, bytes),
        }
    }

    #[inline]
    pub(crate) fn get_heap_bytes(&self) -> usize {
        match self {
            Self::Borrowed(_) => 0,
            Self::String(bytes) | Self::Encoded(_, bytes) => bytes.len(),
        }
    }
}

impl<'a, T: Into<Value<'a>>> From<T> for CowValue<'a> {
    #[inline]
    fn from(value: T) -> Self {
        Self::Borrowed(value.into())
    }
}
