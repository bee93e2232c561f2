//! A database remembers its parsed definitions, and each snapshot must still see its own.

use crate::harness::READ_KEYS;
use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::DataResponse;
use hearthdb_protocol::limits::Limits;
use std::time::Duration;

#[test]
fn read_the_definitions_once_after_each_change() {
    let mut shard = create_habits(Limits::default(), 1);
    for (seed, name) in [(1, "first"), (2, "second")] {
        Session::new(seed).run_write(&mut shard, &doc! {"create": name});
        assert_eq!(read_count(&mut shard, 0), 0);
        shard.advance_time(Duration::from_secs(5));
        READ_KEYS.take();
        assert_eq!(read_count(&mut shard, 0), 0);
        assert!(!READ_KEYS.take().contains(hearthdb_query::METADATA_KEY));
    }
}

#[test]
fn give_each_state_its_own_definitions() {
    let shard = &mut create_habits(Limits::default(), 1);
    let list = doc! {"listCollections": 1};
    let count_collections = |response: DataResponse| decode_documents(&response).len();
    let [mut old_reader, mut creator, mut writer] = [1, 2, 3].map(Session::new);
    assert_eq!(count_collections(old_reader.begin_transaction(shard, &list)), 1);
    writer.begin_transaction(shard, &build_increment(0));
    creator.begin_transaction(shard, &doc! {"create": "notes"});
    assert_eq!(count_collections(creator.run_statement(shard, &list)), 2);
    assert_eq!(count_collections(shard.run_operation(build_read(&list))), 1);

    // A write sees the commit while it is being replicated, and a read does not.
    shard.send_operation(creator.build_commit());
    shard.send_operation(Session::new(4).build_write(&build_increment(7), Default::default()));
    let read = shard.send_operation(build_read(&list));
    assert_eq!(count_collections(shard.get_response(read).unwrap()), 1);
    shard.run_until_idle();
    for _ in 0..2 {
        assert_eq!(count_collections(old_reader.run_statement(shard, &list)), 1);
        assert_eq!(count_collections(shard.run_operation(build_read(&list))), 2);
    }

    // The remembered definitions count as a read, so the transaction runs again with the new validator.
    Session::new(5).run_write(shard, &doc! {"collMod": "habits", "validator": {"count": 0}});
    assert_eq!(writer.commit_transaction(shard), Some(112));
}
