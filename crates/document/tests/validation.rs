//! Checks `validate_bson`, and that reading malformed bytes never panics.

use bson::{Bson, doc};
use hearthdb_document::key_encoding::encode_key;
use hearthdb_document::{Document, ErrorCode, MAX_COMMAND_DEPTH, Writer, validate_bson};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

#[test]
fn accept_only_what_the_reference_decoder_accepts() {
    let original = doc! {
        "numbers": [1, 2i64, 2.5, "1.5".parse::<bson::Decimal128>().unwrap()],
        "nested": { "é": "text", "flag": true, "null": null, "min": Bson::MinKey },
        "binary": bson::Binary { subtype: bson::spec::BinarySubtype::BinaryOld, bytes: vec![1, 2] },
        "regex": bson::Regex { pattern: "a+".try_into().unwrap(), options: "i".try_into().unwrap() },
        "code": bson::JavaScriptCodeWithScope { code: "f()".into(), scope: doc! { "a": 1 } },
    };
    let original = original.to_vec().unwrap();
    assert_eq!(validate_bson(&original, 2), Ok(()));
    let mut random = StdRng::seed_from_u64(1);
    let mut accepted_count = 0;
    for _ in 0..50_000 {
        let mut bytes = original.clone();
        for _ in 0..random.random_range(1..4) {
            bytes[random.random_range(0..original.len())] = random.random::<u8>() >> random.random_range(0..8);
        }
        assert!(!encode_key(Document::new(&bytes).into(), None).is_empty());
        if validate_bson(&bytes, MAX_COMMAND_DEPTH).is_ok() {
            bson::Document::from_reader(&bytes[..]).unwrap();
            accepted_count += 1;
        }
    }
    assert!((1000..40_000).contains(&accepted_count), "accepted_count={accepted_count}");
}

#[test]
fn enforce_depth_limit() {
    for (depth, expected_error) in [(100, None), (101, Some(ErrorCode::Overflow)), (200_000, Some(ErrorCode::Overflow))]
    {
        let mut writer = Writer::default();
        let starts: Vec<_> = (1..depth).map(|_| writer.begin_document("")).collect();
        starts.into_iter().rev().for_each(|start| writer.end_container(start));
        let bytes = writer.into_bytes();
        assert_eq!(validate_bson(&bytes, 100).err().map(|error| error.code), expected_error);
        assert_eq!(Document::new(&bytes).exceeds_depth(100), expected_error.is_some());
    }
}
