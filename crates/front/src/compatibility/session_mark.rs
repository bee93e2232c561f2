//! The facts that a session object carries from one transaction to the next in its `operationTime`.
//!
//! A session object keeps the highest time that it has received, and sends it as the `afterClusterTime` of its next
//! transaction. Bits 18 and 19 of a time's increment tell its kind. A time without them is an ordinary one, and a commit
//! may have any ordinary time above its transaction's mark.
//!
//! A mark names its session and `txnNumber`, because another session can send it too: the Node.js driver stores
//! `afterClusterTime` in a read concern that a client's sessions share, and drivers pool an `lsid`.

use super::pending_changes::Amounts;
use crate::commands::parser::SessionNumber;
use bson::Timestamp;
use hearthdb_base::CommitTime;
use xxhash_rust::xxh3::xxh3_64;

/// Changes no session's time. Some drivers take 0 seconds for a missing time.
pub const MIN_TIME: Timestamp = Timestamp { time: 1, increment: 0 };

const PAYLOAD_BITS: u32 = 18;
const PAYLOAD_MASK: u32 = (1 << PAYLOAD_BITS) - 1;
/// The width of a mark: `PAYLOAD_BITS`, and 2 bits for its kind.
const MARK_BITS: u32 = PAYLOAD_BITS + 2;
/// The transaction has failed with a retry label.
const RERUN_KIND: u32 = 1;
/// The same, at a write whose digest is in the 12 bits above the kind.
const AMOUNTS_KIND: u32 = 2;
/// The transaction has an acknowledged write, or may have sent a bulk save.
const WRITE_KIND: u32 = 3;
/// About the attempts that `withTransaction` can lose to network errors within its 120 s, without backoff and on one machine.
pub const LONG_MARK_RANGE: u32 = 1 << 14;

pub fn convert_to_bits(time: Timestamp) -> u64 {
    u64::from(time.time) << u32::BITS | u64::from(time.increment)
}

pub fn convert_from_bits(bits: u64) -> Timestamp {
    Timestamp { time: (bits >> u32::BITS) as u32, increment: bits as u32 }
}

pub fn convert_unix_time(unix_time_ms: i64) -> Timestamp {
    convert_from_bits(CommitTime::from_unix_ms(unix_time_ms).0)
}

/// Returns an ordinary time, at least the ordinary `time`, at which no change stream can start.
pub fn build_inexact_time(time: Timestamp) -> Timestamp {
    convert_from_bits(CommitTime(convert_to_bits(time)).to_inexact().0)
}

fn get_kind(time: Timestamp) -> u32 {
    (time.increment >> PAYLOAD_BITS) % 4
}

/// Is true for the mark of any session.
pub fn is_write_mark(time: Timestamp) -> bool {
    get_kind(time) == WRITE_KIND
}

/// Returns an ordinary time above `time`, and above every write mark that differs from it only in its payload.
pub fn build_next_time(time: Timestamp) -> Timestamp {
    convert_from_bits((convert_to_bits(time) | ((1 << MARK_BITS) - 1)).saturating_add(1))
}

/// Consecutive transactions of a session have consecutive results.
pub fn compute_payload(transaction: SessionNumber) -> u32 {
    xxh3_64(&transaction.session.to_le_bytes()).wrapping_add(transaction.number) as u32 & PAYLOAD_MASK
}

fn is_in_range(mark: Timestamp, transaction: SessionNumber, range: u32) -> bool {
    let distance = compute_payload(transaction).wrapping_sub(mark.increment) & PAYLOAD_MASK;
    (1..=range).contains(&distance) && u64::from(distance) <= transaction.number
}

fn add_mark(time: Timestamp, kind: u32, transaction: SessionNumber) -> Timestamp {
    Timestamp { increment: time.increment | kind << PAYLOAD_BITS | compute_payload(transaction), ..time }
}

/// Returns the time that shows an acknowledged write of `transaction`, whose session had `start_time`.
pub fn build_write_mark(start_time: Timestamp, transaction: SessionNumber) -> Timestamp {
    add_mark(build_next_time(start_time), WRITE_KIND, transaction)
}

/// Returns whether `time` is the write mark of one of the `LONG_MARK_RANGE` transactions before `transaction`.
pub fn follows_write(time: Timestamp, transaction: SessionNumber) -> bool {
    is_write_mark(time) && is_in_range(time, transaction, LONG_MARK_RANGE)
}

/// Returns a digest with 4 bits for the document, and 8 for the amounts.
pub fn digest_amounts(amounts: Amounts) -> u32 {
    amounts.document_hash as u32 % 16 * 256 + amounts.amount_hash as u32 % 256
}

