//! The expected state of one personal database, and the effect of each transaction on it.

use crate::documents::{self, MAX_HABIT_COUNT};
use bson::{RawDocumentBuf, oid::ObjectId, rawdoc};
use rand::Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Mean of the exponential distance between an edited entry and the newest entry.
const MEAN_EDIT_DISTANCE: f64 = 20.0;
pub const DAYS_PER_WEEK: usize = 7;

/// The document counts of a newly loaded database.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shape {
    pub habit_count: usize,
    pub day_count: u32,
    pub entry_count: u32,
}

impl Shape {
    /// Scales the 4,000 KB database of 12 habits, 6,000 check-ins and 1,500 entries.
    pub fn from_size(size_kb: u32) -> Self {
        let habit_count = (size_kb / 4).clamp(1, MAX_HABIT_COUNT as u32);
        Self {
            habit_count: habit_count as usize,
            day_count: size_kb * 3 / 2 / habit_count,
            entry_count: size_kb * 3 / 8,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Transaction {
    CheckIn { habit_id: usize },
    WriteEntry,
    OpenApp,
    EditEntry { entry_id: u32 },
    WeeklyReview { habit_id: usize },
}

/// The document that a slow writer inserts into `profile`, and deletes after its commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Draft {
    pub user_id: u64,
    pub id: [u8; 12],
}

impl Draft {
    pub fn build_document(&self) -> RawDocumentBuf {
        rawdoc! {"_id": ObjectId::from(self.id), "author_id": self.user_id as i64}
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatabaseModel {
    pub user_id: u64,
    pub habit_count: usize,
    pub entry_count: u32,
    pub review_count: u32,
    /// The number of check-ins of each habit, on consecutive days from day 0.
    pub streaks: [u32; MAX_HABIT_COUNT],
    pub weekly_totals: [u16; MAX_HABIT_COUNT],
    /// Revisions by entry id. An absent entry has revision 0.
    pub revisions: BTreeMap<u32, u32>,
    /// A transaction that was started and not acknowledged. The database may or may not contain its effect.
    pub unresolved: Option<Transaction>,
}

impl DatabaseModel {
    pub fn new(user_id: u64, shape: Shape) -> Self {
        Self {
            user_id,
            habit_count: shape.habit_count,
            entry_count: shape.entry_count,
            review_count: 0,
            streaks: [shape.day_count; MAX_HABIT_COUNT],
            weekly_totals: [0; MAX_HABIT_COUNT],
            revisions: BTreeMap::new(),
            unresolved: None,
        }
    }

    pub fn sample_transaction(&self, rng: &mut impl Rng) -> Transaction {
        let habit_id = rng.random_range(0..self.habit_count);
        match rng.random_range(0..100) {
            0..45 => Transaction::CheckIn { habit_id },
            45..65 => Transaction::OpenApp,
            65..70 => Transaction::WeeklyReview { habit_id },
            70..80 if self.entry_count > 0 => {
                let distance = (rng.sample::<f64, _>(Exp1) * MEAN_EDIT_DISTANCE) as u32;
                Transaction::EditEntry { entry_id: (self.entry_count - 1).saturating_sub(distance) }
            }
            _ => Transaction::WriteEntry,
        }
    }

    pub fn apply_transaction(&mut self, transaction: Transaction) {
        self.unresolved = None;
        match transaction {
            Transaction::CheckIn { habit_id } => self.streaks[habit_id] += 1,
            Transaction::WriteEntry => self.entry_count += 1,
            Transaction::OpenApp => {}
            Transaction::EditEntry { entry_id } => *self.revisions.entry(entry_id).or_default() += 1,
            Transaction::WeeklyReview { habit_id } => {
                self.entry_count += 1;
                self.review_count += 1;
                self.weekly_totals[habit_id] = self.compute_weekly_total(habit_id);
            }
        }
    }

    pub fn compute_weekly_total(&self, habit_id: usize) -> u16 {
        let days = (0..self.streaks[habit_id]).rev().take(DAYS_PER_WEEK);
        days.map(|day| documents::compute_amount(self.user_id, habit_id, day)).sum()
    }

    pub fn get_revision(&self, entry_id: u32) -> u32 {
        self.revisions.get(&entry_id).copied().unwrap_or(0)
    }

    pub fn build_profile(&self) -> RawDocumentBuf {
        documents::build_profile(self.user_id, self.entry_count, self.review_count)
    }

    pub fn build_habit(&self, habit_id: usize) -> RawDocumentBuf {
        documents::build_habit(self.user_id, habit_id, self.streaks[habit_id], self.weekly_totals[habit_id])
    }

    pub fn build_habits(&self) -> impl Iterator<Item = RawDocumentBuf> {
        (0..self.habit_count).map(|habit_id| self.build_habit(habit_id))
    }

    pub fn build_entry(&self, entry_id: u32) -> RawDocumentBuf {
        documents::build_entry(self.user_id, entry_id, self.get_revision(entry_id))
    }

    /// Returns each collection's name and all its documents in `_id` order.
    pub fn build_collections(&self) -> [(&'static str, Box<dyn Iterator<Item = RawDocumentBuf> + '_>); 4] {
        let checkins = (0..self.streaks.into_iter().fold(0, u32::max)).flat_map(move |day| {
            let habit_ids = (0..self.habit_count).filter(move |habit_id| day < self.streaks[*habit_id]);
            habit_ids.map(move |habit_id| documents::build_checkin(self.user_id, habit_id, day))
        });
        [
            ("profile", Box::new(std::iter::once(self.build_profile()))),
            ("habits", Box::new(self.build_habits())),
            ("checkins", Box::new(checkins)),
            ("entries", Box::new((0..self.entry_count).map(|entry_id| self.build_entry(entry_id)))),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scale_database_to_requested_size() {
        assert_eq!(Shape::from_size(4000), Shape { habit_count: 12, day_count: 500, entry_count: 1500 });
        for size_kb in [1, 64, 4000] {
            let model = DatabaseModel::new(7, Shape::from_size(size_kb));
            let documents = model.build_collections().into_iter().flat_map(|(_, documents)| documents);
            let byte_count: usize = documents.map(|document| document.as_bytes().len()).sum();
            assert!((800..1250).contains(&(byte_count / size_kb as usize)), "size_kb={size_kb} bytes={byte_count}");
        }
    }
}
