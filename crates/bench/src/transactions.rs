//! The statements of the five Pulsewell transactions.
//!
//! Every read is compared with the model before the next step, so values taken from the model are the values read.

use crate::documents::{self, PROFILE_ID};
use crate::error::Result;
use crate::model::{DAYS_PER_WEEK, DatabaseModel, Transaction};
use crate::statements::{Statements, build_find_by_id};
use bson::{raw::cstr, rawdoc};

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
    let build_entry_query =
        |limit: usize| rawdoc! {"find": "entries", "filter": {}, "sort": {"created_at": -1}, "limit": limit as i32};
    let newest_entry_ids = (0..model.entry_count).rev();
    let (command, expected) = match read {
        Read::Profile => (build_find_by_id("profile", PROFILE_ID), vec![model.build_profile()]),
        Read::Habit { habit_id } => (build_find_by_id("habits", habit_id as i64), vec![model.build_habit(habit_id)]),
        Read::AllHabits => (rawdoc! {"find": "habits", "filter": {}}, model.build_habits().collect()),
        Read::NewestCheckins { habit_id, limit } => {
            let command = rawdoc! {
                "find": "checkins", "filter": {"habit_id": habit_id as i64}, "sort": {"day": -1}, "limit": limit as i32,
            };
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
    };
    statements.expect_documents(&command, expected).await
}

pub async fn send_writes(
    statements: &mut Statements<'_>,
    model: &DatabaseModel,
    transaction: Transaction,
) -> Result<()> {
    let next_entry_count = i64::from(model.entry_count) + 1;
    match transaction {
        Transaction::CheckIn { habit_id } => {
            let day = model.streaks[habit_id];
            statements.insert_document("checkins", documents::build_checkin(model.user_id, habit_id, day)).await?;
            let update = rawdoc! {"$set": {"streak": i64::from(day) + 1, "last_day": i64::from(day)}};
            statements.update_document("habits", habit_id as i64, update).await
        }
        Transaction::WriteEntry => {
            statements.insert_document("entries", model.build_entry(model.entry_count)).await?;
            statements.update_document("profile", PROFILE_ID, rawdoc! {"$set": {"entry_count": next_entry_count}}).await
        }
        Transaction::OpenApp => Ok(()),
        Transaction::EditEntry { entry_id } => {
            let revision = model.get_revision(entry_id) + 1;
            let text = documents::get_entry_text(model.user_id, entry_id, revision);
            let update = rawdoc! {"$set": {"text": text, "revision": i64::from(revision)}};
            statements.update_document("entries", entry_id.into(), update).await
        }
        Transaction::WeeklyReview { habit_id } => {
            statements.insert_document("entries", model.build_entry(model.entry_count)).await?;
            let review_count = i64::from(model.review_count) + 1;
            let update = rawdoc! {"$set": {"entry_count": next_entry_count, "review_count": review_count}};
            statements.update_document("profile", PROFILE_ID, update).await?;
            let update = rawdoc! {"$set": {"weekly_total": i64::from(model.compute_weekly_total(habit_id))}};
            statements.update_document("habits", habit_id as i64, update).await
        }
    }
}
