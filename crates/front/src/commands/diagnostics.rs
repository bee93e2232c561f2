//! The commands that describe this front.

use super::arguments::{Arguments, build_unsupported_error};
use super::control::build_role_array;
use super::fail_point::FailPoint;
use super::parser::Command;
use crate::authorization::ADMIN_DATABASE;
use crate::connection::Login;
use crate::connection::dispatch::ReplyFields;
use crate::connection::reply::{ClientRequest, build_revoked_failure};
use crate::connection::scram::MECHANISM;
use crate::connection::wire::convert_bson_error;
use crate::failure::Failure;
use crate::worker::{FrontWorker, MISSING_PROOF_CAUSE};
use bson::raw::{RawArrayBuf, RawDocumentBuf};
use bson::{DateTime, rawdoc};
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::User;
use hearthdb_protocol::worker::Context;
use std::sync::atomic::Ordering;

/// The MongoDB release whose behaviour clients may expect.
/// MongoDB's tools send `bypassEmptyTsReplacement` only to a recent patch release.
const COMPATIBLE_VERSION: &str = "7.0.34";

impl FrontWorker {
    pub(crate) fn run_build_info(&mut self, _: &mut dyn Context, _: &ClientRequest, _: &Command<'_>) -> ReplyFields {
        Ok(rawdoc! {
            "version": COMPATIBLE_VERSION,
            "versionArray": [7, 0, 34, 0],
            "hearthdbVersion": env!("CARGO_PKG_VERSION"),
            "modules": [],
            "bits": usize::BITS as i32,
            "debug": cfg!(debug_assertions),
            "maxBsonObjectSize": self.get_max_document_bytes(),
        })
    }

    pub(crate) fn run_connection_status(
        &mut self,
        _: &mut dyn Context,
        request: &ClientRequest,
        _: &Command<'_>,
    ) -> ReplyFields {
        let has_proof = self.directory.has_revocation_proof(self.now);
        let is_cut_off = match self.isolation.is_isolated() {
            // Not while the front holds requests for a restart of the stores.
            true => self.isolation.count_ended_redirections().is_none(),
            false => self.router.is_losing_all_regions(),
        };
        let user = match self.find_connection(request).map(|connection| &connection.login) {
            Some(Login::Active(_)) if !has_proof => {
                return Err(Failure::for_outage(request.kind, MISSING_PROOF_CAUSE).error);
            }
            // The command line tells a cut-off front from a cut-off region by this error.
            Some(Login::Active(_)) if is_cut_off => {
                return Err(Failure::for_outage(request.kind, "this front reaches no region").error);
            }
            Some(Login::Active(user)) => Some(user),
            Some(Login::Revoked) => return Err(build_revoked_failure().error),
            _ => None,
        };
        let users: RawArrayBuf =
            user.iter().map(|user| rawdoc! { "user": user.name.as_str(), "db": ADMIN_DATABASE }).collect();
        let roles = user.map(|user| build_role_array(user)).unwrap_or_default();
        Ok(rawdoc! { "authInfo": { "authenticatedUsers": users, "authenticatedUserRoles": roles } })
    }

    pub(crate) fn run_get_parameter(&mut self, _: &mut dyn Context, _: &User, command: &Command<'_>) -> ReplyFields {
        let settings = &self.shared.settings;
        let parameters = rawdoc! {
            "authenticationMechanisms": [MECHANISM],
            "cursorTimeoutMillis": settings.limits.cursor_idle_timeout_ms as i64,
            "enableTestCommands": settings.options.enable_test_commands,
            "featureCompatibilityVersion": { "version": "7.0" },
            "transactionLifetimeLimitSeconds": (settings.limits.max_transaction_duration_ms / 1000) as i32,
        };
        let selects_all = command.body.get_str("getParameter").is_ok_and(|selector| selector == "*");
        let is_selected = |name: &str| selects_all || matches!(command.body.get(name), Ok(Some(_)));
        let reply: RawDocumentBuf =
            parameters.iter().flatten().filter(|(name, _)| is_selected(name.as_str())).collect();
        if reply.is_empty() {
            return Err(CommandError::new(ErrorCode::InvalidOptions, "no option found to get"));
        }
        Ok(reply)
    }

    pub(crate) fn run_get_options(&mut self, _: &mut dyn Context, _: &User, _: &Command<'_>) -> ReplyFields {
        let settings = &self.shared.settings;
        let front = bson::serialize_to_raw_document_buf(&settings.options).map_err(convert_bson_error)?;
        let limits = bson::serialize_to_raw_document_buf(&settings.limits).map_err(convert_bson_error)?;
        Ok(rawdoc! { "parsed": { "security": { "authorization": "enabled" }, "front": front, "limits": limits } })
    }

    /// mongosh requests the startup warnings. The log itself goes to standard error and is not kept in memory.
    pub(crate) fn run_get_log(&mut self, _: &mut dyn Context, _: &User, command: &Command<'_>) -> ReplyFields {
        match Arguments(&command.body).get_required("getLog")? {
            "*" => Ok(rawdoc! { "names": ["startupWarnings"] }),
            "startupWarnings" => Ok(rawdoc! { "totalLinesWritten": 0, "log": [] }),
            name => Err(build_unsupported_error(&format!("getLog: {name}"))),
        }
    }

    pub(crate) fn run_server_status(&mut self, context: &mut dyn Context, _: &User, _: &Command<'_>) -> ReplyFields {
        let settings = &self.shared.settings;
        let uptime = self.now - self.start_time;
        let connection_count = self.shared.connection_quota.get_used_amount();
        Ok(rawdoc! {
            "host": settings.node_name.as_str(),
            "region": self.get_region_name(settings.region),
            "version": COMPATIBLE_VERSION,
            "process": "mongos",
            "uptime": uptime.as_secs() as f64,
            "uptimeMillis": uptime.as_millis() as i64,
            "uptimeEstimate": uptime.as_secs() as i64,
            "localTime": DateTime::from_millis(context.get_unix_time_ms()),
            "connections": {
                "current": connection_count as i32,
                "available": self.logins.get_limit().saturating_sub(connection_count).min(i32::MAX as usize) as i32,
                "totalCreated": self.shared.created_connection_count.load(Ordering::Relaxed),
            },
            "logicalSessionRecordCache": { "activeSessionsCount": self.shared.sessions.get_entry_count() as i32 },
            "transactions": { "currentOpen": self.sessions.count_transactions_in_progress() as i64 },
            "metrics": { "cursor": { "open": { "total": self.shared.cursors.entries.get_entry_count() as i64 } } },
        })
    }

    pub(crate) fn run_configure_fail_point(
        &mut self,
        _: &mut dyn Context,
        _: &User,
        command: &Command<'_>,
    ) -> ReplyFields {
        *self.shared.fail_point.lock() = FailPoint::parse(&command.body)?;
        Ok(RawDocumentBuf::new())
    }
}
