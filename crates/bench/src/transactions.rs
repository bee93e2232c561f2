//! The statements of the five Pulsewell transactions.
//!
//! Every read is compared with the model before the next step, so values taken from the model are the values read.

use crate::documents::{self, PROFILE_ID};
use crate::error::Result;
use crate::model::{DAYS_PER_WEEK, DatabaseModel, Transaction};
use crate::statements::{Statements, build_find_by_id, build_insert, build_update};
use bson::{RawDocumentBuf, raw::cstr, rawdoc};
use hearthdb_client::build_document;

const ENTRY_LIST_LENGTH: usize = 10;

#[derive(Clone, Copy)]
pub enum Read {
    Profile,
    Habit { habit_id: usize },
    AllHabits,
    NewestCheckins { habit_id: usize, limit: usize },
    Entry { entry_id: u32 },
    NewestEntriesWithoutText,
    NewestEntries,
}

/// Returns the reads of `transaction`, which all precede its writes.
pub fn list_reads(transaction: Transaction) -> Vec<Read> {
    match transaction {
        Transaction::CheckIn { habit_id } => {
            vec![Read::Habit { habit_id }, Read::NewestCheckins { habit_id, limit: 1 }]
        }
        Transaction::WriteEntry => vec![Read::Profile],
        Transaction::OpenApp => vec![Read::Profile, Read::AllHabits, Read::NewestEntriesWithoutText],
        Transaction::EditEntry { entry_id } => vec![Read::Entry { entry_id }],
        Transaction::WeeklyReview { habit_id } => {
            let checkins = Read::NewestCheckins { habit_id, limit: DAYS_PER_WEEK };
            vec![Read::Profile, Read::AllHabits, checkins, Read::NewestEntries]
        }
    }
}

pub async fn check_read(statements: &mut Statements<'_>, model: &DatabaseModel, read: Read) -> Result<()> {
    let (command, expected) = build_read(model, read);
    statements.expect_documents(&command, expected).await
}

/// Returns the command of `read`, and the documents that it must return.
pub fn build_read(model: &DatabaseModel, read: Read) -> (RawDocumentBuf, Vec<RawDocumentBuf>) {
    let build_entry_query =
        |limit: usize| rawdoc! {"find": "entries", "filter": {}, "sort": {"created_at": -1}, "limit": limit as i32};
    let newest_entry_ids = (0..model.entry_count).rev();
    match read {
        Read::Profile => (build_find_by_id("profile", PROFILE_ID), vec![model.build_profile()]),
        Read::Habit { habit_id } => (build_find_by_id("habits", habit_id as i64), vec![model.build_habit(habit_id)]),
        Read::AllHabits => (rawdoc! {"find": "habits", "filter": {}}, model.build_habits().collect()),
        Read::NewestCheckins { habit_id, limit } => {
            let (filter, sort) = (build_document! {32; "habit_id": habit_id as i64}, build_document! {16; "day": -1});
            let command =
                build_document! {96; "find": "checkins", "filter": filter, "sort": sort, "limit": limit as i32};
            let days = (0..model.streaks[habit_id]).rev().take(limit);
            (command, days.map(|day| documents::build_checkin(model.user_id, habit_id, day)).collect())
        }
        Read::Entry { entry_id } => (build_find_by_id("entries", entry_id.into()), vec![model.build_entry(entry_id)]),
        Read::NewestEntriesWithoutText => {
            let mut command = build_entry_query(ENTRY_LIST_LENGTH);
            command.append(cstr!("projection"), rawdoc! {"text": 0});
            let build_entry = |id| documents::build_entry_without_text(model.user_id, id, model.get_revision(id));
            (command, newest_entry_ids.take(ENTRY_LIST_LENGTH).map(build_entry).collect())
        }
        Read::NewestEntries => {
            let entries = newest_entry_ids.take(DAYS_PER_WEEK).map(|entry_id| model.build_entry(entry_id));
            (build_entry_query(DAYS_PER_WEEK), entries.collect())
        }
    }
}

pub async fn send_writes(
    statements: &mut Statements<'_>,
    model: &DatabaseModel,
    transaction: Transaction,
) -> Result<()> {
    for command in build_writes(model, transaction) {
        statements.write_document(&command).await?;
    }
    Ok(())
}

/// Returns the write commands of `transaction`. Each writes one document.
pub fn build_writes(model: &DatabaseModel, transaction: Transaction) -> Vec<RawDocumentBuf> {
    let next_entry_count = i64::from(model.entry_count) + 1;
    let build_new_entry = || build_insert("entries", [model.build_entry(model.entry_count)]);
    let build_set = |collection, id, fields: RawDocumentBuf| {
        build_update(collection, id, build_document! {fields.as_bytes().len() + 16; "$set": fields})
    };
    match transaction {
        Transaction::CheckIn { habit_id } => {
            let day = model.streaks[habit_id];
            let checkin = documents::build_checkin(model.user_id, habit_id, day);
            let fields = build_document! {48; "streak": i64::from(day) + 1, "last_day": i64::from(day)};
            vec![build_insert("checkins", [checkin]), build_set("habits", habit_id as i64, fields)]
        }
        Transaction::WriteEntry => {
            let fields = build_document! {32; "entry_count": next_entry_count};
            vec![build_new_entry(), build_set("profile", PROFILE_ID, fields)]
        }
        Transaction::OpenApp => Vec::new(),
        Transaction::EditEntry { entry_id } => {
            let revision = model.get_revision(entry_id) + 1;
            let text = documents::get_entry_text(model.user_id, entry_id, revision);
            let fields = build_document! {text.len() + 48; "text": text, "revision": i64::from(revision)};
            vec![build_set("entries", entry_id.into(), fields)]
        }
        Transaction::WeeklyReview { habit_id } => {
            let counts = rawdoc! {"entry_count": next_entry_count, "review_count": i64::from(model.review_count) + 1};
            let total = rawdoc! {"weekly_total": i64::from(model.compute_weekly_total(habit_id))};
            vec![
                build_new_entry(),
                build_set("profile", PROFILE_ID, counts),
                build_set("habits", habit_id as i64, total),
            ]
        }
    }
}
