//! The collections that every expensive tenant starts with. No operation commits a change to them.

use crate::arguments::ExpensiveArguments;
use crate::statements::build_insert;
use bson::spec::BinarySubtype;
use bson::{Binary, RawArrayBuf, RawDocumentBuf, rawdoc};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// The sizes at `--expensive-size-percent 100`.
pub const ITEM_COUNT: usize = 100_000;
const ENTRY_COUNT: usize = 15_000;
const ENTRY_BYTES: usize = 2000;
pub const MAX_FILE_BYTES: usize = 15_000_000;
const ARRAY_LENGTH: usize = 100_000;
const MAX_INSERT_BYTES: usize = 1 << 20;

/// The documents of `texts` and `files` have the ids below these counts.
pub const TEXT_COUNT: u32 = 8;
pub const FILE_COUNT: u32 = 3;

pub fn generate_bytes(rng: &mut StdRng, length: usize) -> Binary {
    let mut bytes = vec![0; length];
    rng.fill(&mut bytes[..]);
    Binary { subtype: BinarySubtype::Generic, bytes }
}

/// `day` has an index in `items`, and the other fields have none.
pub fn build_item(id: i32) -> RawDocumentBuf {
    let day = (i64::from(id) * 6007 % 9973) as i32;
    rawdoc! {"_id": id, "day": day, "group": id % 100, "name": format!("Item {day}"), "tags": [id % 7, id % 11]}
}

pub fn build_text(text_id: u32, arguments: &ExpensiveArguments) -> String {
    let repeat_text = |text: &str, length| text.repeat(arguments.scale_size(length).div_ceil(text.len()));
    match text_id {
        0 => "ab".into(),
        1 => "a".repeat(40) + "!",
        2 => repeat_text("a", 100_000) + "!",
        3 => repeat_text("walked to the lake and slept well ", 20_000),
        4 => repeat_text("Ran 5 km, then yoga.\n", 1_000_000),
        5 => repeat_text("Größe ЖУРНАЛ 日記を書く 🙂 ", 200_000),
        6 => repeat_text("(", 20_000) + &repeat_text(")", 19_000),
        _ => repeat_text("<p class=\"day\">someone@example ", 50_000),
    }
}

/// Groups `documents` into `insert` commands of about `MAX_INSERT_BYTES`.
pub fn build_inserts(collection: &str, documents: impl Iterator<Item = RawDocumentBuf>) -> Vec<RawDocumentBuf> {
    let mut documents = documents.peekable();
    let mut commands = Vec::new();
    while documents.peek().is_some() {
        let mut byte_count = 0;
        let batch = std::iter::from_fn(|| {
            documents.next_if(|_| byte_count < MAX_INSERT_BYTES).inspect(|next| byte_count += next.as_bytes().len())
        });
        commands.push(build_insert(collection, batch));
    }
    commands
}

pub fn build_dataset_inserts(arguments: &ExpensiveArguments) -> Vec<RawDocumentBuf> {
    let rng = &mut StdRng::seed_from_u64(arguments.seed);
    let list_ids = |count| 0..arguments.scale_size(count) as i32;
    let texts = (0..TEXT_COUNT).map(|id| rawdoc! {"_id": id as i32, "text": build_text(id, arguments)});
    let pairs = list_ids(ARRAY_LENGTH / 4).map(|index| rawdoc! {"k": format!("key_{index}"), "v": index % 1000});
    let arrays = rawdoc! {
        "_id": 0, "numbers": RawArrayBuf::from_iter(list_ids(ARRAY_LENGTH)), "pairs": RawArrayBuf::from_iter(pairs),
    };
    let files = (0..FILE_COUNT).map(|id| {
        rawdoc! {"_id": id as i32, "body": generate_bytes(rng, arguments.scale_size(MAX_FILE_BYTES >> (2 * id)))}
    });
    let mut commands = build_inserts("files", files);
    let entries = list_ids(ENTRY_COUNT)
        .map(|id| rawdoc! {"_id": id, "rank": rng.random::<i32>(), "body": generate_bytes(rng, ENTRY_BYTES)});
    commands.extend(build_inserts("entries", entries));
    commands.extend(build_inserts("items", list_ids(ITEM_COUNT).map(build_item)));
    commands.extend(build_inserts("texts", texts));
    commands.push(build_insert("arrays", [arrays]));
    commands
}
