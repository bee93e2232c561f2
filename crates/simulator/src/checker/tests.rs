//! Small histories with one anomaly each, beside the nearest history that is allowed.

use super::*;
use crate::history::{DatabaseHistory, Loss, MoveRequest};
use crate::network::MILLISECOND;
use crate::node::compute_unix_time_ms;
use Operation::Append;
use Outcome::{Aborted, Committed, Unknown};

const NAME: &str = "journal";
const RETENTION_MS: u64 = 100;
/// An expiring key. Each of its values is written with the expiry date of that many milliseconds.
const HOLD: Key = -5;

fn build_read(key: Key, values: &[Value]) -> Operation {
    let result = Lists::from_iter((!values.is_empty()).then(|| (key, values.to_vec())));
    Operation::Read(Predicate::for_key(key), result)
}

/// Each attempt starts at the given millisecond and lasts 5 ms. One with a single append is a single write.
fn build_history(attempts: &[(u64, Outcome, &[Operation])]) -> History {
    let attempts = attempts.iter().map(|&(start_ms, outcome, operations)| Attempt {
        start_time: start_ms * MILLISECOND,
        end_time: (start_ms + 5) * MILLISECOND,
        operations: operations.to_vec(),
        outcome,
        is_single_write: matches!(operations, [Append(..)]),
        has_commit_request: outcome != Aborted,
    });
    let database = DatabaseHistory {
        attempts: attempts.collect(),
        first_region: "east",
        expiry_dates_ms: (0..1000).map(|value| (value, compute_unix_time_ms(0) + value)).collect(),
        ..DatabaseHistory::default()
    };
    let stores = ["store-0", "store-1", "store-2"].map(|store| (store.into(), vec![(0, 0)]));
    let clock_changes = [("east".into(), stores.into())].into();
    History { databases: [(NAME.into(), database)].into(), clock_changes, min_majority_count: 2, ..History::default() }
}

/// `expected` is a part of the problem's text, or `None` for a correct history.
#[track_caller]
fn assert_result(history: &History, final_lists: &[(Key, &[Value])], expected: Option<&str>) {
    let final_lists = final_lists.iter().map(|(key, values)| (*key, values.to_vec())).collect();
    let problem = check_database(history, NAME, final_lists, RETENTION_MS * MILLISECOND, 1000 * MILLISECOND).err();
    match (&problem, expected) {
        (Some(problem), Some(expected)) => assert!(problem.contains(expected), "expected {expected}: {problem}"),
        _ => assert_eq!(problem.as_deref(), expected),
    }
}

#[test]
fn detect_each_anomaly() {
    let assert_attempts = |attempts: &[(u64, Outcome, &[Operation])], expected| {
        assert_result(&build_history(attempts), &[(1, &[10]), (2, &[20])], expected);
    };
    let both = &[Append(1, 10), Append(2, 20)][..];
    let write_skew = [[build_read(2, &[]), Append(1, 10)], [build_read(1, &[]), Append(2, 20)]];
    assert_attempts(&[(0, Committed, &write_skew[0]), (0, Committed, &write_skew[1])], Some("cycle"));
    assert_attempts(&[(0, Committed, both), (9, Committed, &[build_read(1, &[])])], Some("cycle"));
    assert_attempts(&[(0, Committed, both), (0, Aborted, &[build_read(1, &[]), build_read(2, &[20])])], Some("cycle"));
    assert_attempts(&[(0, Committed, both), (0, Committed, &[Append(1, 11)])], Some("lost"));
    assert_attempts(&[(0, Aborted, both)], Some("aborted"));
    assert_attempts(&[(0, Committed, both), (0, Committed, &[build_read(1, &[11])])], Some("prefix"));
    assert_attempts(&[(0, Unknown, both), (9, Committed, &[build_read(1, &[])])], None);
}

