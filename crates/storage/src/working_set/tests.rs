//! Compares `ResidentRows` with a model that keeps every version, and tests the pace of eviction.

use super::*;
use crate::{ExcerptRequest, ScanRange};
use bytes::Bytes;
use hearthdb_base::RegionId;
use imbl::OrdMap;
use rand::prelude::*;

type Rows = OrdMap<Bytes, Bytes>;

/// Short keys, keys whose prefixes tie, successors of other keys, and keys that are too long.
fn generate_key(random: &mut SmallRng, key_count: u8) -> Bytes {
    let number = random.random_range(0..key_count);
    let padding_length = match number % 16 {
        0..10 => 0,
        15 if key_count > 32 => 300,
        _ => 20,
    };
    [&vec![1; padding_length][..], &[number / 2], &[0][..usize::from(number % 2)]].concat().into()
}

fn scan_model(rows: &Rows, range: ScanRange<'_>) -> Vec<(Bytes, Bytes)> {
    let mut rows =
        rows.iter().filter(|(key, _)| (range.start..range.end).contains(&&key[..])).collect::<Vec<_>>().into_iter();
    std::iter::from_fn(|| range.take_next(&mut rows))
        .take(range.limit)
        .map(|(key, value)| (key.clone(), value.clone()))
        .collect()
}

/// Half of the values of the model have an excerpt, which identifies the write.
fn build_excerpt(_: &[u8], value: &[u8]) -> Option<Vec<u8>> {
    value[0].is_multiple_of(2).then(|| [b"excerpt", &value[..4]].concat())
}

const ANY_EXCERPT: ExcerptRequest<'static> = ExcerptRequest { build: build_excerpt, is_sufficient: &|_| true };
const NO_EXCERPT: ExcerptRequest<'static> = ExcerptRequest { build: build_excerpt, is_sufficient: &|_| false };

/// Without observations every entry is predicted to be hit at each use, so its cost is its size.
fn evict_large_values(resident: &mut ResidentRows) {
    resident.evict_cold_rows(&mut HitRates::default(), 0, 1000.0);
}

#[test]
fn read_every_version_like_the_model_or_miss() {
    let (mut hit_counts, mut excerpt_count) = ([0; 2], 0);
    for seed in 0..300 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let key_count = *[6, 24, 120].choose(random).unwrap();
        let mut resident = ResidentRows::new(*[2000, 1 << 20].choose(random).unwrap());
        let mut versions =
            vec![Rows::from_iter((0..key_count / 2).map(|_| (generate_key(random, key_count), Bytes::new())))];
        let (mut hit_rates, sweep_interval) = (HitRates::default(), *[7, 97].choose(random).unwrap());
        let put_probability = *[0.6, 0.6, 0.98].choose(random).unwrap();
        for step in 0..1500_u32 {
            let version = versions.len().saturating_sub(*[1, 1, 2, 5, 40].choose(random).unwrap());
            let (model, version) = (&versions[version], version as Version);
            let [key, end] = [(); 2].map(|()| generate_key(random, key_count));
            match random.random_range(0..8) {
                0 | 1 => {
                    let length = *[0, 1, 1, 1, 50, 50, 500, 9000].choose(random).unwrap();
                    let value =
                        random.random_bool(put_probability).then(|| Bytes::from(step.to_le_bytes().repeat(length)));
                    let insertion = match random.random_range(0..20) {
                        0 => Insertion::Never,
                        1..4 => Insertion::WithinEmptyGap,
                        _ => Insertion::Always,
                    };
                    if seed % 2 == 0 {
                        resident.keep_replaced_row(&key, versions.len() as Version);
                    }
                    resident.write_row(&key, value.as_deref(), versions.len() as Version, insertion);
                    versions.push(versions[versions.len() - 1].alter(|_| value, key));
                }
                2 | 3 if seed % 3 == 0 => {
                    let (accepts_excerpt, expected) = (random.random_bool(0.8), model.get(&key));
                    let request = if accepts_excerpt { ANY_EXCERPT } else { NO_EXCERPT };
                    match resident.get_excerpt(&key, request, version) {
                        Some(value) if value.as_ref() == expected => {}
                        Some(value) => {
                            excerpt_count += 1;
                            let excerpt = expected.and_then(|value| build_excerpt(&key, value));
                            assert!(accepts_excerpt && value.is_some(), "seed={seed} step={step}");
                            assert_eq!(value.as_deref(), excerpt.as_deref(), "seed={seed} step={step}");
                        }
                        None => resident.add_excerpt(&key, expected.map(|value| &value[..]), request, version),
                    }
                }
                2..5 => match resident.get(&key, version) {
                    Some(value) => {
                        hit_counts[0] += 1;
                        assert_eq!(value.as_ref(), model.get(&key), "seed={seed} step={step}");
                    }
                    None => resident.add_row(&key, model.get(&key).map(|value| &value[..]), version),
                },
                _ if key < end => {
                    let limit = *[1, 3, usize::MAX].choose(random).unwrap();
                    let range = ScanRange { start: &key, end: &end, is_reverse: random.random(), limit };
                    let (expected, mut rows) = (scan_model(model, range), Vec::new());
                    if resident.scan(range, version, &mut rows) {
                        hit_counts[1] += 1;
                        assert_eq!(rows, expected, "seed={seed} step={step}");
                    } else {
                        assert!(rows.is_empty());
                        let add_rows =
                            if step % 2 == 0 { ResidentRows::add_scan } else { ResidentRows::add_neighbours };
                        add_rows(&mut resident, range, &expected, version);
                    }
                }
                _ => {}
            }
            resident.remove_idle_entries();
            if step % sweep_interval == 0 {
                let max_cost = *[3e2, 3e3, 3e4, 3e5].choose(random).unwrap();
                let highest_cost = resident.evict_cold_rows(&mut hit_rates, random.random_range(0..4), max_cost);
                assert!(highest_cost <= max_cost || seed % 2 == 0, "seed={seed} step={step}");
            }
        }
    }
    assert!(hit_counts.iter().all(|count| *count > 10_000), "hit_counts={hit_counts:?}");
    assert!(excerpt_count > 100, "excerpt_count={excerpt_count}");
}

