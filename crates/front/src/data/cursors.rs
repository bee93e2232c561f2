//! The cursors that this front has handed to clients. Their contents are on the leader of the database's shard.
//!
//! A cursor is keyed by its user, so for every other user its id does not exist.

use super::change_stream::StreamState;
use super::feed::FeedState;
use crate::commands::parser::{Command, SessionId, SessionNumber};
use crate::fair_pool::Charge;
use crate::sharded_map::ShardedMap;
use hearthdb_base::Instant;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{Route, User, UserId};
use hearthdb_protocol::data::CursorPosition;
use std::collections::btree_map::Entry;
use std::sync::Arc;

#[derive(Clone)]
pub enum StreamCursor {
    Database(Box<StreamState>),
    Feed(Arc<FeedState>),
}

#[derive(Clone)]
pub struct Cursor {
    pub revocation_count: u64,
    pub session: Option<SessionId>,
    pub transaction: Option<SessionNumber>,
    pub database_name: Arc<str>,
    pub route: Route,
    pub position: CursorPosition,
    pub last_use_time: Instant,
    pub is_in_use: bool,
    /// Set for a change stream, of which no store has any state.
    pub stream: Option<StreamCursor>,
    /// Counts the cursor toward `max_cursors`.
    pub _charge: Arc<Charge>,
}

#[derive(Default)]
pub struct CursorTable {
    pub entries: ShardedMap<(UserId, i64), Cursor>,
}

impl CursorTable {
    pub fn insert_cursor(&self, user: UserId, cursor_id: i64, cursor: Cursor) {
        let key = (user, cursor_id);
        self.entries.update_partition(&key, |entries| entries.insert(key, cursor));
    }

    /// Returns whether the cursor exists and is not a change stream's.
    pub fn has_query_cursor(&self, user: UserId, cursor_id: i64) -> bool {
        let key = (user, cursor_id);
        self.entries.update_partition(&key, |entries| entries.get(&key).is_some_and(|cursor| cursor.stream.is_none()))
    }

    /// Marks the cursor as in use until `finish_batch` or `remove_cursor`.
    pub fn start_batch(&self, user: &User, cursor_id: i64, command: &Command<'_>) -> Result<Cursor, CommandError> {
        let key = (user.id, cursor_id);
        self.entries.update_partition(&key, |entries| {
            let build_error = |code, cause| Err(CommandError::new(code, format!("cursor id {cursor_id} {cause}")));
            match entries.get_mut(&key).filter(|cursor| cursor.revocation_count == user.revocation_count) {
                None => build_error(ErrorCode::CursorNotFound, "not found"),
                Some(cursor)
                    if *cursor.database_name != *command.database || cursor.session != command.generic.session =>
                {
                    build_error(ErrorCode::Unauthorized, "belongs to another database or session")
                }
                Some(cursor) if cursor.transaction != command.role.get_transaction() => {
                    build_error(ErrorCode::CursorNotFound, "cannot be used across the boundary of a transaction")
                }
                Some(cursor) if cursor.is_in_use => build_error(ErrorCode::CursorInUse, "is already in use"),
                Some(cursor) => {
                    cursor.is_in_use = true;
                    Ok(cursor.clone())
                }
            }
        })
    }

    pub fn finish_batch(&self, user: UserId, cursor_id: i64, position: CursorPosition, route: &Route, now: Instant) {
        let key = (user, cursor_id);
        self.entries.update_partition(&key, |entries| {
            if let Some(cursor) = entries.get_mut(&key) {
                cursor.route.home = route.home;
                cursor.position = position;
                cursor.last_use_time = now;
                cursor.is_in_use = false;
            }
        });
    }

    pub fn finish_stream_batch(&self, user: UserId, cursor_id: i64, stream: StreamState, route: &Route, now: Instant) {
        let key = (user, cursor_id);
        self.entries.update_partition(&key, |entries| {
            entries.entry(key).and_modify(|cursor| cursor.stream = Some(StreamCursor::Database(Box::new(stream))));
        });
        self.finish_batch(user, cursor_id, CursorPosition(0), route, now);
    }

    /// Restarts the cursor's idle timeout, and returns whether it exists.
    pub fn renew_cursor(&self, user: UserId, cursor_id: i64, now: Instant) -> bool {
        let key = (user, cursor_id);
        self.entries
            .update_partition(&key, |entries| entries.get_mut(&key).map(|cursor| cursor.last_use_time = now))
            .is_some()
    }

    pub fn remove_cursor(&self, user: UserId, cursor_id: i64, database_name: &str) -> Option<Cursor> {
        let key = (user, cursor_id);
        self.entries.update_partition(&key, |entries| match entries.entry(key) {
            Entry::Occupied(entry) if *entry.get().database_name == *database_name => Some(entry.remove()),
            _ => None,
        })
    }
}
