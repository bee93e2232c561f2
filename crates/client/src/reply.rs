//! Interprets command replies. Performs no I/O.

use crate::{Error, Result, ServerError};
use bson::{RawBsonRef, RawDocument, RawDocumentBuf, rawdoc};

fn convert_integer(value: RawBsonRef) -> Option<i64> {
    match value {
        RawBsonRef::Int32(value) => Some(value.into()),
        RawBsonRef::Int64(value) => Some(value),
        RawBsonRef::Double(value) => Some(value as i64),
        _ => None,
    }
}

/// Returns the value of `field`, which may have any numeric BSON type.
pub fn get_integer(document: &RawDocument, field: &str) -> Option<i64> {
    convert_integer(document.get(field).ok()??)
}

/// The fields of a successful reply that a session sends back in later commands.
#[derive(Debug, Default)]
pub struct SessionFields<'a> {
    pub cluster_time: Option<&'a RawDocument>,
    pub recovery_token: Option<&'a RawDocument>,
}

/// Converts `ok: 0`, the first of `writeErrors` or a `writeConcernError` to [`Error::Server`].
pub fn check_reply(reply: &RawDocument) -> Result<SessionFields<'_>> {
    let mut fields = SessionFields::default();
    let mut is_ok = false;
    let mut write_error = None;
    for element in reply {
        let (name, value) = element?;
        match (name.as_str(), value) {
            ("ok", value) => is_ok = convert_integer(value) == Some(1),
            ("$clusterTime", value) => fields.cluster_time = value.as_document(),
            ("recoveryToken", value) => fields.recovery_token = value.as_document(),
            ("writeErrors", RawBsonRef::Array(errors)) => write_error = Some(errors.get_document(0)?),
            ("writeConcernError", value) => write_error = write_error.or(value.as_document()),
            _ => {}
        }
    }
    let Some(failure) = (if is_ok { write_error } else { Some(reply) }) else { return Ok(fields) };
    let labels = reply.get_array("errorLabels").into_iter().flatten().flatten();
    Err(Error::Server(Box::new(ServerError {
        code: get_integer(failure, "code").unwrap_or(0) as i32,
        is_write_error: is_ok,
        code_name: failure.get_str("codeName").unwrap_or("WriteError").into(),
        message: failure.get_str("errmsg").unwrap_or_default().into(),
        labels: labels.filter_map(|label| label.as_str().map(String::from)).collect(),
        base_backoff_ms: get_integer(reply, "baseBackoffMS").and_then(|value| value.try_into().ok()),
    })))
}

/// One batch of a cursor. `cursor_id` is 0 in the last batch.
pub struct CursorBatch<'a> {
    pub cursor_id: i64,
    pub documents: Vec<&'a RawDocument>,
}

/// Parses the reply to `find`, `aggregate` or `getMore`.
pub fn parse_cursor_batch(reply: &RawDocument) -> Result<CursorBatch<'_>> {
    let cursor = reply.get_document("cursor")?;
    let batch = cursor.get_array("firstBatch").or_else(|_| cursor.get_array("nextBatch"))?;
    let documents = batch.into_iter().map(|value| {
        value?.as_document().ok_or_else(|| Error::Protocol("a cursor batch element is not a document".into()))
    });
    Ok(CursorBatch { cursor_id: cursor.get_i64("id")?, documents: documents.collect::<Result<_>>()? })
}

/// Returns the command that fetches the next batch, or `None` if `reply` has no open cursor.
pub fn build_get_more(reply: &RawDocument) -> Result<Option<RawDocumentBuf>> {
    let Some(cursor) = reply.get("cursor")?.and_then(RawBsonRef::as_document) else { return Ok(None) };
    let cursor_id = cursor.get_i64("id")?;
    if cursor_id == 0 {
        return Ok(None);
    }
    let namespace = cursor.get_str("ns")?;
    let (_, collection) = namespace
        .split_once('.')
        .ok_or_else(|| Error::Protocol(format!("the cursor's namespace {namespace:?} has no collection")))?;
    Ok(Some(rawdoc! {"getMore": cursor_id, "collection": collection}))
}
