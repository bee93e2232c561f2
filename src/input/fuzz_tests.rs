use super::{DatabaseNames, read_json_document};
use clap::{Args, Command, FromArgMatches};
use hearthdb_fuzz::{replace_file, run_target};

/// Returns `text` in UTF-8 and in both byte orders of UTF-16.
fn encode_seeds(text: &str) -> [Vec<u8>; 3] {
    let units = [0xfeff].into_iter().chain(text.encode_utf16());
    [text.into(), units.clone().flat_map(u16::to_le_bytes).collect(), units.flat_map(u16::to_be_bytes).collect()]
}

#[test]
fn fuzz_name_lists() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let arguments = ["test", "--file", file.path().to_str().unwrap()];
    let matches = DatabaseNames::augment_args(Command::new("test")).get_matches_from(arguments);
    let names = DatabaseNames::from_arg_matches(&matches).unwrap();
    run_target(encode_seeds("user_1\r\n\n  caf\u{e9}\r\u{674e}\u{6770}\n"), |contents| {
        replace_file(file.path(), contents);
        let is_valid = |name: anyhow::Result<Result<_, _>>| matches!(name, Ok(Ok(_)));
        !Vec::from_iter(names.read_names().unwrap().map(is_valid)).contains(&false)
    });
}

#[test]
fn fuzz_json_files() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = r#"{"entries": {"indexes": [{"key": {"day": -1}, "unique": true}], "validator": {"a": [1.5e3, null,
        "\u00e9\n", 9007199254740993, {"$date": "2020-01-02T03:04:05Z"}, {"$numberDecimal": "1.5"},
        {"$regularExpression": {"pattern": "^a", "options": "i"}}, {"$binary": {"base64": "AA==", "subType": "00"}}]}}}"#;
    run_target(encode_seeds(text), |contents| {
        replace_file(file.path(), contents);
        read_json_document(file.path()).is_ok()
    });
}
