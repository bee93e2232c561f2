//! Users in a backup: their roles and SCRAM verifiers, in entries that each fit into one `createUsers` command.

use super::archive::{ArchiveWriter, EntryKind, EntryReader, EntryWriter};
use crate::exit_code::USER_EXISTS_ERROR_NUMBER;
use crate::output::list_documents;
use crate::remote::{Connection, MAX_PAGE_SIZE, remove_null_fields};
use bson::{Document, RawDocumentBuf, doc};
use futures_util::TryStreamExt;
use hearthdb_document::ErrorCode;
use std::collections::BTreeMap;
use std::pin::pin;

/// A user takes at least 200 bytes, so an entry stays below the 10,000 items of a bulk command.
const MAX_ENTRY_BYTES: usize = 256 << 10;

/// Converts an item of `usersInfo` to one of `createUsers`.
pub fn build_user_record(user: &Document) -> anyhow::Result<Document> {
    Ok(remove_null_fields(doc! {
        "user": user.get_str("user")?,
        "credentials": user.get_document("credentials")?,
        "roles": user.get_array("roles")?,
        "autoCreateRegion": user.get("autoCreateRegion"),
    }))
}

/// Splits items of `createUsers` into commands of about `MAX_ENTRY_BYTES`.
pub fn split_user_records(records: Vec<Document>) -> anyhow::Result<Vec<Vec<Document>>> {
    let (mut batches, mut batch_bytes) = (Vec::<Vec<Document>>::new(), MAX_ENTRY_BYTES);
    for record in records {
        if batch_bytes >= MAX_ENTRY_BYTES {
            batches.push(Vec::new());
            batch_bytes = 0;
        }
        batch_bytes += record.to_vec()?.len();
        batches.last_mut().expect("the first record starts a batch").push(record);
    }
    Ok(batches)
}

/// Returns the number of users.
pub async fn dump_users(connection: &Connection, archive: &mut ArchiveWriter) -> anyhow::Result<i64> {
    let command = doc! {"usersInfo": 1, "showCredentials": true, "limit": MAX_PAGE_SIZE};
    let mut users = pin!(connection.stream_items(command, "users"));
    let (mut user_count, mut next_user) = (0, users.try_next().await?);
    while let Some(first_user) = &next_user {
        let (mut entry, mut entry_bytes) = (EntryWriter::new(EntryKind::Users, first_user.get_str("user")?), 0);
        while let Some(user) = next_user.take_if(|_| entry_bytes < MAX_ENTRY_BYTES) {
            let record = RawDocumentBuf::try_from(build_user_record(&user)?)?;
            entry.write_record(&record)?;
            entry_bytes += record.as_bytes().len();
            user_count += 1;
            next_user = users.try_next().await?;
        }
        archive.append_entry(entry)?;
    }
    Ok(user_count)
}

pub struct ImportedUsers {
    pub created_count: i64,
    /// The name of each user that is still missing, and the reason.
    pub failures: Vec<(String, String)>,
}

/// Creates the missing users. An existing user is not changed, because that could bring back a revoked password.
pub async fn restore_users(
    connection: &Connection,
    mut entry: EntryReader,
    map_region: impl Fn(&str) -> String,
    has_missing_database: bool,
) -> anyhow::Result<ImportedUsers> {
    let mut users = Vec::new();
    while entry.has_record()? {
        users.push(Document::try_from(entry.read_record()?)?);
    }
    create_missing_users(connection, users, map_region, has_missing_database).await
}

/// `users` are items of `createUsers`.
pub async fn create_missing_users(
    connection: &Connection,
    mut users: Vec<Document>,
    map_region: impl Fn(&str) -> String,
    has_missing_database: bool,
) -> anyhow::Result<ImportedUsers> {
    // Automatic creation would take the name of a database that a later restore can still bring back.
    let mut omitted_regions = BTreeMap::new();
    for user in &mut users {
        if let Ok(region) = user.get_str("autoCreateRegion").map(&map_region) {
            if has_missing_database {
                user.remove("autoCreateRegion");
                omitted_regions.insert(user.get_str("user")?.to_owned(), region);
            } else {
                user.insert("autoCreateRegion", region);
            }
        }
    }
    let reply = connection.run_idempotent_command(doc! {"createUsers": &users}).await?;
    let mut failures = Vec::new();
    for error in list_documents(&reply, "errors") {
        let (name, code) = (error.get_str("name")?, error.get_i32("code")?);
        omitted_regions.remove(name);
        // The role `restore` cannot create a root user, and is told so even if that user exists.
        let exists = code == USER_EXISTS_ERROR_NUMBER
            || (code == ErrorCode::Unauthorized.get_number() && has_users(connection, &[name]).await?);
        if !exists {
            failures.push((name.to_owned(), error.get_str("errmsg")?.to_owned()));
        }
    }
    for (name, region) in omitted_regions {
        let reason = format!(
            "it was created without autoCreateRegion, because a database may be missing; afterwards run \
             `hearthdb update-user` with --auto-create-region {region}"
        );
        failures.push((name, reason));
    }
    let created_count = (users.len() - list_documents(&reply, "errors").count()) as i64;
    Ok(ImportedUsers { created_count, failures })
}

/// Returns whether all of the distinct `names` exist.
pub async fn has_users(connection: &Connection, names: &[&str]) -> anyhow::Result<bool> {
    Ok(connection.run_idempotent_command(doc! {"usersInfo": names}).await?.get_array("users")?.len() == names.len())
}
