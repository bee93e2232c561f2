use super::*;
use hearthdb_base::RegionId;

const SHARD: ShardId = ShardId { region: RegionId(1), index: 1, worker: 0 };
const START_MS: i64 = 1_800_000_000_000;
const YEAR_MS: i64 = 365 * 86_400_000;

fn convert_time(elapsed_ms: i64) -> Instant {
    Instant::from_micros(elapsed_ms as u64 * 1000)
}

fn add_reading(clocks: &mut PeerClocks, node: u64, elapsed_ms: i64, error_ms: i64) {
    let time = convert_time(elapsed_ms);
    clocks.add_reading(NodeId(node), START_MS + elapsed_ms + error_ms, time, time);
}

fn read_clocks(elapsed_ms: i64, own_error_ms: i64) -> LocalTime {
    let unix_time_ms = START_MS + elapsed_ms + own_error_ms;
    LocalTime { unix_time_ms, monotonic_us: elapsed_ms * 1000, running_time: convert_time(elapsed_ms) }
}

fn list_voters(voter_count: u64) -> Vec<NodeId> {
    (0..voter_count).map(NodeId).collect()
}

/// Returns the errors of the date, unless that is disputed, and of `expiry_time_ms` at node 0.
fn compute_errors_ms(clocks: &PeerClocks, voter_count: u64, elapsed_ms: i64, own_error_ms: i64) -> (Option<i64>, i64) {
    let time =
        clocks.compute_shard_time(SHARD, NodeId(0), &list_voters(voter_count), read_clocks(elapsed_ms, own_error_ms));
    assert!(!time.is_disputed() || [0, time.unix_time_ms].contains(&time.expiry_time_ms), "{time:?}");
    let true_time_ms = START_MS + elapsed_ms;
    (time.get_date_ms().map(|date_ms| date_ms - true_time_ms), time.expiry_time_ms - true_time_ms)
}

/// Adds a reading of node 1, as a worker does for each message.
fn receive_message(clocks: &mut PeerClocks, elapsed_ms: i64, own_error_ms: i64, peer_error_ms: i64) {
    add_reading(clocks, 1, elapsed_ms, peer_error_ms);
    clocks.confirm_time(SHARD, NodeId(0), &list_voters(3), read_clocks(elapsed_ms, own_error_ms));
}

#[test]
fn follow_the_majority_of_the_clocks() {
    // The voter count, the error of the leader's clock, those of the followers that have reported, and the result.
    let cases: &[(u64, i64, &[i64], _)] = &[
        (1, YEAR_MS, &[], (Some(YEAR_MS), YEAR_MS)),
        (3, YEAR_MS, &[0, 0], (Some(0), 0)),
        (3, -YEAR_MS, &[0, 0], (Some(0), 0)),
        (3, 0, &[YEAR_MS, 0], (Some(0), 0)),
        (3, 0, &[-YEAR_MS, 0], (Some(0), 0)),
        (3, 0, &[YEAR_MS, YEAR_MS], (Some(YEAR_MS), YEAR_MS)),
        (3, 500, &[0, -20], (Some(500), 0)),
        (3, 5000, &[0, -20], (Some(0), 0)),
        (3, -50, &[0, 20], (Some(-50), -50)),
        (3, -500, &[0, 20], (Some(0), 0)),
        (3, -500, &[0], (Some(0), -500)),
        (3, YEAR_MS, &[0], (None, 0)),
        (3, -5000, &[0], (None, -5000)),
        (3, 0, &[YEAR_MS], (None, 0)),
        (3, 0, &[-YEAR_MS], (None, -YEAR_MS)),
        (4, YEAR_MS, &[YEAR_MS, 0, 0], (None, 0)),
        (5, YEAR_MS, &[YEAR_MS, 0, 0, 0], (Some(0), 0)),
    ];
    for (voter_count, own_error_ms, errors_ms, expected) in cases {
        let mut clocks = PeerClocks::default();
        (1..).zip(*errors_ms).for_each(|(node, error_ms)| add_reading(&mut clocks, node, 0, *error_ms));
        // A learner, or a member of another group.
        add_reading(&mut clocks, 9, 0, YEAR_MS);
        let actual = compute_errors_ms(&clocks, *voter_count, 400, *own_error_ms);
        assert_eq!(actual, *expected, "{voter_count} voters: {own_error_ms} {errors_ms:?}");
    }
}

