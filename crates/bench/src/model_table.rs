//! The models of all databases, shared by the generator's threads and kept in the model file between commands.
//!
//! A database that no transaction has used takes 16 bytes. The file is the format version (u32), the CRC-32C of the
//! payload (u32), both little-endian, and a postcard payload: the `Dataset`, then an optional list of models, then the
//! unresolved drafts, which version 1 lacks. The list of models is absent while a run is in progress, so that an
//! interrupted run cannot leave outdated models.

use crate::model::{DatabaseModel, Draft, Shape};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
pub struct Dataset {
    pub prefix: String,
    pub first_user_id: u64,
    pub database_count: usize,
    pub shape: Shape,
}

impl Dataset {
    pub fn get_database_name(&self, index: usize) -> String {
        format!("{}{}", self.prefix, self.first_user_id + index as u64)
    }

    pub fn build_initial_model(&self, index: usize) -> DatabaseModel {
        DatabaseModel::new(self.first_user_id + index as u64, self.shape)
    }
}

type Slot = Option<Box<DatabaseModel>>;

pub struct ModelTable {
    pub dataset: Dataset,
    /// Only `try_lock` is used while tasks run, so holding a guard across an `await` blocks no thread.
    slots: Vec<Mutex<Slot>>,
    /// The drafts whose commit or deletion has an unknown outcome. Their databases may or may not contain them.
    unresolved_drafts: Mutex<BTreeSet<Draft>>,
}

/// Exclusive use of one database and its model.
pub struct Lease<'a> {
    pub index: usize,
    pub database_name: String,
    dataset: &'a Dataset,
    slot: MutexGuard<'a, Slot>,
}

impl Lease<'_> {
    pub fn get_name_and_model(&mut self) -> (&str, &mut DatabaseModel) {
        let model = self.slot.get_or_insert_with(|| Box::new(self.dataset.build_initial_model(self.index)));
        (&self.database_name, model)
    }

    pub fn was_used(&self) -> bool {
        self.slot.is_some()
    }
}

impl ModelTable {
    pub fn new(dataset: Dataset) -> Self {
        Self {
            slots: (0..dataset.database_count).map(|_| Mutex::default()).collect(),
            dataset,
            unresolved_drafts: Mutex::default(),
        }
    }

    /// Returns `None` if another task holds the database.
    pub fn try_lease(&self, index: usize) -> Option<Lease<'_>> {
        let slot = self.slots[index].try_lock().ok()?;
        Some(Lease { index, database_name: self.dataset.get_database_name(index), dataset: &self.dataset, slot })
    }

    /// The guard must not be held across an `await`.
    pub fn lock_unresolved_drafts(&self) -> MutexGuard<'_, BTreeSet<Draft>> {
        self.unresolved_drafts.lock().expect("no code panics while it holds the drafts")
    }

    /// Returns the table, and whether the file had its models.
    pub fn read_file(path: &Path) -> Result<(Self, bool)> {
        let bytes = std::fs::read(path);
        let bytes = bytes.with_context(|| format!("cannot read the model file {path:?}; run `bench load` first"))?;
        let (header, payload) = bytes.split_at_checked(8).unwrap_or_default();
        let version = (1..=FORMAT_VERSION).find(|version| header == build_header(*version, payload));
        let version = version
            .with_context(|| format!("{path:?} is not an intact model file of version 1 to {FORMAT_VERSION}"))?;
        let ((dataset, slots), remainder): ((Dataset, Option<Vec<Mutex<Slot>>>), _) =
            postcard::take_from_bytes(payload)?;
        let unresolved_drafts = if version == 1 { Mutex::default() } else { postcard::from_bytes(remainder)? };
        let database_count = dataset.database_count;
        ensure!(
            u32::try_from(database_count).is_ok()
                && dataset.first_user_id.checked_add(database_count as u64).is_some()
                && slots.as_ref().is_none_or(|slots| slots.len() == database_count),
            "{path:?} has the invalid database_count={database_count}"
        );
        Ok(match slots {
            Some(slots) => (Self { dataset, slots, unresolved_drafts }, true),
            None => (Self::new(dataset), false),
        })
    }

    /// No lease may be held during this call.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        write_payload(path, &(&self.dataset, Some(&self.slots), &self.unresolved_drafts))
    }

    pub fn write_file_without_models(&self, path: &Path) -> Result<()> {
        write_payload(path, &(&self.dataset, None::<()>, &self.unresolved_drafts))
    }
}

fn build_header(version: u32, payload: &[u8]) -> Vec<u8> {
    [version, crc32c::crc32c(payload)].map(u32::to_le_bytes).concat()
}

fn write_payload(path: &Path, value: &impl Serialize) -> Result<()> {
    let payload = postcard::to_stdvec(value)?;
    let result = std::fs::write(path, [build_header(FORMAT_VERSION, &payload), payload].concat());
    result.with_context(|| format!("cannot write the model file {path:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::Transaction;

    #[test]
    fn persist_models_and_detect_corruption() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let shape = Shape::from_size(8);
        let table = ModelTable::new(Dataset { prefix: "user_".into(), first_user_id: 10, database_count: 3, shape });
        let mut lease = table.try_lease(1).unwrap();
        assert!(table.try_lease(1).is_none());
        lease.get_name_and_model().1.apply_transaction(Transaction::WriteEntry);
        drop(lease);

        table.write_file(file.path()).unwrap();
        let (reopened, has_models) = ModelTable::read_file(file.path()).unwrap();
        let mut lease = reopened.try_lease(1).unwrap();
        let (name, model) = lease.get_name_and_model();
        assert_eq!((has_models, name, model.entry_count), (true, "user_11", shape.entry_count + 1));

        let payload = postcard::to_stdvec(&(&table.dataset, Some(&table.slots))).unwrap();
        std::fs::write(file.path(), [build_header(1, &payload), payload].concat()).unwrap();
        assert!(ModelTable::read_file(file.path()).unwrap().0.try_lease(1).unwrap().was_used());

        table.write_file_without_models(file.path()).unwrap();
        assert!(!ModelTable::read_file(file.path()).unwrap().1);
        file.as_file().set_len(12).unwrap();
        assert!(ModelTable::read_file(file.path()).is_err());
    }

    #[test]
    fn fuzz_model_files() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let shape = Shape::from_size(8);
        let table = ModelTable::new(Dataset { prefix: "user_".into(), first_user_id: 10, database_count: 3, shape });
        table.try_lease(1).unwrap().get_name_and_model().1.apply_transaction(Transaction::WriteEntry);
        let seeds = [Some(&table.slots), None]
            .map(|slots| postcard::to_stdvec(&(&table.dataset, slots, &table.unresolved_drafts)).unwrap());
        hearthdb_fuzz::run_target(seeds, |payload| {
            // A valid table of this size takes too long to allocate.
            let is_large = |dataset: Dataset| (1 << 16..1 << 32).contains(&dataset.database_count);
            if postcard::from_bytes(payload).is_ok_and(is_large) {
                return false;
            }
            hearthdb_fuzz::replace_file(file.path(), &[&build_header(FORMAT_VERSION, payload), payload].concat());
            let Ok((table, _)) = ModelTable::read_file(file.path()) else { return false };
            let last_index = table.dataset.database_count.checked_sub(1);
            assert!(last_index.is_none_or(|index| table.try_lease(index).is_some()));
            true
        });
    }
}
