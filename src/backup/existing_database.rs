//! Decides whether the database that a cluster has under an archived name is the archived one, or a restore of it.

use super::region_restore::run_blocking;
use crate::remote::{Connection, is_retryable_error};
use anyhow::{Context, bail, ensure};
use bson::{Document, doc};
use hearthdb_archive::{ArchivedState, RegionReader, RestoreSource, format_time};
use hearthdb_client::retry_request;
use hearthdb_protocol::archive::RestorePoint;
use std::sync::Arc;

const REPLACEMENT_HINT: &str = "drop it and repeat the command, or use restoreDatabase with source and as";

/// Also proves that the database can be read.
async fn read_restore_source(connection: &Connection, name: &str) -> anyhow::Result<Option<RestoreSource>> {
    let send_command = async || connection.run_command(name, &doc! {"getRestoreSource": 1}).await;
    let reply = retry_request(is_retryable_error, send_command).await.context("it exists, but cannot be read")?;
    Ok(reply.get_binary_generic("source").ok().and_then(|row| RestoreSource::decode_row(row)))
}

/// Fails unless the cluster has `state` or its continuation. `description` is the reply to `describeDatabase`.
pub async fn verify_existing_database(
    connection: &Connection,
    reader: &Arc<RegionReader>,
    name: &str,
    description: Option<Document>,
    (state, point): (ArchivedState, RestorePoint),
) -> anyhow::Result<()> {
    let (incarnation, stored) = match &description {
        Some(fields) => (Some(fields.get_i64("incarnation")? as u64), read_restore_source(connection, name).await?),
        None => (None, None),
    };
    let (plan, source, hidden_database) = match state {
        ArchivedState::Restorable { plan, source, hidden_database, .. } => (plan, source, hidden_database),
        ArchivedState::Departed { database, epoch, reason } => {
            let is_restored = stored.is_some_and(|stored| stored.database == database && stored.epoch >= epoch);
            ensure!(
                incarnation == Some(database.0) || is_restored,
                "{reason}, and neither this cluster nor a readable archive has its later copy; name the archive that has \
                 it with --other-archive, use an earlier --at, or accept its absence with --omit-departed"
            );
            return Ok(());
        }
    };
    // The ids of two clusters differ, so this is the cluster that has written the archive.
    if incarnation == Some(source.database.0) {
        if let Some(description) = hidden_database.filter(|_| stored.is_none()) {
            bail!("a new database has its name, but {description}");
        }
        return Ok(());
    }
    let Some(stored) = stored.filter(|stored| stored.database == source.database) else {
        ensure!(description.is_some(), "another database had its name during its restore; repeat the command");
        bail!("another database has its name; {REPLACEMENT_HINT}");
    };
    let is_current = match point {
        RestorePoint::Latest if (stored.epoch, stored.cutoff) >= (source.epoch, source.cutoff) => true,
        _ if stored.epoch != source.epoch => false,
        _ => {
            let reader = reader.clone();
            run_blocking(move || reader.has_same_commits(&plan, stored.cutoff)).await?
        }
    };
    let time = format_time(stored.cutoff.to_unix_ms());
    ensure!(is_current, "it was restored with its state of {time}, which differs from this one; {REPLACEMENT_HINT}");
    Ok(())
}