#[test]
fn keep_excerpts_of_read_and_of_evicted_values_until_a_read_needs_more() {
    let (mut resident, value) = (ResidentRows::new(1 << 20), Bytes::from(vec![8; 30_000]));
    let excerpt = build_excerpt(&[], &value).map(Bytes::from);
    assert_eq!(resident.get_excerpt(&[1], ANY_EXCERPT, 0), None);
    resident.add_excerpt(&[1], Some(&value), ANY_EXCERPT, 0);
    resident.write_row(&[2], Some(&value), 1, Insertion::Always);
    evict_large_values(&mut resident);
    assert!(resident.get_memory_bytes() < 5000, "memory_bytes={}", resident.get_memory_bytes());
    for key in [[1], [2]] {
        assert_eq!(resident.get_excerpt(&key, ANY_EXCERPT, 1), Some(excerpt.clone()));
        assert_eq!((resident.get(&key, 1), resident.get_excerpt(&key, NO_EXCERPT, 1)), (None, None));
        resident.add_row(&key, Some(&value), 1);
        assert_eq!(resident.get(&key, 1), Some(Some(value.clone())));
    }
}

#[test]
fn keep_only_the_rows_that_reads_still_use() {
    let (mut resident, value) = (ResidentRows::new(1 << 20), [7; 2000]);
    let newest_rows = ScanRange { start: &[1], end: &[2], is_reverse: true, limit: 5 };
    assert!(resident.add_scan(newest_rows, &[], 0));
    for version in 1..1000 {
        resident.write_row(
            &[&[1][..], &Version::to_be_bytes(version)].concat(),
            Some(&value),
            version,
            Insertion::Always,
        );
        for _ in 0..32 {
            let mut rows = Vec::new();
            assert!(resident.scan(newest_rows, version, &mut rows), "version={version}");
            assert_eq!(rows.len(), newest_rows.limit.min(version as usize));
        }
        resident.remove_idle_entries();
        assert!(resident.get_memory_bytes() < 30 * value.len(), "version={version}");
    }
}

#[test]
fn eviction_frees_large_values_and_keeps_small_rows_and_gaps() {
    let mut resident = ResidentRows::new(1 << 20);
    let rows =
        [(vec![1, 1], vec![7; 300]), (vec![1, 2], vec![7; 30_000])].map(|(key, value)| (key.into(), value.into()));
    assert!(resident.add_scan(ScanRange { start: &[1], end: &[2], is_reverse: false, limit: 9 }, &rows, 0));
    evict_large_values(&mut resident);
    assert!(resident.get_memory_bytes() < 5000, "memory_bytes={}", resident.get_memory_bytes());
    assert_eq!([1, 2, 3].map(|id| resident.get(&[1, id], 0)), [Some(Some(rows[0].1.clone())), None, Some(None)]);
}

#[test]
fn an_old_snapshot_finds_a_replaced_row_and_a_gap_after_a_newer_row() {
    let mut resident = ResidentRows::new(1 << 20);
    let rows = [(Bytes::from_static(&[1, 0]), Bytes::from_static(&[0]))];
    assert!(resident.add_scan(ScanRange { start: &[1], end: &[2], is_reverse: false, limit: 9 }, &rows, 0));
    for version in 1..20 {
        resident.keep_replaced_row(&[1, 0], version.into());
        resident.write_row(&[1, 0], Some(&[version]), version.into(), Insertion::Always);
        resident.write_row(&[1, version], Some(&[]), version.into(), Insertion::Always);
    }
    for version in 0..20 {
        assert_eq!(resident.get(&[1, 0], version.into()), Some(Some(vec![version].into())));
        assert_eq!(resident.get(&[1, 30], version.into()), Some(None));
    }
}

