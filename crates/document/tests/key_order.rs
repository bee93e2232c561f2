//! Checks the key encoding against `compare_values`, and both against an order that is written out.

use bson::{Bson, Decimal128, bson, doc};
use hearthdb_document::key_encoding::{KeyBuffer, append_key, encode_key};
use hearthdb_document::{Collation, Document, OwnedValue, compare_values};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

fn convert_value(value: &Bson) -> OwnedValue {
    Document::new(&doc! { "": value }.to_vec().unwrap()).get("").to_owned_value()
}

fn parse_decimal(text: &str) -> Bson {
    text.parse::<Decimal128>().unwrap().into()
}

fn generate_value(random: &mut StdRng, depth: u32) -> Bson {
    let integer = random.random::<i64>() >> random.random_range(0..64);
    let text: String = (0..random.random_range(0..4))
        .map(|_| ['\0', '\u{1}', '\u{2}', 'a', 'A', 'é'].choose(random).unwrap())
        .collect();
    let child_count = random.random_range(0..3);
    match random.random_range(0..if depth < 3 { 12 } else { 10 }) {
        0 => (integer as i32 % 3).into(),
        1 => integer.into(),
        2 => (integer as f64 / 4.0).into(),
        3 => f64::from_bits(random.random()).into(),
        4 => parse_decimal(&format!("{integer}E{}", random.random_range(-3..3))),
        5 => Decimal128::from_bytes(random.random()).into(),
        6 => text.into(),
        7 => bson::DateTime::from_millis(integer).into(),
        8 => bson::Binary { subtype: (child_count * 64).into(), bytes: text.into_bytes() }.into(),
        9 => [Bson::Null, Bson::MinKey, Bson::MaxKey, true.into(), false.into()].choose(random).unwrap().clone(),
        10 => (0..child_count).map(|_| generate_value(random, depth + 1)).collect(),
        _ => Bson::Document(
            (0..child_count)
                .map(|_| ("a".repeat(random.random_range(0..3)), generate_value(random, depth + 1)))
                .collect(),
        ),
    }
}

#[test]
fn order_keys_like_values() {
    let random = &mut StdRng::seed_from_u64(1);
    let values: Vec<_> = (0..500).map(|_| convert_value(&generate_value(random, 0))).collect();
    let specification = convert_value(&bson!({ "locale": "en", "strength": 2 }));
    for (collation, is_descending) in
        [(None, false), (None, true), (Collation::parse(specification.as_document()).unwrap(), false)]
    {
        let encode_value = |value: &OwnedValue| {
            let mut key = KeyBuffer::new();
            append_key(&mut key, value.as_value(), is_descending, collation.as_deref());
            key
        };
        let entries: Vec<_> = values.iter().map(|value| (value.as_value(), encode_value(value))).collect();
        for (left, left_key) in &entries {
            for (right, right_key) in &entries {
                let key_ordering = if is_descending { right_key.cmp(left_key) } else { left_key.cmp(right_key) };
                assert_eq!(key_ordering, compare_values(*left, *right, collation.as_deref()), "{left} and {right}");
                assert!(left_key == right_key || !left_key.starts_with(right_key), "{left} extends the key of {right}");
            }
        }
    }
}

#[test]
fn order_numbers_exactly_across_types() {
    let ascending_groups = bson!([
        [f64::NAN, parse_decimal("NaN")],
        [f64::NEG_INFINITY, parse_decimal("-Infinity")],
        [parse_decimal("-1E400")],
        [f64::MIN],
        [i64::MIN, i64::MIN as f64, parse_decimal("-9223372036854775808")],
        [i64::MIN + 1],
        [-1.5, parse_decimal("-1.50")],
        [-1, -1i64, -1.0],
        [0, -0.0, parse_decimal("-0E10")],
        [parse_decimal("1E-400")],
        [5e-324],
        [parse_decimal("0.1")],
        [0.1],
        [127],
        [128, parse_decimal("1280E-1")],
        [1i64 << 53, (1i64 << 53) as f64],
        [parse_decimal("9007199254740992.5")],
        [(1i64 << 53) + 1],
        [i64::MAX],
        [i64::MAX as f64, parse_decimal("9223372036854775808")],
        [parse_decimal("9223372036854775809")],
        [f64::INFINITY, parse_decimal("Infinity")],
    ]);
    let groups = convert_value(&ascending_groups);
    let ranked_groups = groups.as_value().iter_flattened().enumerate();
    let numbers: Vec<_> =
        ranked_groups.flat_map(|(rank, group)| group.iter_flattened().map(move |number| (rank, number))).collect();
    for &(left_rank, left) in &numbers {
        for &(right_rank, right) in &numbers {
            assert_eq!(compare_values(left, right, None), left_rank.cmp(&right_rank), "{left} and {right}");
            assert_eq!(
                encode_key(left, None).cmp(&encode_key(right, None)),
                left_rank.cmp(&right_rank),
                "{left} and {right}"
            );
        }
    }
}

/// Keys are stored, so a change here, including one from upgrading the collation library, is a format change.
#[test]
fn keep_stored_key_format() {
    let value = convert_value(&bson!({ "a": [300, -1.5, "é"] }));
    let collation = Collation::parse(convert_value(&bson!({ "locale": "en" })).as_document()).unwrap();
    let format_key = |collation| {
        encode_key(value.as_value(), collation).iter().map(|byte| format!("{byte:02x}")).collect::<Vec<_>>().concat()
    };
    assert_eq!(format_key(None), "32346100342202581ffcc007ffffffffffffff30c3a9000000");
    assert_eq!(format_key(collation.as_deref()), "32346100342202581ffcc007ffffffffffffff303301024588010206000000");
}
