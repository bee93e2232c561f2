//! Stores a listing of users that has several pages, so that neither a store nor a restore holds more than one.
//!
//! A page is named by a MAC of its contents, so an unchanged one is uploaded once per term. The index follows its pages.
//! Each leader writes below its own term, and deletes nothing of a later one, so a former leader cannot damage the newest
//! listing.

use crate::crypto::{Nonces, compute_mac};
use crate::error::Result;
use crate::layout::{USERS_DIRECTORY, build_log_path};
use crate::object_store::{Bucket, PutMode, build_missing_error};
use crate::state::encode_value;
use hearthdb_protocol::archive::LogId;
use hearthdb_protocol::catalog::{Role, RoleGrant, ScramVerifier, User, UserId};
use std::collections::BTreeSet;
use std::sync::Arc;

const INDEX_OBJECT: &str = "index";

/// Returns what the object `catalog` has in place of users that are in pages. Release 0.4.0 reads only that object, and
/// would restore an empty list without an error. Every cluster rejects this user's pattern, and quotes it in the error.
pub(crate) fn build_placeholder_user() -> Arc<User> {
    let database_pattern = "the users of this archive need a hearthdb command newer than 0.4.0".to_owned();
    Arc::new(User {
        id: UserId(0),
        name: "placeholder".to_owned(),
        revocation_count: 0,
        verifier: ScramVerifier { salt: vec![0; 16], iteration_count: 4096, stored_key: [0; 32], server_key: [0; 32] },
        roles: vec![RoleGrant { role: Role::Read, database_pattern }],
        auto_create_region: None,
        field_versions: Default::default(),
    })
}

/// Returns the term and the name of the object at `path`.
fn parse_path(path: &str) -> Option<(u64, &str)> {
    let (directory, name) = path.rsplit_once('/')?;
    Some((u64::from_str_radix(directory.rsplit_once('/')?.1, 16).ok()?, name))
}

/// The pages that one leader has uploaded to one log.
pub(crate) struct PageWriter {
    pub log: LogId,
    term: u64,
    /// Those of the running listing, in its order.
    pub listed_paths: Vec<String>,
    /// The pages that are known to exist.
    uploaded_paths: BTreeSet<String>,
}

impl PageWriter {
    pub fn new(log: LogId, term: u64) -> Self {
        Self { log, term, listed_paths: Vec::new(), uploaded_paths: BTreeSet::new() }
    }

    fn build_path(&self, name: &str) -> String {
        build_log_path(self.log, &format!("{USERS_DIRECTORY}/{:x}/{name}", self.term))
    }

    pub fn add_page(&mut self, bucket: &Bucket, nonces: &mut Nonces, users: &[Arc<User>]) -> Result {
        let digest = compute_mac(&bucket.master_key.0, &encode_value(&users));
        let name = u128::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        let path = self.build_path(&format!("{name:032x}"));
        if !self.uploaded_paths.contains(&path) {
            bucket.prepare_manifest(nonces)?;
            bucket.store.put_objects(vec![bucket.seal_value(nonces, path.clone(), &users)], PutMode::Overwrite)?;
            self.uploaded_paths.insert(path.clone());
        }
        self.listed_paths.push(path);
        Ok(())
    }

    /// Does nothing for a listing without pages.
    pub fn upload_index(&self, bucket: &Bucket, nonces: &mut Nonces) -> Result {
        let index = (!self.listed_paths.is_empty())
            .then(|| bucket.seal_value(nonces, self.build_path(INDEX_OBJECT), &self.listed_paths));
        bucket.store.put_objects(Vec::from_iter(index), PutMode::Overwrite)
    }

    /// Deletes the objects of all earlier listings. Must follow the upload of the object `catalog`.
    pub fn delete_replaced_pages(&mut self, bucket: &Bucket) -> Result {
        self.uploaded_paths = self.listed_paths.iter().cloned().collect();
        let index_path = (!self.listed_paths.is_empty()).then(|| self.build_path(INDEX_OBJECT));
        let mut paths = bucket.store.list_objects(&build_log_path(self.log, USERS_DIRECTORY))?;
        paths.retain(|path| {
            parse_path(path).is_some_and(|(term, _)| term <= self.term)
                && !self.uploaded_paths.contains(path)
                && Some(path) != index_path.as_ref()
        });
        bucket.store.delete_objects(paths)
    }
}

/// Returns the paths of the pages of the newest listing in `log`, or none if it has no index.
pub(crate) fn list_pages(bucket: &Bucket, log: LogId) -> Result<Vec<String>> {
    let paths = bucket.store.list_objects(&build_log_path(log, USERS_DIRECTORY))?;
    let indexes =
        paths.iter().filter_map(|path| Some((parse_path(path).filter(|(_, name)| *name == INDEX_OBJECT)?, path)));
    let Some((_, path)) = indexes.max() else { return Ok(Vec::new()) };
    bucket.read_value(path)?.ok_or_else(|| build_missing_error(path))
}

pub(crate) fn read_page(bucket: &Bucket, path: &str) -> Result<Vec<Arc<User>>> {
    bucket.read_value(path)?.ok_or_else(|| build_missing_error(path))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MemoryObjectStore, derive_master_key};
    use hearthdb_protocol::archive::RegionArchive;

    #[test]
    fn keep_the_listing_of_a_later_term() {
        let archive = RegionArchive { region: "east".into(), url: "s3://bucket".into(), retention_seconds: 1 };
        let bucket =
            Bucket::with_factory(&MemoryObjectStore::default(), &archive, derive_master_key("secret")).unwrap();
        let upload_listing = |term, page_count| {
            let (mut writer, nonces) = (PageWriter::new(LogId(1), term), &mut Nonces(0));
            (0..page_count).for_each(|_| writer.add_page(&bucket, nonces, &[]).unwrap());
            writer.upload_index(&bucket, nonces).unwrap();
            writer.delete_replaced_pages(&bucket).unwrap();
            writer.listed_paths
        };
        let count_objects = || bucket.store.list_objects("logs").unwrap().len();
        let paths = upload_listing(16, 1);
        upload_listing(9, 1);
        assert_eq!((list_pages(&bucket, LogId(1)).unwrap(), count_objects()), (paths.clone(), 4));
        assert_eq!(read_page(&bucket, &paths[0]).unwrap(), []);
        assert_eq!((upload_listing(17, 1), count_objects()), (list_pages(&bucket, LogId(1)).unwrap(), 2));
        upload_listing(18, 0);
        assert_eq!((list_pages(&bucket, LogId(1)).unwrap().len(), count_objects()), (0, 0));
    }
}
