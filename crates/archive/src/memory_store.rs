//! An object store in memory, for the simulator and for tests.

use crate::error::{ArchiveError, Result};
use crate::object_store::{ObjectStore, ObjectStoreFactory, PutMode, ReadRequest};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Default)]
struct Contents {
    objects: BTreeMap<String, Bytes>,
    /// All operations fail once this has counted down to 0.
    remaining_operation_count: Option<u64>,
}

impl Contents {
    fn start_operation(&mut self) -> Result {
        match &mut self.remaining_operation_count {
            Some(0) => return Err(ArchiveError::Unavailable("injected outage".to_owned())),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(())
    }
}

/// Clones share their objects.
#[derive(Clone, Default)]
pub struct MemoryObjectStore {
    contents: Arc<Mutex<Contents>>,
    prefix: String,
}

impl MemoryObjectStore {
    /// Starts an outage after `operation_count` more operations on single objects. `None` ends it.
    pub fn set_outage(&self, operation_count: Option<u64>) {
        self.lock_contents().remaining_operation_count = operation_count;
    }

    fn lock_contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("no holder of the lock panics")
    }
}

impl ObjectStoreFactory for MemoryObjectStore {
    fn open_store(&self, url: &str, region: &str) -> Result<Arc<dyn ObjectStore>> {
        Ok(Arc::new(Self { contents: self.contents.clone(), prefix: format!("{url}/{region}/") }))
    }
}

impl ObjectStore for MemoryObjectStore {
    fn put_objects(&self, objects: Vec<(String, Bytes)>, mode: PutMode) -> Result {
        let mut contents = self.lock_contents();
        // The reverse order exposes a caller that depends on the order.
        for (path, data) in objects.into_iter().rev() {
            contents.start_operation()?;
            let path = format!("{}{path}", self.prefix);
            if mode == PutMode::Overwrite || !contents.objects.contains_key(&path) {
                contents.objects.insert(path, data);
            }
        }
        Ok(())
    }

    fn read_objects(&self, requests: &[ReadRequest]) -> Result<Vec<Option<Bytes>>> {
        let mut contents = self.lock_contents();
        let read_object = |ReadRequest { path, range }: &ReadRequest| {
            contents.start_operation()?;
            Ok(contents.objects.get(&format!("{}{path}", self.prefix)).map(|data| match range {
                Some(range) => data.slice((range.start as usize).min(data.len())..(range.end as usize).min(data.len())),
                None => data.clone(),
            }))
        };
        requests.iter().map(read_object).collect()
    }

    fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        let (mut contents, start) = (self.lock_contents(), format!("{}{directory}/", self.prefix));
        contents.start_operation()?;
        let paths = contents.objects.range(start.clone()..).map(|(path, _)| path);
        Ok(paths.take_while(|path| path.starts_with(&start)).map(|path| path[self.prefix.len()..].to_owned()).collect())
    }

    fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let paths = self.list_objects(directory)?;
        let names = paths.iter().filter_map(|path| Some(path[directory.len() + 1..].split_once('/')?.0.to_owned()));
        let mut names = Vec::from_iter(names);
        names.dedup();
        Ok(names)
    }

    fn delete_objects(&self, paths: Vec<String>) -> Result {
        let mut contents = self.lock_contents();
        for path in paths.into_iter().rev() {
            contents.start_operation()?;
            contents.objects.remove(&format!("{}{path}", self.prefix));
        }
        Ok(())
    }
}
