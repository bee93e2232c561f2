//! Typed access to the fields of the commands that the front runs itself.

use bson::raw::{RawBsonRef, RawDocument};
use hearthdb_document::{CommandError, ErrorCode};

/// The fields of a validated document.
#[derive(Clone, Copy)]
pub struct Arguments<'a>(pub &'a RawDocument);

impl<'a> Arguments<'a> {
    /// Rejects any field, after the command's name, that is repeated or not in `known_fields`.
    pub fn from_command(command: &'a RawDocument, known_fields: &[&str]) -> Result<Self, CommandError> {
        let mut names = list_field_names(command);
        check_field_names(names.next().unwrap_or_default(), names, known_fields).map(|()| Self(command))
    }

    /// Rejects any field that is repeated or not in `known_fields`. `path` names `document` in the error.
    pub fn from_document(path: &str, document: &'a RawDocument, known_fields: &[&str]) -> Result<Self, CommandError> {
        check_field_names(path, list_field_names(document), known_fields).map(|()| Self(document))
    }

    pub fn get_optional<T: FromField<'a>>(self, name: &str) -> Result<Option<T>, CommandError> {
        match self.0.get(name) {
            Ok(Some(RawBsonRef::Null) | None) | Err(_) => Ok(None),
            Ok(Some(value)) => T::from_field(name, value).map(Some),
        }
    }

    pub fn get_required<T: FromField<'a>>(self, name: &str) -> Result<T, CommandError> {
        self.get_optional(name)?
            .ok_or_else(|| CommandError::new(ErrorCode::BadValue, format!("the required field '{name}' is missing")))
    }
}

fn list_field_names(document: &RawDocument) -> impl Iterator<Item = &str> {
    document.iter().flatten().map(|(name, _)| name.as_str())
}

fn check_field_names<'a>(
    path: &str,
    names: impl Iterator<Item = &'a str>,
    known_fields: &[&str],
) -> Result<(), CommandError> {
    let mut earlier_names = Vec::new();
    for name in names {
        if !known_fields.contains(&name) {
            return Err(build_unsupported_error(&format!("{path}.{name}")));
        }
        if earlier_names.contains(&name) {
            return Err(CommandError::new(ErrorCode::BadValue, format!("the field '{path}.{name}' occurs twice")));
        }
        earlier_names.push(name);
    }
    Ok(())
}

pub trait FromField<'a>: Sized {
    fn from_field(name: &str, value: RawBsonRef<'a>) -> Result<Self, CommandError>;
}

impl<'a> FromField<'a> for RawBsonRef<'a> {
    fn from_field(_name: &str, value: RawBsonRef<'a>) -> Result<Self, CommandError> {
        Ok(value)
    }
}

impl<'a> FromField<'a> for &'a str {
    fn from_field(name: &str, value: RawBsonRef<'a>) -> Result<Self, CommandError> {
        value.as_str().ok_or_else(|| build_type_error(name, "a string"))
    }
}

impl<'a> FromField<'a> for &'a RawDocument {
    fn from_field(name: &str, value: RawBsonRef<'a>) -> Result<Self, CommandError> {
        value.as_document().ok_or_else(|| build_type_error(name, "a document"))
    }
}

impl<'a> FromField<'a> for &'a [u8] {
    fn from_field(name: &str, value: RawBsonRef<'a>) -> Result<Self, CommandError> {
        value.as_binary().map(|binary| binary.bytes).ok_or_else(|| build_type_error(name, "binary data"))
    }
}

impl FromField<'_> for bool {
    fn from_field(name: &str, value: RawBsonRef<'_>) -> Result<Self, CommandError> {
        let from_number = || i64::from_field(name, value).ok().map(|number| number != 0);
        value.as_bool().or_else(from_number).ok_or_else(|| build_type_error(name, "a boolean"))
    }
}

impl FromField<'_> for i64 {
    fn from_field(name: &str, value: RawBsonRef<'_>) -> Result<Self, CommandError> {
        match value {
            RawBsonRef::Int64(number) => Ok(number),
            RawBsonRef::Int32(number) => Ok(number.into()),
            RawBsonRef::Double(number) if number.fract() == 0.0 => Ok(number as i64),
            _ => Err(build_type_error(name, "an integer")),
        }
    }
}

impl FromField<'_> for u32 {
    fn from_field(name: &str, value: RawBsonRef<'_>) -> Result<Self, CommandError> {
        let number = i64::from_field(name, value)?;
        Self::try_from(number).map_err(|_| {
            CommandError::new(ErrorCode::BadValue, format!("the field '{name}' is out of range: {number}"))
        })
    }
}

impl<'a, T: FromField<'a>> FromField<'a> for Vec<T> {
    fn from_field(name: &str, value: RawBsonRef<'a>) -> Result<Self, CommandError> {
        let array = value.as_array().ok_or_else(|| build_type_error(name, "an array"))?;
        let element_name = format!("{name}[]");
        array.into_iter().flatten().map(|element| T::from_field(&element_name, element)).collect()
    }
}

pub fn build_type_error(name: &str, expected_type: &str) -> CommandError {
    CommandError::new(ErrorCode::TypeMismatch, format!("the field '{name}' must be {expected_type}"))
}

pub fn build_unsupported_error(option: &str) -> CommandError {
    CommandError::new(ErrorCode::InvalidOptions, format!("the option '{option:.200}' is not supported"))
}
