//! The documents of a Pulsewell database, as pure functions of the user id and a few counters.
//!
//! Documents are rebuilt for every comparison, so the model stores no document contents.

use bson::{RawDocumentBuf, raw::cstr};
use hearthdb_client::build_document;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{LogNormal, Zipf};
use std::sync::LazyLock;

pub const MAX_HABIT_COUNT: usize = 12;
pub const PROFILE_ID: i64 = 0;
/// Large enough that the documents of one database rarely share text, which would inflate compression ratios.
const CORPUS_BYTES: usize = 32 << 20;
const VOCABULARY_SIZE: usize = 8000;
const MEAN_TEXT_BYTES: f64 = 1900.0;
const TEXT_LENGTH_SIGMA: f64 = 0.6;
const MAX_TEXT_BYTES: usize = 32_000;
const ENTRY_OVERHEAD_BYTES: usize = 160;

/// Zipf-distributed synthetic words. Every text field is a substring.
pub static CORPUS: LazyLock<String> = LazyLock::new(|| {
    let mut rng = SmallRng::seed_from_u64(1);
    let letters = b"eeeeettttaaaooooiiinnnssshhrrrddllcumwfgypbvk";
    let vocabulary = Vec::from_iter((0..VOCABULARY_SIZE).map(|rank| {
        let length = rng.random_range(2..=if rank < 30 { 5 } else { 10 });
        String::from_iter((0..length).map(|_| letters[rng.random_range(0..letters.len())] as char).chain([' ']))
    }));
    let ranks = Zipf::new(VOCABULARY_SIZE as f64, 1.1).expect("the parameters are positive");
    let words = Vec::from_iter((0..=u16::MAX).map(|_| vocabulary[rng.sample(ranks) as usize - 1].as_str()));
    let mut corpus = String::with_capacity(CORPUS_BYTES + 16);
    while corpus.len() < CORPUS_BYTES {
        corpus.push_str(words[usize::from(rng.random::<u16>())]);
    }
    corpus
});

enum Field {
    Biography,
    Description,
    Amount,
    Note,
    Title,
    Text,
}

fn create_rng(user_id: u64, field: Field, id: i64, revision: u32) -> SmallRng {
    let parts = [user_id, field as u64, id as u64, revision.into()];
    let seed = parts.iter().fold(0u64, |hash, part| (hash.rotate_left(29) ^ part).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    SmallRng::seed_from_u64(seed)
}

fn sample_text(mut rng: SmallRng, length: usize) -> &'static str {
    &CORPUS[rng.random_range(0..CORPUS_BYTES - length)..][..length]
}

pub fn build_profile(user_id: u64, entry_count: u32, review_count: u32) -> RawDocumentBuf {
    build_document! {
        500;
        "_id": PROFILE_ID,
        "entry_count": i64::from(entry_count),
        "review_count": i64::from(review_count),
        "biography": sample_text(create_rng(user_id, Field::Biography, PROFILE_ID, 0), 423),
    }
}

pub fn build_habit(user_id: u64, habit_id: usize, streak: u32, weekly_total: u16) -> RawDocumentBuf {
    build_document! {
        300;
        "_id": habit_id as i64,
        "habit_id": habit_id as i64,
        "streak": i64::from(streak),
        "last_day": i64::from(streak) - 1,
        "weekly_total": i64::from(weekly_total),
        "description": sample_text(create_rng(user_id, Field::Description, habit_id as i64, 0), 190),
    }
}

fn compute_checkin_id(habit_id: usize, day: u32) -> i64 {
    i64::from(day) * MAX_HABIT_COUNT as i64 + habit_id as i64
}

pub fn compute_amount(user_id: u64, habit_id: usize, day: u32) -> u16 {
    create_rng(user_id, Field::Amount, compute_checkin_id(habit_id, day), 0).random_range(1..100)
}

pub fn build_checkin(user_id: u64, habit_id: usize, day: u32) -> RawDocumentBuf {
    let id = compute_checkin_id(habit_id, day);
    build_document! {
        150;
        "_id": id,
        "habit_id": habit_id as i64,
        "day": i64::from(day),
        "amount": i64::from(compute_amount(user_id, habit_id, day)),
        "note": sample_text(create_rng(user_id, Field::Note, id, 0), 74),
    }
}

pub fn compute_created_at(entry_id: u32) -> i64 {
    1_600_000_000_000 + i64::from(entry_id) * 60_000
}

pub fn get_entry_text(user_id: u64, entry_id: u32, revision: u32) -> &'static str {
    let mut rng = create_rng(user_id, Field::Text, entry_id.into(), revision);
    let lengths = LogNormal::new(MEAN_TEXT_BYTES.ln() - TEXT_LENGTH_SIGMA.powi(2) / 2.0, TEXT_LENGTH_SIGMA);
    let length = rng.sample(lengths.expect("the parameters are finite")) as usize;
    sample_text(rng, length.clamp(1, MAX_TEXT_BYTES))
}

pub fn build_entry_without_text(user_id: u64, entry_id: u32, revision: u32) -> RawDocumentBuf {
    start_entry(user_id, entry_id, revision, ENTRY_OVERHEAD_BYTES)
}

fn start_entry(user_id: u64, entry_id: u32, revision: u32, capacity_bytes: usize) -> RawDocumentBuf {
    build_document! {
        capacity_bytes;
        "_id": i64::from(entry_id),
        "entry_id": i64::from(entry_id),
        "created_at": compute_created_at(entry_id),
        "revision": i64::from(revision),
        "title": sample_text(create_rng(user_id, Field::Title, entry_id.into(), 0), 50),
    }
}

pub fn build_entry(user_id: u64, entry_id: u32, revision: u32) -> RawDocumentBuf {
    let text = get_entry_text(user_id, entry_id, revision);
    let mut entry = start_entry(user_id, entry_id, revision, ENTRY_OVERHEAD_BYTES + text.len());
    entry.append(cstr!("text"), text);
    entry
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn match_documented_sizes() {
        assert_eq!(build_profile(1, 0, 0).as_bytes().len(), 500);
        assert_eq!(build_habit(1, 2, 3, 4).as_bytes().len(), 300);
        assert_eq!(build_checkin(1, 2, 3).as_bytes().len(), 150);
        let mean_bytes = (0..5000).map(|entry_id| build_entry(1, entry_id, 0).as_bytes().len()).sum::<usize>() / 5000;
        assert!((1950..2150).contains(&mean_bytes), "mean_bytes={mean_bytes}");
    }
}
