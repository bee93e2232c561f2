//! The stored form of the definitions: a format version, and then postcard values.
//!
//! | Version | Values | Optional values, each only after the previous one |
//! | --- | --- | --- |
//! | 4 | As 3. It is written only with a `retirement_version`, or while `index_check` is a rebuild of the text indexes. Both need cluster version 5 | As 3; `retirement_version` |
//! | 3 | The records, sorted by name | `Progress`, `restored_versions` and `index_check` together; `history_state` |
//! | 2 | The records, `Progress`, the expiry holds, `restored_versions`, the ids of the timed-out holds | The origins of the indexes' collations; their suspensions; their rejections of dumped documents |
//! | 1 | The records | `Progress` |
//!
//! In version 2, a hold on a collection or a suspension of an index kept a TTL of the schema from deleting documents.
//! Such an index is decoded with `UNLIMITED_TTL_SECONDS`, which it keeps until a version of the schema changes its TTL.

use bytes::Bytes;
use hearthdb_document::{Result, UNLIMITED_TTL_SECONDS};
use serde::Deserialize;

use super::{CollectionRecord, Definitions, Position, Progress};
use crate::change_stream::HistoryState;
use crate::index_check::IndexCheck;

const FORMAT_VERSION: u8 = 4;
/// Every statement reads the definitions.
const MAX_METADATA_BYTES: usize = 1 << 20;
/// For `Progress::dropped_ids`, `Progress::statistics` and `index_check`. One `drop` adds at most 64 positions of 16 KiB.
const MAX_MAINTENANCE_STATE_BYTES: usize = 2 << 20;

/// Only its length matters.
#[derive(Deserialize)]
enum Version2CollationOrigin {
    Unknown,
    Declaration,
    Collection,
    DroppedCollection(#[expect(dead_code)] Bytes),
}

struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T> {
        let (value, remainder) = postcard::take_from_bytes(self.0)
            .map_err(|error| build_error!(InternalError, "cannot decode the collection definitions: {error}"))?;
        self.0 = remainder;
        Ok(value)
    }

    fn read_optional_value<T: Deserialize<'a> + Default>(&mut self) -> Result<T> {
        if self.0.is_empty() { Ok(T::default()) } else { self.read_value() }
    }
}

impl Definitions {
    /// The state of maintenance has its own limit, so that a database at `MAX_METADATA_BYTES` can still drop definitions.
    pub fn encode(&self) -> Result<Vec<u8>> {
        let encoded = self.encode_with_state(&self.progress, &self.index_check)?;
        if encoded.len() <= MAX_METADATA_BYTES {
            return Ok(encoded);
        }
        let builds = Progress { index_builds: self.progress.index_builds.clone(), ..Progress::default() };
        let definition_bytes = self.encode_with_state(&builds, &None)?.len();
        if definition_bytes > MAX_METADATA_BYTES {
            fail!(
                InvalidOptions,
                "the database's definitions would have {definition_bytes} bytes; the limit is {MAX_METADATA_BYTES}"
            );
        }
        if encoded.len() > definition_bytes + MAX_MAINTENANCE_STATE_BYTES {
            fail!(
                InvalidOptions,
                "the state of the database's unfinished drops would exceed {MAX_MAINTENANCE_STATE_BYTES} bytes"
            );
        }
        Ok(encoded)
    }

    fn encode_with_state(&self, progress: &Progress, index_check: &Option<IndexCheck>) -> Result<Vec<u8>> {
        let is_rebuilding = index_check.as_ref().is_some_and(IndexCheck::is_text_rebuild);
        let required =
            (if is_rebuilding || self.retirement_version > 0 { FORMAT_VERSION } else { 3 }, &self.collections);
        let encoded =
            match *progress == Progress::default() && self.restored_versions.is_empty() && index_check.is_none() {
                _ if self.retirement_version > 0 => {
                    let optional = (progress, &self.restored_versions, index_check, self.history_state);
                    postcard::to_stdvec(&(required, optional, self.retirement_version))
                }
                _ if self.history_state != HistoryState::Absent => {
                    postcard::to_stdvec(&(required, progress, &self.restored_versions, index_check, self.history_state))
                }
                true => postcard::to_stdvec(&required),
                false => postcard::to_stdvec(&(required, progress, &self.restored_versions, index_check)),
            };
        encoded.map_err(|error| build_error!(InternalError, "cannot encode the collection definitions: {error}"))
    }

    pub(crate) fn decode(encoded: &[u8]) -> Result<Self> {
        let Some((&version, values)) = encoded.split_first() else { return Ok(Self::default()) };
        if !(1..=FORMAT_VERSION).contains(&version) {
            fail!(InternalError, "the collection definitions have format version {version}, not 1 to {FORMAT_VERSION}");
        }
        let mut reader = Reader(values);
        let mut collections: Vec<CollectionRecord> = reader.read_value()?;
        // Releases up to 0.4.0 could give a TTL index both owners, so that it outlasted its declaration.
        for index in collections.iter_mut().flat_map(|record| &mut record.indexes) {
            index.is_from_command &= !index.is_from_schema || index.get_ttl_seconds().is_none();
        }
        if version >= 3 {
            let (progress, restored_versions, index_check) = reader.read_optional_value()?;
            let (history_state, retirement_version) = (reader.read_optional_value()?, reader.read_optional_value()?);
            return Ok(Self {
                collections,
                progress,
                restored_versions,
                index_check,
                history_state,
                retirement_version,
            });
        }
        let progress = reader.read_optional_value()?;
        let restored_versions =
            if version == 2 { decode_version_2(&mut reader, &mut collections)? } else { Vec::new() };
        let has_index = collections.iter().any(|record| !record.indexes.is_empty());
        let index_check = has_index.then(|| IndexCheck::Pending(Position::new()));
        Ok(Self { collections, progress, restored_versions, index_check, ..Self::default() })
    }
}

/// Reads the values after the `Progress`, and applies the holds and suspensions. Returns `restored_versions`.
fn decode_version_2(reader: &mut Reader<'_>, collections: &mut [CollectionRecord]) -> Result<Vec<(u16, u64)>> {
    let (holds, restored_versions, _timed_out_ids): (Vec<(u16, i64)>, _, Vec<u16>) = reader.read_value()?;
    reader.read_optional_value::<Vec<Version2CollationOrigin>>()?;
    let mut suspensions = reader.read_optional_value::<Vec<bool>>()?.into_iter();
    for record in collections {
        let has_hold = holds.iter().any(|(collection_id, _)| *collection_id == record.id);
        for index in &mut record.indexes {
            let is_suspended = suspensions.next() == Some(true) || (has_hold && index.is_from_schema);
            if is_suspended && index.get_ttl_seconds().is_some() {
                index.set_ttl_seconds(Some(UNLIMITED_TTL_SECONDS))?;
            }
        }
    }
    Ok(restored_versions)
}
