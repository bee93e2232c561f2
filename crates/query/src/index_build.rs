//! Builds the indexes of a `createIndexes` command or of a schema in steps, each of which is one commit.
//!
//! The caller repeats the command until it is finished. Every run finds its builds by their specifications, so a
//! command that is resent after a failover or a move continues where it was. The last step publishes all its indexes.

use bytes::Bytes;
use hearthdb_document::{CommandError, Document, Result, Writer};

use crate::StatementOutput;
use crate::keyspace::StepBudget;
use crate::metadata::{CollectionRecord, END_POSITION, Index, IndexBuild, IndexRecord, Position, UNASSIGNED_ID};
use crate::statement::Statement;
use crate::writer::CollectionWriter;

enum BuildStatus {
    Finished,
    Unfinished,
    /// The builds have been dropped, so the statement's writes must be kept.
    Failed(CommandError),
}

impl BuildStatus {
    /// Returns the statement's output, unless the builds have finished.
    fn into_early_output(self) -> Option<StatementOutput> {
        match self {
            Self::Finished => None,
            Self::Unfinished => {
                Some(StatementOutput { is_unfinished: true, ..StatementOutput::from_reply(Writer::default()) })
            }
            Self::Failed(error) => Some(StatementOutput { keeps_writes: true, ..StatementOutput::from_error(&error) }),
        }
    }
}

impl Statement<'_> {
    /// Runs one step for the indexes of `records` that have no id and need entries. Returns the statement's output,
    /// or `None` after the last step, when the caller must define `records`.
    pub fn advance_index_builds(&self, records: &mut [CollectionRecord]) -> Result<Option<StatementOutput>> {
        self.advance_schema_builds(records, &mut Vec::new())
    }

    /// Like `advance_index_builds`. After a failure, `violating_keys` has the keys of the documents that cause it.
    pub fn advance_schema_builds(
        &self,
        records: &mut [CollectionRecord],
        violating_keys: &mut Vec<Bytes>,
    ) -> Result<Option<StatementOutput>> {
        self.advance_builds(records, violating_keys).map(BuildStatus::into_early_output)
    }

    /// Fails if the documents with these distinct keys violate a new index of `records`. The caller must discard the writes.
    pub fn probe_index_builds(&self, records: &mut [CollectionRecord], document_keys: &[&[u8]]) -> Result<()> {
        let ids = self.open_index_builds(records)?;
        let (metadata, budget) = (self.get_metadata(), StepBudget::new(usize::MAX));
        for key in document_keys {
            let mut collections = metadata.get_collections().iter();
            let collection = collections.find(|collection| key.starts_with(&collection.get_primary_index().prefix));
            let Some((collection, document)) = collection.zip(self.keyspace.get(key)?) else { continue };
            let lacks_document = |index: &&Index<'_>| ids.contains(&index.id) && index.build_position <= Some(key);
            for index in collection.unfinished_indexes.iter().filter(lacks_document) {
                let (writer, key) = (CollectionWriter::new(self, collection), Bytes::copy_from_slice(key));
                writer.index_document(index, key, Document::new(&document), &budget, &mut Vec::new())?;
            }
        }
        Ok(())
    }

    /// Returns the ids of the builds that `records` need.
    fn open_index_builds(&self, records: &mut [CollectionRecord]) -> Result<Vec<u16>> {
        let mut ids = Vec::new();
        for record in records.iter_mut() {
            let has_new_index = record.indexes.iter().any(|index| index.id == UNASSIGNED_ID);
            let has_build =
                self.borrow_metadata().get_progress().index_builds.iter().any(|build| build.collection_id == record.id);
            if has_new_index && record.id != UNASSIGNED_ID && (has_build || self.keyspace.has_rows(record.id)?) {
                for index in record.indexes.iter_mut().filter(|index| index.id == UNASSIGNED_ID) {
                    index.id = self.open_index_build(record.id, index)?;
                    ids.push(index.id);
                }
            }
        }
        Ok(ids)
    }

    fn advance_builds(&self, records: &mut [CollectionRecord], violating_keys: &mut Vec<Bytes>) -> Result<BuildStatus> {
        let initial_metadata = self.get_metadata();
        let ids = self.open_index_builds(records)?;
        if ids.is_empty() {
            return Ok(BuildStatus::Finished);
        }
        match self.run_build_step(&ids, violating_keys) {
            Ok(BuildStatus::Finished) => {}
            // Discarding this step restores the definitions, so no concurrent transaction conflicts with it.
            Err(error)
                if initial_metadata.get_progress().index_builds.iter().all(|build| !ids.contains(&build.index.id)) =>
            {
                return Err(error);
            }
            Err(error) => {
                return self
                    .drop_index_builds(|build| ids.contains(&build.index.id))
                    .and(Ok(BuildStatus::Failed(error)));
            }
            unfinished => return unfinished,
        }
        // The builds stay until `define_collection` publishes them, so that `assign_ids` cannot reuse their ids.
        for build in &self.get_metadata().get_progress().index_builds {
            let indexes = records.iter_mut().flat_map(|record| &mut record.indexes);
            indexes.filter(|index| index.id == build.index.id).for_each(|index| index.inherit_rows(&build.index));
        }
        Ok(BuildStatus::Finished)
    }

    pub fn drop_index_builds(&self, is_dropped: impl Fn(&IndexBuild) -> bool) -> Result<()> {
        for build in self.get_metadata().get_progress().index_builds.iter().filter(|build| is_dropped(build)) {
            self.release_id(build.index.id)?;
        }
        self.change_definitions(|definitions| definitions.progress.index_builds.retain(|build| !is_dropped(build)))
    }

    /// Returns the id of the build of `index`, which is started if it does not exist.
    fn open_index_build(&self, collection_id: u16, index: &IndexRecord) -> Result<u16> {
        let metadata = self.get_metadata();
        let mut builds = metadata.get_progress().index_builds.iter();
        if let Some(build) =
            builds.find(|build| build.collection_id == collection_id && build.index.has_same_specification(index))
        {
            return Ok(build.index.id);
        }
        let mut index = index.clone();
        metadata.assign_ids(&mut [&mut index.id])?;
        let id = index.id;
        let build = IndexBuild { collection_id, index, position: Position::new(), updated_at_ms: 0 };
        self.change_definitions(|definitions| definitions.progress.index_builds.push(build))?;
        Ok(id)
    }

    fn run_build_step(&self, ids: &[u16], violating_keys: &mut Vec<Bytes>) -> Result<BuildStatus> {
        let metadata = self.get_metadata();
        let budget = StepBudget::new(self.context.limits.max_step_bytes);
        let mut status = BuildStatus::Finished;
        let builds = metadata
            .get_collections()
            .iter()
            .flat_map(|collection| collection.unfinished_indexes.iter().map(move |index| (collection, index)));
        for (collection, index) in builds.filter(|(_, index)| ids.contains(&index.id)) {
            let position = CollectionWriter::new(self, collection).build_index(index, &budget, violating_keys)?;
            if position != END_POSITION {
                status = BuildStatus::Unfinished;
            }
            self.change_definitions(|definitions| {
                for build in definitions.progress.index_builds.iter_mut().filter(|build| build.index.id == index.id) {
                    (build.position, build.updated_at_ms) = (position.clone(), self.context.now_ms);
                }
            })?;
        }
        Ok(status)
    }
}