#[test]
fn ignore_delayed_readings_but_not_steps() {
    let mut clocks = PeerClocks::default();
    // The elapsed time, the error of a reading, and the expected error of `expiry_time_ms` for a leader far ahead.
    for (elapsed_ms, error_ms, expected_ms) in [
        (0, 0, 0),
        (500, -300, 0),
        (1000, -300, 0),
        (2000, -300, -300),
        (2100, YEAR_MS, YEAR_MS),
        (2200, 0, 0),
        (4200, -50, -50),
    ] {
        add_reading(&mut clocks, 1, elapsed_ms, error_ms);
        assert_eq!(compute_errors_ms(&clocks, 2, elapsed_ms, YEAR_MS).1, expected_ms, "elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn expire_nothing_by_the_clock_of_an_unresponsive_voter() {
    let mut clocks = PeerClocks::default();
    add_reading(&mut clocks, 1, 0, YEAR_MS);
    add_reading(&mut clocks, 2, 5000, 0);
    assert_eq!(compute_errors_ms(&clocks, 3, 5000, YEAR_MS).1, 0);
    assert_eq!(compute_errors_ms(&clocks, 3, 10_000, 0).1, -START_MS - 10_000);
}

#[test]
fn decide_between_two_clocks_by_the_confirmed_time() {
    for error_ms in [YEAR_MS, -YEAR_MS, 5000, -5000] {
        for (own_error_ms, peer_error_ms) in [(error_ms, 0), (0, error_ms)] {
            let mut clocks = PeerClocks::default();
            receive_message(&mut clocks, 0, 0, 0);
            for elapsed_ms in [3000, 6000, 3_600_000] {
                receive_message(&mut clocks, elapsed_ms, own_error_ms, peer_error_ms);
                let actual = compute_errors_ms(&clocks, 3, elapsed_ms, own_error_ms);
                assert_eq!(actual, (Some(0), 0), "own_error_ms={own_error_ms} peer_error_ms={peer_error_ms}");
            }
            // The peer restarts, and so has no confirmed time of its own.
            let (mut peer_clocks, time) = (PeerClocks::default(), convert_time(3_600_000));
            receive_message(&mut peer_clocks, 3_600_000, peer_error_ms, own_error_ms);
            assert_eq!(compute_errors_ms(&peer_clocks, 3, 3_600_000, peer_error_ms).0, None);
            let relayed_ms = clocks.find_time_to_relay(SHARD, NodeId(1), read_clocks(3_600_000, own_error_ms)).unwrap();
            peer_clocks.add_relayed_time(SHARD, relayed_ms, time, time);
            let (date_error_ms, expiry_error_ms) = compute_errors_ms(&peer_clocks, 3, 3_600_000, peer_error_ms);
            assert!(matches!((date_error_ms, expiry_error_ms), (Some(-1..=0), -1..=0)), "error_ms={error_ms}");
        }
    }
}

#[test]
fn ignore_the_confirmed_time_of_another_group() {
    let (mut clocks, other_shard) = (PeerClocks::default(), ShardId { index: 2, ..SHARD });
    receive_message(&mut clocks, 0, 0, 0);
    receive_message(&mut clocks, 3000, YEAR_MS, 0);
    add_reading(&mut clocks, 9, 3000, YEAR_MS);
    clocks.confirm_time(other_shard, NodeId(0), &[0, 8, 9].map(NodeId), read_clocks(3000, YEAR_MS));
    assert_eq!(compute_errors_ms(&clocks, 3, 3000, YEAR_MS), (Some(0), 0));
}

#[test]
fn keep_a_confirmed_clock_while_all_messages_are_delayed() {
    let mut clocks = PeerClocks::default();
    receive_message(&mut clocks, 0, 0, 0);
    for elapsed_ms in (1000..14_000).step_by(1000) {
        add_reading(&mut clocks, 2, elapsed_ms, -3000);
        receive_message(&mut clocks, elapsed_ms, 0, -3000);
        assert_eq!(compute_errors_ms(&clocks, 3, elapsed_ms, 0).0, Some(0), "elapsed_ms={elapsed_ms}");
    }
}

#[test]
fn follow_a_step_of_all_clocks() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        let mut clocks = PeerClocks::default();
        receive_message(&mut clocks, 0, 0, 0);
        receive_message(&mut clocks, 1000, error_ms, error_ms);
        receive_message(&mut clocks, 4000, error_ms, 0);
        assert_eq!(compute_errors_ms(&clocks, 3, 4000, error_ms), (Some(error_ms), error_ms));
    }
}

#[test]
fn relay_the_time_at_the_first_message_after_a_restart_with_an_earlier_clock() {
    let mut clocks = PeerClocks::default();
    receive_message(&mut clocks, 0, 0, 0);
    assert_eq!(clocks.find_time_to_relay(SHARD, NodeId(1), read_clocks(0, 0)), None);
    receive_message(&mut clocks, 300, 0, -5000);
    assert_eq!(clocks.find_time_to_relay(SHARD, NodeId(1), read_clocks(300, 0)), Some(START_MS + 299));
}
