//! A fixed sequence of random mutations.

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::panic::{AssertUnwindSafe, catch_unwind};

const INPUT_COUNT: usize = 3000;

pub fn run_mutations(seeds: &[Vec<u8>], decode: &mut dyn FnMut(&[u8]) -> bool) {
    let random = &mut SmallRng::seed_from_u64(1);
    let mut accepted_count = 0;
    for seed in seeds.iter().cycle().take(INPUT_COUNT) {
        let mut input = seed.clone();
        for _ in 0..random.random_range(1..4) {
            mutate_input(&mut input, seeds.choose(random).unwrap_or(seed), random);
        }
        match catch_unwind(AssertUnwindSafe(|| decode(&input))) {
            Ok(is_accepted) => accepted_count += usize::from(is_accepted),
            Err(_) => panic!("the target panicked on b\"{}\"", input.escape_ascii()),
        }
    }
    // A target that accepts no mutation tests only its checksum, and one that accepts all tests nothing.
    assert!((1..INPUT_COUNT).contains(&accepted_count), "accepted_count={accepted_count} of {INPUT_COUNT}");
}

/// Most mutations keep the length, because a format with length prefixes rejects the others early.
fn mutate_input(input: &mut Vec<u8>, other_seed: &[u8], random: &mut SmallRng) {
    let offset = random.random_range(0..=input.len());
    let replacement = match random.random_range(0..8) {
        0 => return input.truncate(offset),
        1 => other_seed.iter().skip(random.random_range(0..other_seed.len())).take(12).copied().collect(),
        2 => [vec![0xFF; random.random_range(0..10)], vec![random.random::<u8>() & 1]].concat(),
        3 | 4 => input.get(offset).map(|byte| byte ^ (1 << random.random_range(0..8))).into_iter().collect(),
        _ => vec![random.random::<u8>() >> random.random_range(0..8)],
    };
    let replaced_count = if random.random_ratio(1, 6) { random.random_range(0..8) } else { replacement.len() };
    input.splice(offset..input.len().min(offset + replaced_count), replacement);
}
