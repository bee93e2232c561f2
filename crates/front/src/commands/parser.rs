//! Splits a command, in one pass, into its generic fields and the body that is specific to the command.

mod session_fields;

pub use session_fields::find_transaction_role;

use super::arguments::build_type_error;
use crate::connection::wire::{
    DocumentSequence, convert_bson_error, decode_sections, finish_document, split_length_prefixed,
};
use bson::raw::{RawDocument, RawDocumentBuf};
use bson::spec::BinarySubtype;
use bson::{Binary, rawdoc};
use hearthdb_document::{
    CommandError, Document, Element, ErrorCode, MAX_COMMAND_DEPTH, Value, replace_misencoded_document, to_text,
    validate_bson,
};
use hearthdb_query::format_command_comment;
use std::sync::Arc;

pub const MAX_WRITE_BATCH_SIZE: usize = 100_000;
/// These bound what the worker's thread reads of a command of any size.
const MAX_FIELD_COUNT: usize = 1000;
const MAX_GENERIC_FIELD_BYTES: usize = 64 << 10;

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
    /// The document that `generic` refers to.
    source: &'a [u8],
}

/// A parsed command that does not borrow from its message, so that it can wait or leave a job.
pub struct DetachedCommand {
    name: String,
    database: String,
    body: RawDocumentBuf,
    role: TransactionRole,
    /// A document of the generic fields other than `comment`.
    generic_fields: Vec<u8>,
    comment: Option<Arc<str>>,
}

#[derive(Default)]
pub struct GenericFields<'a> {
    pub session: Option<SessionId>,
    /// 0 means no limit.
    pub max_time_ms: u64,
    pub read_concern: Option<&'a RawDocument>,
    pub write_concern: Option<&'a RawDocument>,
    pub recovery_token: Option<&'a RawDocument>,
    pub cluster_time: Option<&'a RawDocument>,
    /// Escaped, and of bounded length.
    pub comment: Option<Arc<str>>,
    database: Option<&'a str>,
    transaction_number: Option<u64>,
    autocommit: Option<bool>,
    start_transaction: Option<bool>,
}

impl<'a> Command<'a> {
    /// Validates and copies the whole of `message`, so a large one must be parsed in a job.
    pub fn parse(message: &'a [u8]) -> Result<Self, CommandError> {
        let sections = decode_sections(message)?;
        let source = sections.body.as_bytes();
        let sequence_bytes: usize = sections.sequences.iter().map(estimate_array_bytes).sum();
        let mut body = Vec::with_capacity(source.len() + sequence_bytes);
        body.extend_from_slice(&[0; 4]);
        let mut generic = GenericFields { database: sections.is_op_query.then_some("admin"), ..Default::default() };
        let (mut name, mut generic_bytes) = (None, 0);
        for (index, element) in Document::new(source).iter_elements().enumerate() {
            if index == 0 {
                name = Some(to_text(element.name));
                generic_bytes += element.name.len();
                body.extend_from_slice(element.bytes);
            } else if element.name == b"comment" {
                generic.comment = generic.comment.or_else(|| format_command_comment(source).map(Arc::from));
            } else if generic.consume_field(element)? {
                generic_bytes += element.bytes.len();
            } else {
                body.extend_from_slice(element.bytes);
            }
            if index == MAX_FIELD_COUNT || generic_bytes > MAX_GENERIC_FIELD_BYTES {
                let message = format!(
                    "the command exceeds the limit of {MAX_FIELD_COUNT} fields, or of {MAX_GENERIC_FIELD_BYTES} bytes for \
                     its name and generic fields"
                );
                return Err(CommandError::new(ErrorCode::InvalidLength, message));
            }
        }
        for sequence in &sections.sequences {
            append_sequence(&mut body, sequence)?;
        }
        finish_document(&mut body, 0);
        let (Some(name), Some(database)) = (name, generic.database) else {
            return Err(CommandError::new(ErrorCode::from_number(40571), "a command needs a name and a $db field"));
        };
        if sections.is_op_query && !is_hello(name) {
            let message = format!("OP_QUERY supports only the handshake; send '{name:.100}' as OP_MSG");
            return Err(CommandError::new(ErrorCode::UnsupportedOpQueryCommand, message));
        }
        let (name, database, body) = match (name == "applyOps").then(|| parse_create_operation(source)).flatten() {
            Some((database, command)) => ("create", database, command.as_bytes().to_vec()),
            None => (name, database, body),
        };
        let body = RawDocumentBuf::from_bytes(body).map_err(convert_bson_error)?;
        Ok(Self { name, database, body, role: generic.get_role()?, generic, source })
    }