/// Returns whether two results of `digest_amounts` show the same document with other amounts.
pub fn has_other_amounts(digest: u32, previous_digest: u32) -> bool {
    digest / 256 == previous_digest / 256 && digest != previous_digest
}

pub fn digest_assignments(assignment_hash: u64) -> u32 {
    assignment_hash as u32 >> MARK_BITS
}

/// Returns the time that shows an attempt after which changes may be pending. `digest` is that of its rejected write.
pub fn build_rerun_mark(start_time: Timestamp, transaction: SessionNumber, digest: Option<u32>) -> Timestamp {
    let Some(digest) = digest else { return add_mark(build_next_time(start_time), RERUN_KIND, transaction) };
    add_mark(
        Timestamp { time: start_time.time.saturating_add(1), increment: digest << MARK_BITS },
        AMOUNTS_KIND,
        transaction,
    )
}

/// Returns whether `time` is the rerun mark of one of the `range` transactions before `transaction`.
pub fn is_rerun(time: Timestamp, transaction: SessionNumber, range: u32) -> bool {
    matches!(get_kind(time), RERUN_KIND | AMOUNTS_KIND) && is_in_range(time, transaction, range)
}

/// `is_rerun` is false for the result, for the next `LONG_MARK_RANGE` transactions. The results of one `transaction` differ
/// for up to 446 updates and 511 finds, and beyond that for equal sums.
fn compute_counts_payload(transaction: SessionNumber, counts: [u16; 2]) -> u32 {
    let [update_count, find_count] = counts.map(u32::from);
    let payload = compute_payload(transaction);
    let hash = xxh3_64(&payload.to_le_bytes()) as u32 >> 1;
    let offset = (hash + update_count * 512 + find_count) % (PAYLOAD_MASK - 2 * LONG_MARK_RANGE);
    (payload + LONG_MARK_RANGE + offset) & PAYLOAD_MASK
}

/// Returns the time that shows a failed commit of `transaction`, which had `counts` of statements.
pub fn build_counts_mark(session_time: Timestamp, transaction: SessionNumber, counts: [u16; 2]) -> Timestamp {
    let time = build_next_time(session_time);
    let mark_bits = RERUN_KIND << PAYLOAD_BITS | compute_counts_payload(transaction, counts);
    Timestamp { increment: time.increment | mark_bits, ..time }
}

/// Returns whether `time` is a result of `build_counts_mark` for `transaction` and `counts`.
pub fn has_counts(time: Timestamp, transaction: SessionNumber, counts: [u16; 2]) -> bool {
    get_kind(time) == RERUN_KIND && time.increment & PAYLOAD_MASK == compute_counts_payload(transaction, counts)
}

pub fn find_digest(rerun_mark: Timestamp) -> Option<u32> {
    (get_kind(rerun_mark) == AMOUNTS_KIND).then_some(rerun_mark.increment >> MARK_BITS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    #[test]
    fn order_marks_between_ordinary_times_and_bind_them_to_their_session() {
        let (mut random, mut foreign_count) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..10_000 {
            let start_time = convert_from_bits(random.random_range(1 << 32..1 << 63));
            let (session, number) = (random.random(), random.random_range(0..1 << 40));
            let advance = |count: u32| SessionNumber { session, number: number + u64::from(count) };
            let mark = build_write_mark(start_time, advance(0));
            let end_time = build_next_time(mark);
            assert!(start_time < mark && mark < end_time && get_kind(end_time) == 0, "start_time={start_time:?}");
            let results = [0, 1, LONG_MARK_RANGE, LONG_MARK_RANGE + 1].map(|count| follows_write(mark, advance(count)));
            assert_eq!(results, [false, true, true, false]);
            let other_transaction = SessionNumber { session: random.random(), number: 8 };
            foreign_count += usize::from(follows_write(mark, other_transaction));

            let digests = [5, 10].map(|amount_hash| digest_amounts(Amounts { document_hash: 1, amount_hash }));
            assert_eq!(digests.map(|digest| has_other_amounts(digest, digests[0])), [false, true]);
            for digest in [None, Some(digests[0]), Some(digest_assignments(random.random()))] {
                let mark = build_rerun_mark(start_time, advance(0), digest);
                assert!(start_time < mark && !is_write_mark(mark) && is_rerun(mark, advance(1), 1));
                assert_eq!(find_digest(mark), digest);
            }
        }
        assert!(foreign_count < 5, "foreign_count={foreign_count}");
    }
}
