//! The operations of each workload, with the answers that they must get.

use bson::{Binary, RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc, spec::BinarySubtype};
use clap::ValueEnum;
use hearthdb_bench::build_indexes;
use hearthdb_bench::model::DatabaseModel;
use hearthdb_bench::transactions::{build_read, build_writes, list_reads};
use hearthdb_client::reply::{get_integer, parse_cursor_batch};
use rand::Rng;

const BATCH_LENGTH: i64 = 20;
const LARGE_DOCUMENT_BYTES: usize = 64 << 10;
const INCOMPRESSIBLE_DOCUMENT_BYTES: usize = 2 << 10;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Workload {
    /// The five Pulsewell transactions.
    Pulsewell,
    /// Replaces an incompressible document of 64 KiB and reads it back, at a tenth of the rate.
    LargeDocuments,
    /// Inserts an incompressible document of 2 KiB and reads it back.
    IncompressibleDocuments,
    /// Inserts a document with a random `_id` and reads it back.
    RandomKeys,
    /// One command with 20 upserts, at a fifth of the rate.
    Upserts,
    /// Inserts 20 documents and deletes them in a second command, at a fifth of the rate.
    Deletes,
    /// One command that increments a field.
    Overwrites,
    /// Concurrent transactions on one database that insert a document and increment a shared counter.
    HotDatabase,
}

pub enum Expected {
    Success,
    WriteCount(i64),
    Documents(Vec<RawDocumentBuf>),
}

impl Expected {
    pub fn check_reply(&self, reply: &[u8]) {
        let reply = RawDocument::from_bytes(reply).expect("a reply is a document");
        let is_expected = match self {
            Self::Success => get_integer(reply, "ok") == Some(1),
            Self::WriteCount(count) => get_integer(reply, "n") == Some(*count),
            Self::Documents(documents) => parse_cursor_batch(reply)
                .is_ok_and(|batch| batch.documents.into_iter().eq(documents.iter().map(|document| &**document))),
        };
        assert!(is_expected, "wrong answer: {:?}", bson::Document::try_from(reply));
    }
}

pub struct Operation {
    pub is_transaction: bool,
    /// Outside a transaction, a command that expects documents is a read and any other is a write.
    pub commands: Vec<(RawDocumentBuf, Expected)>,
}

fn build_insert(collection: &str, documents: Vec<RawDocumentBuf>) -> (RawDocumentBuf, Expected) {
    let expected = Expected::WriteCount(documents.len() as i64);
    (rawdoc! {"insert": collection, "documents": RawArrayBuf::from_iter(documents)}, expected)
}

fn build_upserts(collection: &str, updates: Vec<(i64, RawDocumentBuf)>) -> (RawDocumentBuf, Expected) {
    let expected = Expected::WriteCount(updates.len() as i64);
    let updates = updates.into_iter().map(|(id, update)| rawdoc! {"q": {"_id": id}, "u": update, "upsert": true});
    (rawdoc! {"update": collection, "updates": RawArrayBuf::from_iter(updates)}, expected)
}

fn build_random_document(id: i64, size_bytes: usize, random: &mut impl Rng) -> RawDocumentBuf {
    let mut bytes = vec![0; size_bytes];
    random.fill(&mut bytes[..]);
    rawdoc! {"_id": id, "data": Binary { subtype: BinarySubtype::Generic, bytes }}
}

fn build_find(collection: &str, id: i64, expected: RawDocumentBuf) -> (RawDocumentBuf, Expected) {
    (rawdoc! {"find": collection, "filter": {"_id": id}}, Expected::Documents(vec![expected]))
}

/// Creates the indexes and documents of a new database.
pub fn build_load_operation(model: &DatabaseModel) -> Operation {
    let indexes = build_indexes()
        .map(|(collection, index)| (rawdoc! {"createIndexes": collection, "indexes": [index]}, Expected::Success));
    let collections = model.build_collections().map(|(name, documents)| (name, Vec::from_iter(documents)));
    let inserts = collections.into_iter().filter(|(_, documents)| !documents.is_empty());
    let commands = indexes.into_iter().chain(inserts.map(|(name, documents)| build_insert(name, documents)));
    Operation { is_transaction: false, commands: commands.collect() }
}

impl Workload {
    pub fn get_rate_divisor(self) -> u32 {
        match self {
            Self::LargeDocuments => 10,
            Self::Upserts | Self::Deletes => 5,
            _ => 1,
        }
    }

    /// Applies the operation's effect to `model`.
    pub fn build_operation(self, model: &mut DatabaseModel, random: &mut impl Rng) -> Operation {
        if self != Self::Pulsewell {
            return self.build_independent_operation(random);
        }
        let transaction = model.sample_transaction(random);
        let reads = list_reads(transaction).into_iter().map(|read| build_read(model, read));
        let reads = reads.map(|(command, documents)| (command, Expected::Documents(documents)));
        let writes = build_writes(model, transaction).into_iter();
        let commands = reads.chain(writes.map(|command| (command, Expected::WriteCount(1)))).collect();
        model.apply_transaction(transaction);
        Operation { is_transaction: true, commands }
    }

    /// For the workloads other than `Pulsewell`, whose answers do not depend on earlier operations.
    pub fn build_independent_operation(self, random: &mut impl Rng) -> Operation {
        let (id, increment) = (random.random::<i64>(), rawdoc! {"$inc": {"count": 1}});
        let build_item = |id: i64| rawdoc! {"_id": id, "kind": "note", "text": format!("{id:0100}")};
        let (is_transaction, commands) = match self {
            Self::Pulsewell => unreachable!("its operations need a model"),
            Self::LargeDocuments => {
                let document = build_random_document(0, LARGE_DOCUMENT_BYTES, random);
                (true, vec![build_upserts("files", vec![(0, document.clone())]), build_find("files", 0, document)])
            }
            Self::IncompressibleDocuments => {
                let document = build_random_document(id, INCOMPRESSIBLE_DOCUMENT_BYTES, random);
                (false, vec![build_insert("blobs", vec![document.clone()]), build_find("blobs", id, document)])
            }
            Self::RandomKeys => {
                (false, vec![build_insert("items", vec![build_item(id)]), build_find("items", id, build_item(id))])
            }
            Self::Upserts => {
                let updates = (0..BATCH_LENGTH).map(|_| (random.random_range(0..100), increment.clone()));
                (false, vec![build_upserts("counters", updates.collect())])
            }
            Self::Deletes => {
                let insert = build_insert("queue", (0..BATCH_LENGTH).map(|index| build_item(id / 2 + index)).collect());
                let delete = rawdoc! {"delete": "queue", "deletes": [{"q": {"kind": "note"}, "limit": 0}]};
                (false, vec![insert, (delete, Expected::WriteCount(BATCH_LENGTH))])
            }
            Self::Overwrites => (false, vec![build_upserts("counters", vec![(0, increment)])]),
            Self::HotDatabase => (
                true,
                vec![build_insert("items", vec![build_item(id)]), build_upserts("counters", vec![(0, increment)])],
            ),
        };
        Operation { is_transaction, commands }
    }
}