    pub fn detach(self) -> DetachedCommand {
        let Self { name, database, body, role, generic, source } = self;
        let mut generic_fields = vec![0; 4];
        let elements = Document::new(source).iter_elements().filter(|element| element.name != name.as_bytes());
        for element in elements.filter(|element| GenericFields::default().consume_field(*element).unwrap_or(false)) {
            generic_fields.extend_from_slice(element.bytes);
        }
        finish_document(&mut generic_fields, 0);
        DetachedCommand {
            name: name.into(),
            database: database.into(),
            body,
            role,
            generic_fields,
            comment: generic.comment,
        }
    }
}

impl DetachedCommand {
    /// Passes the command to `handle`.
    pub fn attach<R>(self, handle: impl FnOnce(Command<'_>) -> R) -> R {
        let Self { name, database, body, role, generic_fields, comment } = self;
        let mut generic = GenericFields { comment, ..GenericFields::default() };
        for element in Document::new(&generic_fields).iter_elements() {
            generic.consume_field(element).expect("detach keeps only valid generic fields");
        }
        handle(Command { name: &name, database: &database, body, role, generic, source: &generic_fields })
    }
}

/// Returns the database and the `create` command of the `applyOps` that `mongorestore --preserveUUID` sends after it has
/// dropped the collection. The operation's UUID is ignored, because a collection's UUID derives from its namespace.
fn parse_create_operation(source: &[u8]) -> Option<(&str, Document<'_>)> {
    let source = Document::new(source);
    let is_supported = |element: Element<'_>| {
        matches!(element.name, b"applyOps" | b"comment" | b"bypassDocumentValidation" | b"bypassEmptyTsReplacement")
            || GenericFields::default().consume_field(element).unwrap_or(false)
    };
    let mut operations = source.get("applyOps").as_array()?.iter_values();
    let operation = operations.next()?.as_document()?;
    let command = operation.get("o").as_document()?;
    let is_create = operation.get("op").as_str() == Some("c") && command.get_first_name() == b"create";
    (is_create && operations.next().is_none() && source.iter_elements().all(is_supported))
        .then_some((operation.get("ns").as_str()?.strip_suffix(".$cmd")?, command))
}

pub fn is_hello(command_name: &str) -> bool {
    matches!(command_name, "hello" | "isMaster" | "ismaster")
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
            b"$clusterTime" => self.cluster_time = get_document().ok(),
            b"$readPreference" | b"apiVersion" | b"apiStrict" | b"apiDeprecationErrors" => {}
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

pub fn build_lsid(session: SessionId) -> RawDocumentBuf {
    rawdoc! { "id": Binary { subtype: BinarySubtype::Uuid, bytes: session.to_le_bytes().into() } }
}

pub fn parse_session_id(lsid: &RawDocument) -> Result<SessionId, CommandError> {
    let uuid = match Document::new(lsid.as_bytes()).get("id") {
        Value::Binary(_, bytes) => bytes.try_into().ok(),
        _ => None,
    };
    uuid.map(SessionId::from_le_bytes).ok_or_else(|| build_type_error("lsid.id", "a UUID"))
}

/// Returns at least the size that `append_sequence` adds, so that a large body is not reallocated.
fn estimate_array_bytes(sequence: &DocumentSequence<'_>) -> usize {
    /// The type, an index below `MAX_WRITE_BATCH_SIZE`, and its terminator. The array itself needs as many besides its name.
    const ELEMENT_HEADER_BYTES: usize = 3 + (MAX_WRITE_BATCH_SIZE - 1).ilog10() as usize;
    let (mut rest, mut element_count) = (sequence.documents, 1);
    while !rest.is_empty()
        && element_count <= MAX_WRITE_BATCH_SIZE
        && let Ok((_, remainder)) = split_length_prefixed(rest)
    {
        (rest, element_count) = (remainder, element_count + 1);
    }
    sequence.field_name.len() + sequence.documents.len() + ELEMENT_HEADER_BYTES * element_count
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
        let replacement = match validate_bson(document, MAX_COMMAND_DEPTH - 2) {
            Ok(()) => None,
            Err(error) if sequence.field_name == "documents" => {
                Some(replace_misencoded_document(document, MAX_COMMAND_DEPTH - 2).ok_or(error)?)
            }
            Err(error) => return Err(error),
        };
        append_element_header(body, bson::spec::ElementType::EmbeddedDocument, itoa::Buffer::new().format(index));
        body.extend_from_slice(replacement.as_ref().map_or(document, |value| value.as_document().as_bytes()));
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
