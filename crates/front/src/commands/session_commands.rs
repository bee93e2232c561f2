//! The commands that manage sessions and cursors. They act on this front only.

use super::arguments::{Arguments, build_unsupported_error};
use super::parser::{Command, SessionId, build_lsid, parse_session_id};
use crate::connection::dispatch::ReplyFields;
use crate::data::cursors::Cursor;
use crate::worker::{FrontWorker, generate_random_bytes};
use bson::raw::{RawArrayBuf, RawDocument, RawDocumentBuf};
use bson::rawdoc;
use hearthdb_document::CommandError;
use hearthdb_protocol::catalog::{User, UserId};
use hearthdb_protocol::data::DataOperation;
use hearthdb_protocol::limits::SESSION_TIMEOUT_MINUTES;
use hearthdb_protocol::worker::Context;
use std::collections::BTreeSet;
use std::ops::RangeBounds;

fn parse_session_ids(command: &Command<'_>) -> Result<BTreeSet<SessionId>, CommandError> {
    Arguments(&command.body)
        .get_required::<Vec<&RawDocument>>(command.name)?
        .into_iter()
        .map(parse_session_id)
        .collect()
}

impl FrontWorker {
    pub(crate) fn run_start_session(&mut self, context: &mut dyn Context, _: &User, _: &Command<'_>) -> ReplyFields {
        let session = SessionId::from_le_bytes(generate_random_bytes(context));
        Ok(rawdoc! { "id": build_lsid(session), "timeoutMinutes": SESSION_TIMEOUT_MINUTES as i32 })
    }

    /// An `lsid` stays valid after its entry expires, and cursors have their own timeout, so there is nothing to extend.
    pub(crate) fn run_refresh_sessions(&mut self, _: &mut dyn Context, _: &User, command: &Command<'_>) -> ReplyFields {
        parse_session_ids(command).map(|_| RawDocumentBuf::new())
    }

    pub(crate) fn run_end_sessions(&mut self, _: &mut dyn Context, user: &User, command: &Command<'_>) -> ReplyFields {
        parse_session_ids(command)?.into_iter().for_each(|session| self.sessions.abort_session(user.id, session));
        Ok(RawDocumentBuf::new())
    }

    /// An empty list selects all sessions of the user.
    pub(crate) fn run_kill_sessions(
        &mut self,
        context: &mut dyn Context,
        user: &User,
        command: &Command<'_>,
    ) -> ReplyFields {
        let sessions = parse_session_ids(command)?;
        if sessions.is_empty() {
            self.sessions.abort_all_sessions(Some(user.id));
        }
        self.kill_matching_cursors(context, (user.id, i64::MIN)..=(user.id, i64::MAX), |cursor| {
            cursor.session.is_some_and(|session| sessions.is_empty() || sessions.contains(&session))
        });
        self.run_end_sessions(context, user, command)
    }

    pub(crate) fn run_kill_all_sessions(
        &mut self,
        context: &mut dyn Context,
        _: &User,
        command: &Command<'_>,
    ) -> ReplyFields {
        if !Arguments(&command.body).get_required::<Vec<&RawDocument>>(command.name)?.is_empty() {
            return Err(build_unsupported_error("killAllSessions with a list of users"));
        }
        self.sessions.abort_all_sessions(None);
        self.kill_matching_cursors(context, .., |cursor| cursor.session.is_some());
        Ok(RawDocumentBuf::new())
    }

    pub(crate) fn run_kill_cursors(
        &mut self,
        context: &mut dyn Context,
        user: &User,
        command: &Command<'_>,
    ) -> ReplyFields {
        let cursor_ids: Vec<i64> = Arguments::from_command(&command.body, &["cursors"])?.get_required("cursors")?;
        let (killed_ids, unknown_ids): (Vec<_>, Vec<_>) = cursor_ids
            .into_iter()
            .partition(|&cursor_id| self.kill_cursor(context, user.id, cursor_id, command.database));
        Ok(rawdoc! {
            "cursorsKilled": RawArrayBuf::from_iter(killed_ids),
            "cursorsNotFound": RawArrayBuf::from_iter(unknown_ids),
            "cursorsAlive": [],
            "cursorsUnknown": [],
        })
    }

    /// Ends the transactions and cursors of the credential `user`. Another worker may already serve its successor.
    pub(crate) fn end_revoked_work(&mut self, context: &mut dyn Context, user: &User) {
        self.sessions.abort_revoked_transactions(user);
        self.kill_matching_cursors(context, (user.id, i64::MIN)..=(user.id, i64::MAX), |cursor| {
            cursor.revocation_count <= user.revocation_count
        });
    }

    /// Returns whether the cursor existed.
    pub(crate) fn kill_cursor(
        &mut self,
        context: &mut dyn Context,
        user: UserId,
        cursor_id: i64,
        database_name: &str,
    ) -> bool {
        let Some(cursor) = self.shared.cursors.remove_cursor(user, cursor_id, database_name) else { return false };
        if cursor.stream.is_none() {
            self.send_one_way(context, &cursor.route, DataOperation::KillCursor { cursor_id });
        }
        true
    }

    fn kill_matching_cursors(
        &mut self,
        context: &mut dyn Context,
        keys: impl RangeBounds<(UserId, i64)> + Clone,
        is_match: impl Fn(&Cursor) -> bool,
    ) {
        self.shared.clone().cursors.entries.retain_entries(keys, |&(_, cursor_id), cursor| {
            let is_killed = is_match(cursor);
            if is_killed && cursor.stream.is_none() {
                self.send_one_way(context, &cursor.route, DataOperation::KillCursor { cursor_id });
            }
            !is_killed
        });
    }
}
