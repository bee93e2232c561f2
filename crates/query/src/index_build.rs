//! Builds the indexes of a `createIndexes` command in steps, each of which is one commit.
//!
//! The caller repeats the command until it is finished. Every run finds its builds by their specifications, so a
//! command that is resent after a failover or a move continues where it was. The last step publishes all its indexes.

use hearthdb_document::{CommandError, Result};

use crate::keyspace::StepBudget;
use crate::metadata::{CollectionRecord, END_POSITION, IndexBuild, IndexRecord, Position, UNASSIGNED_ID};
use crate::statement::Statement;
use crate::writer::CollectionWriter;

pub(crate) enum BuildStatus {
    Finished,
    Unfinished,
    /// The builds have been dropped, so the statement's writes must be kept.
    Failed(CommandError),
}

impl Statement<'_> {
    /// Runs one step for the indexes of `record` that have no id. After the last one, `record` is ready to be defined.
    pub fn advance_index_builds(&self, record: &mut CollectionRecord) -> Result<BuildStatus> {
        let mut ids = Vec::new();
        for index in record.indexes.iter_mut().filter(|index| index.id == UNASSIGNED_ID) {
            index.id = self.open_index_build(record.id, index)?;
            ids.push(index.id);
        }
        match self.run_build_step(&record.name, &ids) {
            Ok(BuildStatus::Finished) => {}
            Err(error) => {
                return self
                    .drop_index_builds(|build| ids.contains(&build.index.id))
                    .and(Ok(BuildStatus::Failed(error)));
            }
            unfinished => return unfinished,
        }
        self.change_definitions(|definitions| {
            for build in definitions.progress.index_builds.extract_if(.., |build| ids.contains(&build.index.id)) {
                let indexes = record.indexes.iter_mut().filter(|index| index.id == build.index.id);
                indexes.for_each(|index| index.multikey_fields = build.index.multikey_fields);
            }
        })?;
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

    fn run_build_step(&self, collection_name: &str, ids: &[u16]) -> Result<BuildStatus> {
        let metadata = self.get_metadata();
        let writer = CollectionWriter::new(self, metadata.require_collection(collection_name)?);
        let budget = StepBudget::new(self.context.limits.max_step_bytes);
        let mut status = BuildStatus::Finished;
        for index in writer.collection.unfinished_indexes.iter().filter(|index| ids.contains(&index.id)) {
            let position = writer.build_index(index, &budget)?;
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
