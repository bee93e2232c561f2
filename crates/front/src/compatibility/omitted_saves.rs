//! Recognizes the rerun of Mongoose without its name and without version keys, whose first attempt is that of a plain program.
//!
//! The `save` of a document that counts as saved sends a `find` by `_id` in place of its `update`. So a failed commit's
//! mark encodes the attempt's two counts, and the rerun must not commit if it has turned updates into such finds.

use super::session_mark::{MIN_TIME, build_counts_mark, has_counts};
use crate::commands::parser::{Command, SessionNumber};
use bson::Timestamp;
use hearthdb_document::Document;

/// Bounds the comparisons of one commit.
const MAX_OMITTED_SAVE_COUNT: u16 = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StatementShape {
    Update,
    FindById,
    #[default]
    Other,
}

impl StatementShape {
    pub fn from_command(command: &Command<'_>) -> Self {
        let find_filter = || Document::new(command.body.as_bytes()).get("filter").as_document();
        match command.name {
            "update" => Self::Update,
            "find" if find_filter().is_some_and(|filter| !filter.get("_id").is_missing()) => Self::FindById,
            _ => Self::Other,
        }
    }
}

/// The acknowledged statements of one attempt.
#[derive(Clone, Copy, Default)]
pub struct StatementCounts {
    update_count: u16,
    find_count: u16,
    /// The session's time at the attempt's start. It is `None` if other sessions may share the attempt's read concern.
    start_time: Option<Timestamp>,
    /// The highest time of a reply.
    reply_time: Option<Timestamp>,
}

impl StatementCounts {
    pub fn record_statement(&mut self, shape: StatementShape, start_time: Option<Timestamp>, reply_time: Timestamp) {
        self.update_count = self.update_count.saturating_add((shape == StatementShape::Update).into());
        self.find_count = self.find_count.saturating_add((shape == StatementShape::FindById).into());
        self.start_time = self.start_time.or(start_time);
        self.reply_time = self.reply_time.max(Some(reply_time));
    }

    /// Returns the `operationTime` of a commit's error that invites a rerun.
    pub fn build_mark(&self, transaction: SessionNumber) -> Timestamp {
        match self.start_time.filter(|_| self.update_count > 0) {
            Some(time) => {
                let session_time = self.reply_time.map_or(time, |reply_time| reply_time.max(time));
                build_counts_mark(session_time, transaction, [self.update_count, self.find_count])
            }
            None => MIN_TIME,
        }
    }

    /// Returns whether the attempt before `transaction` has sent updates in place of some of this one's finds.
    pub fn has_omitted_save(&self, transaction: SessionNumber) -> bool {
        let previous = SessionNumber { number: transaction.number.wrapping_sub(1), ..transaction };
        self.start_time.is_some_and(|time| {
            (1..=self.find_count.min(MAX_OMITTED_SAVE_COUNT)).any(|save_count| {
                has_counts(time, previous, [self.update_count.saturating_add(save_count), self.find_count - save_count])
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compatibility::session_mark::{LONG_MARK_RANGE, is_rerun};
    use StatementShape::{FindById, Other, Update};

    fn count_statements(start_time: Timestamp, shapes: &[StatementShape]) -> StatementCounts {
        let mut counts = StatementCounts::default();
        shapes.iter().for_each(|shape| counts.record_statement(*shape, Some(start_time), MIN_TIME));
        counts
    }

    #[test]
    fn refuse_only_the_next_attempt_that_has_turned_updates_into_finds() {
        let [first, second, third] = [1, 2, 3].map(|number| SessionNumber { session: 7, number });
        let mark = count_statements(MIN_TIME, &[FindById, Update, Update]).build_mark(first);
        assert!(mark > MIN_TIME && !is_rerun(mark, second, LONG_MARK_RANGE));
        for (shapes, transaction, expected) in [
            (&[FindById, Update, Update][..], second, false),
            (&[FindById, FindById, Update], second, true),
            (&[FindById, FindById, FindById], second, true),
            (&[FindById, Other, Update], second, false),
            (&[FindById], second, false),
            (&[FindById, FindById, Update], third, false),
        ] {
            assert_eq!(count_statements(mark, shapes).has_omitted_save(transaction), expected, "shapes={shapes:?}");
        }
    }

    #[test]
    fn accept_every_rerun_with_the_same_statements() {
        let shapes: Vec<_> = [FindById; 60].into_iter().chain([Update]).collect();
        for number in 1..20_000 {
            let mark = count_statements(MIN_TIME, &shapes).build_mark(SessionNumber { session: 7, number });
            let rerun = SessionNumber { session: 7, number: number + 1 };
            assert!(!count_statements(mark, &shapes).has_omitted_save(rerun), "number={number}");
        }
    }
}