#[test]
fn evict_the_large_value_that_is_not_read_before_the_one_that_is() {
    let (mut resident, mut hit_rates) = (ResidentRows::new(1 << 20), HitRates::default());
    let [read_key, unread_key] = [[1, 0], [2, 0]];
    resident.write_row(&read_key, Some(&[7; 8000]), 1, Insertion::Always);
    for version in 1..100 {
        resident.write_row(
            &[&unread_key[..], &[version]].concat(),
            Some(&[7; 1000]),
            version.into(),
            Insertion::Always,
        );
        assert!(resident.get(&read_key, version.into()).is_some(), "version={version}");
        resident.evict_cold_rows(&mut hit_rates, 1, 20_000.0);
    }
    assert!(resident.get_memory_bytes() < 12_000, "memory_bytes={}", resident.get_memory_bytes());
}

#[test]
fn load_neighbours_only_as_far_as_they_are_hit() {
    let (mut hit_rates, limits) = (HitRates::default(), NeighbourLimits::new());
    let rows = Vec::from_iter((0..128).map(|row| (Bytes::from(vec![1, row]), Bytes::new())));
    let lower_rows = Vec::from_iter(rows[..64].iter().rev().cloned());
    for _ in 0..20 {
        let mut resident = ResidentRows::new(1 << 20);
        resident.add_neighbours(ScanRange { start: &[1], end: &[1, 64], is_reverse: true, limit: 64 }, &lower_rows, 0);
        resident.add_neighbours(ScanRange { start: &[1, 64], end: &[2], is_reverse: false, limit: 64 }, &rows[64..], 0);
        (58..64).for_each(|row| assert!(resident.get(&[1, row], 0).is_some()));
        resident.evict_cold_rows(&mut hit_rates, 1, f32::MAX);
    }
    hit_rates.neighbour_hits.update_limits(&limits);
    let selected_limits =
        [(1, true), (1, false), (2, false)].map(|(byte, is_reverse)| limits.select_limit(byte, is_reverse));
    assert_eq!(selected_limits, [8, 0, 64]);
    assert_eq!((0..62).filter(|_| limits.select_limit(1, false) > 0).count(), 2);
}

const SET_COUNT: usize = 16_000;

/// Returns empty sets of `SET_OVERHEAD_BYTES` each, which their next step of the queue evicts.
fn create_idle_sets(capacity_set_count: usize) -> WorkingSets {
    let mut sets = WorkingSets::new(capacity_set_count * SET_OVERHEAD_BYTES, 0);
    let shard = ShardId { region: RegionId(1), index: 0, worker: 0 };
    for keyspace in (0..SET_COUNT as u64).map(KeyspaceId) {
        sets.use_set(shard, keyspace);
    }
    sets.tick_count = MAX_IDLE_TICK_COUNT;
    for slot in sets.shards.values_mut().flat_map(FxHashMap::values_mut) {
        slot.usage = sets.use_rates.create_usage();
    }
    sets
}

/// Polls ten times per `MIN_PACED_EVICTION_INTERVAL`, and returns how many sets were evicted.
fn count_evictions(sets: &mut WorkingSets, interval_count: usize) -> usize {
    let initial_count = sets.count_sets();
    for _ in 0..10 * interval_count {
        sets.add_eviction_credit(MIN_PACED_EVICTION_INTERVAL / 10);
        sets.evict_excess_sets(1);
    }
    initial_count - sets.count_sets()
}

#[test]
fn evict_at_a_rate_that_grows_toward_the_capacity() {
    for (capacity_set_count, expected_counts) in [(17_100, 0..=0), (16_516, 9..=10), (16_000, 19..=20)] {
        let eviction_count = count_evictions(&mut create_idle_sets(capacity_set_count), 20);
        assert!(expected_counts.contains(&eviction_count), "capacity={capacity_set_count} count={eviction_count}");
    }
}

#[test]
fn evict_the_excess_over_the_capacity_without_credit() {
    let mut sets = create_idle_sets(SET_COUNT / 2);
    sets.evict_excess_sets(SET_COUNT);
    assert_eq!(sets.count_sets(), SET_COUNT / 2);
}

#[test]
fn stop_at_the_target_despite_remaining_credit() {
    let mut sets = create_idle_sets(16_960);
    sets.add_eviction_credit(Duration::from_secs(60));
    sets.evict_excess_sets(SET_COUNT);
    assert_eq!(sets.count_sets(), 15_900);
}
