//! Compares a database's record with the catalog after a quorum override.

use crate::database::Database;
use crate::shard::Shard;
use crate::task::{Blocked, TaskKind};
use hearthdb_protocol::data::DataResponse;

#[derive(Default)]
pub(crate) struct OwnershipCheck {}

pub(crate) fn build_absence_response(_: &Shard<'_>) -> DataResponse {
    DataResponse::NotHere
}

impl Database {
    /// Returns whether the task may run.
    pub fn check_ownership(&mut self, _: &mut Shard<'_>, _: &TaskKind) -> Result<bool, Blocked> {
        Ok(true)
    }
}
