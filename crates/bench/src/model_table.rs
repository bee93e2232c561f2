//! The models of all databases, shared by the generator's threads and kept in the model file between commands.
//!
//! A database that no transaction has used takes 16 bytes. The file is the format version (u32), the CRC-32C of the
//! payload (u32), both little-endian, and a postcard payload: the `Dataset`, then an optional list of models. The list
//! is absent while a run is in progress, so that an interrupted run cannot leave outdated models.

use crate::model::{DatabaseModel, Shape};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::{Mutex, MutexGuard};

const FORMAT_VERSION: u32 = 1;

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
        Self { slots: (0..dataset.database_count).map(|_| Mutex::default()).collect(), dataset }
    }

    /// Returns `None` if another task holds the database.
    pub fn try_lease(&self, index: usize) -> Option<Lease<'_>> {
        let slot = self.slots[index].try_lock().ok()?;
        Some(Lease { index, database_name: self.dataset.get_database_name(index), dataset: &self.dataset, slot })
    }

    /// Returns the table, and whether the file had its models.
    pub fn read_file(path: &Path) -> Result<(Self, bool)> {
        let bytes = std::fs::read(path);
        let bytes = bytes.with_context(|| format!("cannot read the model file {path:?}; run `bench load` first"))?;
        let (header, payload) = bytes.split_at_checked(8).unwrap_or_default();
        ensure!(header == build_header(payload), "{path:?} is not an intact model file of version {FORMAT_VERSION}");
        let (dataset, slots): (Dataset, Option<Vec<Mutex<Slot>>>) = postcard::from_bytes(payload)?;
        Ok(match slots {
            Some(slots) => (Self { dataset, slots }, true),
            None => (Self::new(dataset), false),
        })
    }

    /// No lease may be held during this call.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        write_payload(path, &(&self.dataset, Some(&self.slots)))
    }

    pub fn write_file_without_models(&self, path: &Path) -> Result<()> {
        write_payload(path, &(&self.dataset, None::<()>))
    }
}

fn build_header(payload: &[u8]) -> Vec<u8> {
    [FORMAT_VERSION, crc32c::crc32c(payload)].map(u32::to_le_bytes).concat()
}

fn write_payload(path: &Path, value: &impl Serialize) -> Result<()> {
    let payload = postcard::to_stdvec(value)?;
    let result = std::fs::write(path, [build_header(&payload), payload].concat());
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

        table.write_file_without_models(file.path()).unwrap();
        assert!(!ModelTable::read_file(file.path()).unwrap().1);
        file.as_file().set_len(12).unwrap();
        assert!(ModelTable::read_file(file.path()).is_err());
    }
}
