//! Splits a command, in one pass, into its generic fields and the body that is specific to the command.

use crate::arguments::build_type_error;
use crate::wire::{DocumentSequence, Sections, convert_bson_error, finish_document, split_length_prefixed};
use bson::raw::{RawDocument, RawDocumentBuf};
use hearthdb_document::{CommandError, Document, Element, ErrorCode, MAX_COMMAND_DEPTH, Value, to_text, validate_bson};

pub const MAX_WRITE_BATCH_SIZE: usize = 100_000;

/// The UUID in a driver's `lsid`.
pub type SessionId = u128;

/// The `lsid` and `txnNumber` of a transaction or a retryable write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionNumber {
    pub session: SessionId,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TransactionRole {
    #[default]
    None,
    RetryableWrite(SessionNumber),
    First(SessionNumber),
    /// A statement after the first, the commit or the abort.
    Later(SessionNumber),
}

impl TransactionRole {
    pub fn get_transaction(self) -> Option<SessionNumber> {
        match self {
            Self::First(transaction) | Self::Later(transaction) => Some(transaction),
            Self::None | Self::RetryableWrite(_) => None,
        }
    }
}

pub struct Command<'a> {
    pub name: &'a str,
    pub database: &'a str,
    /// The command without its generic fields, and with document sequences as arrays.
    pub body: RawDocumentBuf,
    pub role: TransactionRole,
    pub generic: GenericFields<'a>,
}

#[derive(Default)]
pub struct GenericFields<'a> {
    pub session: Option<SessionId>,
    /// 0 means no limit.
    pub max_time_ms: u64,
    pub read_concern: Option<&'a RawDocument>,
    pub write_concern: Option<&'a RawDocument>,
    pub recovery_token: Option<&'a RawDocument>,
    database: Option<&'a str>,
    transaction_number: Option<u64>,
    autocommit: Option<bool>,
    start_transaction: Option<bool>,
}

impl<'a> Command<'a> {
    pub fn parse(sections: &Sections<'a>) -> Result<Self, CommandError> {
        let source = sections.body.as_bytes();
        let sequence_bytes: usize = sections.sequences.iter().map(|sequence| sequence.documents.len()).sum();
        let mut body = Vec::with_capacity(source.len() + sequence_bytes);
        body.extend_from_slice(&[0; 4]);
        let mut generic = GenericFields { database: sections.is_op_query.then_some("admin"), ..Default::default() };
        let mut name = None;
        for element in Document::new(source).iter_elements() {
            if name.is_none() || !generic.consume_field(element)? {
                name.get_or_insert_with(|| to_text(element.name));
                body.extend_from_slice(element.bytes);
            }
        }
        for sequence in &sections.sequences {
            append_sequence(&mut body, sequence)?;
        }
        finish_document(&mut body, 0);
        let (Some(name), Some(database)) = (name, generic.database) else {
            return Err(CommandError::new(ErrorCode::from_number(40571), "a command needs a name and a $db field"));
        };
        let body = RawDocumentBuf::from_bytes(body).map_err(convert_bson_error)?;
        Ok(Self { name, database, body, role: generic.get_role()?, generic })
    }
}

impl<'a> GenericFields<'a> {
    /// Returns whether `element` is a generic field.
    fn consume_field(&mut self, element: Element<'a>) -> Result<bool, CommandError> {
        let build_error = |expected_type| build_type_error(to_text(element.name), expected_type);
        let get_document = || match element.get_value() {
            Value::Document(document) => RawDocument::from_bytes(document.as_bytes()).map_err(convert_bson_error),
            _ => Err(build_error("a document")),
        };
        let get_boolean = || match element.get_value() {
            Value::Boolean(value) => Ok(value),
            _ => Err(build_error("a boolean")),
        };
        let get_string = || element.get_value().as_str().ok_or_else(|| build_error("a string"));
        let get_count = || {
            let count = element.get_value().to_exact_integer().and_then(|number| number.try_into().ok());
            count.ok_or_else(|| build_error("a non-negative integer"))
        };
        match element.name {
            b"$db" => self.database = Some(get_string()?),
            b"lsid" => self.session = Some(parse_session_id(get_document()?)?),
            b"txnNumber" => self.transaction_number = Some(get_count()?),
            b"autocommit" => self.autocommit = Some(get_boolean()?),
            b"startTransaction" => self.start_transaction = Some(get_boolean()?),
            b"maxTimeMS" => self.max_time_ms = get_count()?,
            b"readConcern" => self.read_concern = Some(get_document()?),
            b"writeConcern" => self.write_concern = Some(get_document()?),
            b"recoveryToken" => self.recovery_token = Some(get_document()?),
            b"apiVersion" if get_string()? != "1" => {
                return Err(CommandError::new(ErrorCode::APIVersionError, "apiVersion must be \"1\""));
            }
            b"$clusterTime"
            | b"$readPreference"
            | b"comment"
            | b"apiVersion"
            | b"apiStrict"
            | b"apiDeprecationErrors" => {}
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn get_role(&self) -> Result<TransactionRole, CommandError> {
        let build_error = |message| Err(CommandError::new(ErrorCode::InvalidOptions, message));
        let id = match (self.session, self.transaction_number) {
            (Some(session), Some(number)) => SessionNumber { session, number },
            (None, Some(_)) => return build_error("txnNumber requires lsid"),
            _ if self.autocommit.or(self.start_transaction).is_some() => {
                return build_error("autocommit and startTransaction require txnNumber");
            }
            _ => return Ok(TransactionRole::None),
        };
        match (self.autocommit, self.start_transaction) {
            (None, None) => Ok(TransactionRole::RetryableWrite(id)),
            (Some(false), Some(true)) => Ok(TransactionRole::First(id)),
            (Some(false), None) => Ok(TransactionRole::Later(id)),
            _ => build_error("a transaction requires autocommit: false, and startTransaction: true or absent"),
        }
    }
}

pub fn parse_session_id(lsid: &RawDocument) -> Result<SessionId, CommandError> {
    let uuid = match Document::new(lsid.as_bytes()).get("id") {
        Value::Binary(_, bytes) => bytes.try_into().ok(),
        _ => None,
    };
    uuid.map(SessionId::from_le_bytes).ok_or_else(|| build_type_error("lsid.id", "a UUID"))
}

fn append_sequence(body: &mut Vec<u8>, sequence: &DocumentSequence<'_>) -> Result<(), CommandError> {
    append_element_header(body, bson::spec::ElementType::Array, sequence.field_name);
    let array_offset = body.len();
    body.extend_from_slice(&[0; 4]);
    let mut rest = sequence.documents;
    let mut index = 0;
    while !rest.is_empty() {
        if index == MAX_WRITE_BATCH_SIZE {
            let message = format!("a write batch exceeds maxWriteBatchSize of {MAX_WRITE_BATCH_SIZE} operations");
            return Err(CommandError::new(ErrorCode::InvalidLength, message));
        }
        let document;
        (document, rest) = split_length_prefixed(rest)?;
        // The command and the array enclose the document.
        validate_bson(document, MAX_COMMAND_DEPTH - 2)?;
        append_element_header(body, bson::spec::ElementType::EmbeddedDocument, itoa::Buffer::new().format(index));
        body.extend_from_slice(document);
        index += 1;
    }
    finish_document(body, array_offset);
    Ok(())
}

pub fn append_element_header(output: &mut Vec<u8>, element_type: bson::spec::ElementType, name: &str) {
    output.push(element_type as u8);
    output.extend_from_slice(name.as_bytes());
    output.push(0);
}
