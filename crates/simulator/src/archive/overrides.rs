//! Checks the restores of a run with a quorum override. The archive keeps the commits that the override has lost.

use super::RestoreRecord;
use crate::history::{Attempt, Exposure, History, Outcome, is_expiring_key};
use crate::layout::REGION_NAMES;

/// Returns whether `restore` must be a snapshot of the final history. `attempt`, its read, then gets times outside the
/// lost period, whose reads the checker skips.
pub fn check_restore(history: &mut History, name: &str, restore: &mut RestoreRecord, attempt: &mut Attempt) -> bool {
    let Some(loss) = history.find_store_loss() else { return true };
    // The copy can lose its own commits.
    if loss.region == Some(REGION_NAMES[0])
        && restore.end_time >= loss.start_time
        && restore.start_time <= loss.end_time
    {
        return false;
    }
    let exposure = history.determine_exposure(name);
    if exposure == Exposure::None {
        return true;
    }
    let (event, is_snapshot) = if attempt.start_time > loss.end_time {
        ("ArchiveCheckedAfterOverride", true)
    } else {
        let attempts = &history.databases[name].attempts;
        let has_exposed_commit = check_commits(attempts, restore, attempt.start_time, loss.start_time)
            .unwrap_or_else(|problem| panic!("the restore of {name} to {} {problem}", restore.time_ms));
        if has_exposed_commit || exposure == Exposure::AllCommits {
            ("ArchiveCheckedDuringOverride", false)
        } else {
            attempt.end_time = loss.start_time.saturating_sub(1);
            // A commit that follows the override can have an earlier time than one that it has lost.
            restore.is_final &= attempt.start_time < attempt.end_time;
            attempt.start_time = attempt.start_time.min(attempt.end_time);
            ("ArchiveCheckedBeforeOverride", true)
        }
    };
    *history.counts.entry(event.into()).or_default() += 1;
    is_snapshot
}

/// Requires that `restore` has whole commits, among them all that were acknowledged before both `min_time` and
/// `loss_time`. Returns whether it has one that was not acknowledged before `loss_time`.
fn check_commits(attempts: &[Attempt], restore: &RestoreRecord, min_time: u64, loss_time: u64) -> Result<bool, String> {
    let mut has_exposed_commit = false;
    for attempt in attempts {
        let appends = Vec::from_iter(attempt.list_appends().filter(|(key, _)| !is_expiring_key(*key)));
        let is_restored = |(key, value): &&_| restore.lists.get(key).is_some_and(|values| values.contains(value));
        let restored_count = appends.iter().filter(is_restored).count();
        let is_kept = attempt.outcome == Outcome::Committed && attempt.end_time < loss_time;
        if restored_count < appends.len() && (restored_count > 0 || (is_kept && attempt.end_time < min_time)) {
            return Err(format!("has {restored_count} appends of {attempt:?}"));
        }
        if restored_count > 0
            && !attempt.is_single_write
            && attempt.outcome == Outcome::Aborted
            && !attempt.has_commit_request
        {
            return Err(format!("has the aborted {attempt:?}"));
        }
        has_exposed_commit |= restored_count > 0 && !is_kept;
    }
    Ok(has_exposed_commit)
}