#[test]
fn treat_expiry_as_one_delete_after_its_date() {
    let insert = &[Append(1, 1), Append(HOLD, 50), build_read(HOLD, &[50])][..];
    let (present, absent) = (&[build_read(HOLD, &[50])][..], &[build_read(HOLD, &[])][..]);
    let final_lists = [(1, &[1][..])];
    let history = build_history(&[(0, Committed, insert), (60, Committed, present), (70, Committed, absent)]);
    assert_result(&history, &final_lists, None);
    let history = build_history(&[(0, Committed, insert), (60, Committed, absent), (70, Committed, present)]);
    assert_result(&history, &final_lists, Some("cycle"));

    let mut history = build_history(&[(0, Committed, insert), (20, Committed, absent)]);
    assert_result(&history, &final_lists, Some("cycle"));
    for (store, expected) in [("store-0", Some("cycle")), ("store-1", None)] {
        history.clock_changes.get_mut("east").unwrap().get_mut(store).unwrap().push((10 * MILLISECOND, 1000));
        assert_result(&history, &final_lists, expected);
    }

    let renewal = &[Append(2, 2), Append(HOLD, 500), build_read(HOLD, &[50, 500])][..];
    let refund = &[build_read(HOLD, &[]), Append(3, 3)][..];
    let history = build_history(&[(0, Committed, insert), (48, Committed, renewal), (50, Committed, refund)]);
    assert_result(&history, &[(1, &[1]), (2, &[2]), (3, &[3])], Some("cycle"));
}

#[test]
fn allow_a_second_application_only_after_the_retention() {
    for (read_ms, expected) in [(RETENTION_MS - 10, Some("cycle")), (RETENTION_MS, None)] {
        let history =
            build_history(&[(0, Committed, &[Append(1, 7)]), (read_ms, Committed, &[build_read(1, &[7, 7])])]);
        assert_result(&history, &[(1, &[7, 7])], expected);
    }
    assert_result(&build_history(&[(950, Committed, &[Append(1, 7)])]), &[(1, &[7, 7])], Some("twice"));
    let history = build_history(&[(0, Committed, &[Append(1, 7), Append(2, 8)])]);
    assert_result(&history, &[(1, &[7, 7]), (2, &[8, 8])], Some("twice"));
}

#[test]
fn allow_an_override_to_lose_only_the_end_of_its_period() {
    let transactions = [10, 30, 40, 60].map(|value| [build_read(0, &[]), Append(1, value)]);
    let attempts = [0, 1, 2, 3].map(|index| ([10, 30, 40, 60][index], Committed, &transactions[index][..]));
    let mut history = build_history(&attempts);
    let (start_time, end_time) = (20 * MILLISECOND, 50 * MILLISECOND);
    history.add_loss(Loss { region: Some("east"), start_time, end_time, stationary_databases: [].into() });
    assert_result(&history, &[(1, &[10, 60])], None);
    assert_result(&history, &[(1, &[10, 30, 60])], None);
    assert_result(&history, &[(1, &[10, 40, 60])], Some("kept the later"));
    assert_result(&history, &[(1, &[60])], Some("is lost"));
    assert_result(&history, &[(1, &[10])], Some("is lost"));

    history.databases.get_mut(NAME).unwrap().first_region = "west";
    assert_result(&history, &[(1, &[10, 60])], Some("is lost"));
    history.databases.get_mut(NAME).unwrap().move_requests.push(MoveRequest { region: "east", start_time, end_time });
    assert_result(&history, &[(1, &[60])], None);
}

#[test]
fn allow_an_override_to_apply_an_aborted_transaction_only_after_a_commit_request() {
    let mut history = build_history(&[(30, Aborted, &[Append(1, 7), Append(1, 8)])]);
    let (start_time, end_time) = (20 * MILLISECOND, 50 * MILLISECOND);
    history.add_loss(Loss { region: Some("east"), start_time, end_time, stationary_databases: [].into() });
    assert_result(&history, &[(1, &[7, 8])], Some("an aborted write was applied"));
    history.databases.get_mut(NAME).unwrap().attempts[0].has_commit_request = true;
    assert_result(&history, &[(1, &[7, 8])], None);
}
