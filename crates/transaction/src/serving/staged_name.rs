//! Keeps delayed requests under a staged name from a database that has been used under its final name.
//!
//! A `ServingCopy` knows only the statements since its creation. New work under a staged name therefore needs the copy's
//! token, which the front has read before the catalog confirmed the name. That proves the copy older than the switch.

use super::{ServingCopy, get_schema_hint};
use crate::shard::Shard;
use crate::task::{Blocked, read_or_prefetch};
use bytes::Bytes;
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::service::ProposalId;
use hearthdb_query::{HISTORY_HEAD_KEY, METADATA_KEY, build_history_start};
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

#[derive(Clone, Copy)]
pub(super) enum NameState {
    Unknown,
    /// `copy_token` is not 0.
    Staged {
        copy_token: u64,
    },
    /// A statement has arrived under the final name. No write under a staged name follows `last_staged_proposal`.
    Live {
        last_staged_proposal: Option<ProposalId>,
    },
}

impl ServingCopy {
    /// Must directly precede the proposal that gives the copy its name, which replaces `self`. Returns the rows with which
    /// that proposal starts the change history.
    pub fn prepare_naming(&mut self, shard: &mut Shard<'_>) -> Result<Vec<(Bytes, Bytes)>, Blocked> {
        let (definitions, head) = read_or_prefetch(&self.get_newest_view(shard), |view, mode| {
            Ok((view.get(METADATA_KEY, mode)?.unwrap_or_default(), view.get(HISTORY_HEAD_KEY, mode)?))
        })?;
        if let Some(task) = self.write_priority.get_holder() {
            self.release_write_priority(shard, task);
        }
        let ((time, now_ms), random) = (shard.allocate_commit_time(), shard.context.generate_random());
        // Every statement reports definitions that cannot be decoded.
        Ok(build_history_start(&definitions, head.as_deref(), time, (now_ms, random)).unwrap_or_default())
    }

    /// Returns the response if `operation` must not run.
    pub(super) fn check_staged_name(
        &mut self,
        shard: &mut Shard<'_>,
        operation: &DataOperation,
    ) -> Result<Option<DataResponse>, Blocked> {
        let Some(statement) = operation.get_statement() else { return Ok(None) };
        self.name_state = match (self.name_state, statement.uses_staged_name) {
            (NameState::Unknown, true) => {
                let identity = (self.identity.epoch, shard.context.get_term(), shard.now.as_micros());
                NameState::Staged { copy_token: FxBuildHasher.hash_one(identity).max(1) }
            }
            (NameState::Unknown, false) => NameState::Live { last_staged_proposal: None },
            (NameState::Staged { .. }, false) => {
                // These began under a staged name, and their commits may be on the way.
                for (id, handle) in Vec::from_iter(self.list_transactions().map(|(id, open)| (id, open.handle))) {
                    self.close_transaction(id, handle);
                }
                NameState::Live { last_staged_proposal: Some(shard.state.last_proposal) }
            }
            (state, _) => state,
        };
        match self.name_state {
            NameState::Staged { copy_token }
                if statement.copy_token != copy_token && get_schema_hint(operation).is_some() =>
            {
                Ok(Some(DataResponse::StaleCopy { copy_token }))
            }
            NameState::Live { .. } if statement.uses_staged_name => Ok(Some(DataResponse::NotHere)),
            NameState::Live { last_staged_proposal } if last_staged_proposal > Some(shard.state.applied_proposal) => {
                Err(Blocked::Poll)
            }
            _ => Ok(None),
        }
    }
}
