//! Accounts for a quorum override, which may lose the end of the serial order, and nothing that a survivor held.

use crate::history::{Attempt, Lists, Outcome};

/// Removes the attempts that may belong to the lost part of the history, which is between the two times.
pub fn remove_lost_attempts(
    attempts: &mut Vec<Attempt>,
    final_lists: &Lists,
    start_time: u64,
    end_time: u64,
) -> Result<(), String> {
    let is_exposed = |attempt: &Attempt| attempt.end_time >= start_time && attempt.start_time <= end_time;
    let removed = attempts.extract_if(.., |attempt| is_exposed(attempt) && !attempt.is_applied(final_lists));
    let first_lost = removed
        .filter(|attempt| attempt.outcome == Outcome::Committed && attempt.list_appends().next().is_some())
        .min_by_key(|attempt| attempt.end_time);
    for attempt in attempts.iter_mut().filter(|attempt| is_exposed(attempt)) {
        if attempt.is_single_write {
            // A later delivery may have repeated it after it was lost.
            attempt.outcome = Outcome::Unknown;
            attempt.operations.truncate(1);
        } else if attempt.outcome != Outcome::Committed {
            // A survivor had logged it. Only the lost nodes knew that a later leader had discarded that entry.
            if attempt.has_commit_request {
                attempt.outcome = Outcome::Unknown;
            }
        } else if let Some(lost) = &first_lost
            && lost.end_time < attempt.start_time
            && attempt.end_time <= end_time
        {
            return Err(format!("an override lost {lost:?}, but kept the later {attempt:?}"));
        }
    }
    Ok(())
}
