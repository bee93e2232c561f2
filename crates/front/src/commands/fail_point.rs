//! The fail points of the drivers' test suites, available with `enable_test_commands`.

use super::arguments::{Arguments, build_unsupported_error};
use crate::failure::{RESUMABLE_CHANGE_STREAM_ERROR, RETRYABLE_WRITE_ERROR, RequestKind, TRANSIENT_TRANSACTION_ERROR};
use bson::raw::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, cstr};
use bson::rawdoc;
use hearthdb_document::{CommandError, ErrorCode};
use std::time::Duration;

/// The codes that MongoDB labels `RetryableWriteError`.
const RETRYABLE_CODES: [i32; 13] = [6, 7, 89, 91, 134, 189, 262, 9001, 10107, 11600, 11602, 13435, 13436];
/// The codes that MongoDB labels `TransientTransactionError` on any command of a transaction.
const TRANSIENT_CODES: [i32; 9] = [24, 112, 239, 246, 249, 250, 251, 267, 272];
/// Fails a `getMore` as if its cursor had, so the error of a change stream can have `ResumableChangeStreamError`.
const GET_MORE_FAIL_POINT: &str = "failGetMoreAfterCursorCheckout";
/// The codes that have that label besides `RETRYABLE_CODES`.
const RESUMABLE_CODES: [i32; 5] = [63, 133, 150, 234, 13388];
const DATA_FIELDS: [&str; 8] = [
    "failCommands",
    "appName",
    "blockConnection",
    "blockTimeMS",
    "closeConnection",
    "errorCode",
    "errorLabels",
    "writeConcernError",
];

#[derive(Default)]
pub struct FailPoint {
    skip_count: u32,
    /// `u32::MAX` stands for "always".
    remaining_count: u32,
    command_names: Vec<String>,
    application_name: Option<String>,
    block_duration: Duration,
    closes_connection: bool,
    error_code: Option<i32>,
    error_labels: Option<Vec<String>>,
    write_concern_error: Option<RawDocumentBuf>,
}

pub enum InjectedFault {
    CloseConnection,
    SendReply(Vec<u8>),
    /// Runs the command, and adds these fields to a successful reply.
    RunCommand(Option<RawDocumentBuf>),
}

impl FailPoint {
    /// Parses a `configureFailPoint` command.
    pub fn parse(command: &RawDocument) -> Result<Self, CommandError> {
        let arguments = Arguments::from_command(command, &["mode", "data"])?;
        let name: &str = arguments.get_required("configureFailPoint")?;
        if name != "failCommand" && name != GET_MORE_FAIL_POINT {
            return Err(build_unsupported_error(&format!("configureFailPoint: {name}")));
        }
        let (skip_count, remaining_count) = match arguments.get_required("mode")? {
            RawBsonRef::String("off") => return Ok(Self::default()),
            RawBsonRef::String("alwaysOn") => (None, None),
            RawBsonRef::Document(mode) => {
                (Arguments(mode).get_optional("skip")?, Arguments(mode).get_optional("times")?)
            }
            mode => return Err(build_unsupported_error(&format!("mode: {mode:?}"))),
        };
        let data = Arguments::from_document("data", arguments.get_required("data")?, &DATA_FIELDS)?;
        let copy_strings = |strings: Vec<&str>| strings.into_iter().map(String::from).collect();
        let is_blocking = data.get_optional("blockConnection")? == Some(true);
        let block_time_ms: u32 = if is_blocking { data.get_required("blockTimeMS")? } else { 0 };
        let fail_point = Self {
            skip_count: skip_count.unwrap_or(0),
            remaining_count: remaining_count.unwrap_or(u32::MAX),
            command_names: copy_strings(if name == GET_MORE_FAIL_POINT {
                vec!["getMore"]
            } else {
                data.get_required("failCommands")?
            }),
            application_name: data.get_optional::<&str>("appName")?.map(String::from),
            block_duration: Duration::from_millis(block_time_ms.into()),
            closes_connection: data.get_optional("closeConnection")? == Some(true),
            error_code: data.get_optional::<u32>("errorCode")?.map(|code| code as i32),
            error_labels: data.get_optional("errorLabels")?.map(copy_strings),
            write_concern_error: data.get_optional("writeConcernError")?.map(RawDocument::to_owned),
        };
        let is_resumable = |code: i32| RETRYABLE_CODES.contains(&code) || RESUMABLE_CODES.contains(&code);
        Ok(match name == GET_MORE_FAIL_POINT && fail_point.error_code.is_some_and(is_resumable) {
            true => Self { error_labels: Some(vec![RESUMABLE_CHANGE_STREAM_ERROR.into()]), ..fail_point },
            false => fail_point,
        })
    }

    /// Returns the fault for one command, and the delay before it, if the fail point applies.
    pub fn trigger(
        &mut self,
        command_name: &str,
        application_name: Option<&str>,
        kind: RequestKind,
    ) -> Option<(Duration, InjectedFault)> {
        let is_selected = self.command_names.iter().any(|name| name == command_name)
            && (self.application_name.is_none() || self.application_name.as_deref() == application_name);
        if !is_selected || self.remaining_count == 0 {
            return None;
        }
        if self.skip_count > 0 {
            self.skip_count -= 1;
            return None;
        }
        self.remaining_count -= u32::from(self.remaining_count != u32::MAX);
        Some((self.block_duration, self.build_fault(kind)))
    }

    fn build_fault(&self, kind: RequestKind) -> InjectedFault {
        if self.closes_connection {
            return InjectedFault::CloseConnection;
        }
        if let Some(code) = self.error_code {
            let error = CommandError::new(ErrorCode::from_number(code), "Failing command via 'failCommand' failpoint");
            return InjectedFault::SendReply(error.build_reply(&self.select_labels(code, kind)));
        }
        InjectedFault::RunCommand(self.write_concern_error.as_ref().map(|error| {
            let mut fields = rawdoc! { "writeConcernError": error.clone() };
            let mut labels = self.select_labels(error.get_i32("code").unwrap_or(0), kind);
            labels.retain(|&label| label != TRANSIENT_TRANSACTION_ERROR);
            if !labels.is_empty() {
                fields.append(cstr!("errorLabels"), labels.into_iter().collect::<RawArrayBuf>());
            }
            fields
        }))
    }

    fn select_labels(&self, code: i32, kind: RequestKind) -> Vec<&str> {
        if let Some(labels) = &self.error_labels {
            return labels.iter().map(String::as_str).collect();
        }
        let (is_retryable, is_transient) = (RETRYABLE_CODES.contains(&code), TRANSIENT_CODES.contains(&code));
        match kind {
            RequestKind::RetryableWrite | RequestKind::TransactionEnd if is_retryable => vec![RETRYABLE_WRITE_ERROR],
            RequestKind::FirstStatement { .. } | RequestKind::LaterStatement | RequestKind::TransactionEnd
                if is_retryable || is_transient =>
            {
                vec![TRANSIENT_TRANSACTION_ERROR]
            }
            _ => Vec::new(),
        }
    }
}
