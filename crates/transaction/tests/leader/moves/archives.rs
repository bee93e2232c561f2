//! The first base image of a database that arrives at a shard with an archive.

use super::*;
use hearthdb_archive::{ArchiveSettings, MemoryObjectStore, ObjectStoreFactory, derive_master_key};
use hearthdb_protocol::archive::RegionArchive;
use hearthdb_protocol::catalog::{DirectoryRequest, DirectoryResponse, Entry, EntryKey};
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::topology::{RegionDescriptor, Topology};
use std::sync::Arc;

const REGION_NAME: &str = "west";
const ARCHIVE_URL: &str = "s3://bucket";

fn configure_archive(shard: &mut TestShard) -> MemoryObjectStore {
    let object_store = MemoryObjectStore::default();
    let region = RegionDescriptor { id: shard.context.shard.region, name: REGION_NAME.into(), stores: Vec::new() };
    shard.context.update_topology(&Topology { regions: vec![region], ..Topology::default() });
    shard.set_archive_settings(ArchiveSettings {
        factory: Arc::new(object_store.clone()),
        master_key: Some(derive_master_key("test")),
        upload_interval: Duration::from_secs(3),
        max_spool_bytes: 1 << 30,
    });
    shard.advance_time(Duration::from_millis(1));
    let is_lookup = |(_, request): &&(CallId, Request)| matches!(request, Request::Directory(DirectoryRequest::Lookup { keys, .. }) if keys.contains(&EntryKey::Archives));
    let call = shard.context.calls.iter().find(is_lookup).expect("the shard looks up its archive").0;
    let archive = RegionArchive { region: REGION_NAME.into(), url: ARCHIVE_URL.into(), retention_seconds: 3600 };
    let response = DirectoryResponse::Entries {
        history: Default::default(),
        entries: vec![Some(Entry::Archives(vec![archive]))],
        control_sequence: 1,
        min_names_sequence: 0,
        max_names_sequence: 0,
    };
    deliver_response(shard, (call, Response::Directory(response)));
    object_store
}

fn count_base_images(object_store: &MemoryObjectStore) -> usize {
    let paths = object_store.open_store(ARCHIVE_URL, REGION_NAME).unwrap().list_objects("databases").unwrap();
    paths.iter().filter(|path| path.contains(".base-")).count()
}

/// The next leader draws another key for the stream, so no restore could open an image of the lost activation.
#[test]
fn upload_no_base_image_of_an_activation_that_is_lost() {
    let (source, target) = (&mut create_habits(Limits::default(), 1), &mut TestShard::new(2, Limits::default()));
    let object_store = configure_archive(target);
    start_move(source, target, 1);
    let prepared = transfer_until_prepared(source, target, &mut Vec::new(), |_| {});
    deliver_response(source, prepared);

    target.route_epoch = 2;
    target.send_operation(build_read(&build_find(doc! {"_id": 0})));
    target.run_jobs();
    assert!(!target.context.unapplied.is_empty(), "the read proposes the activation");
    target.context.now = target.context.now + Duration::from_millis(300);
    target.run_jobs();
    assert_eq!(count_base_images(&object_store), 0);

    target.replace_leader();
    assert_eq!(read_count(target, 0), 0);
    assert_eq!(count_base_images(&object_store), 1, "the upload directly follows the applied activation");
}
