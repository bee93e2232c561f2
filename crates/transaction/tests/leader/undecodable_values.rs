//! A stored value that passes the checksum but does not decode affects only the requests that need it.

use crate::session::*;
use hearthdb_protocol::limits::Limits;
use hearthdb_protocol::service::LeaderContext;
use hearthdb_storage::KeyspaceId;
use std::time::Duration;

#[test]
fn serve_other_databases_beside_an_undecodable_value() {
    let database_keyspace = KeyspaceId(1 << 36 | 1);
    let record_keys = vec![create_habits(Limits::default(), 1).database.0.to_be_bytes().to_vec()];
    let outcome_keys = (0..=255).map(|prefix| vec![0, 1, prefix]).collect();
    for (keyspace, keys) in [(KeyspaceId(0), record_keys), (database_keyspace, outcome_keys)] {
        let shard = &mut create_habits(Limits::default(), 1);
        keys.iter().for_each(|key| shard.context.extend_proposal().1.put(keyspace, key, &[200]));
        shard.apply_proposals();
        shard.replace_leader();
        let caller = shard.send_operation(Session::new(1).build_write(&build_increment(0), Default::default()));
        shard.advance_time(Duration::from_secs(1));
        assert!(shard.get_response(caller).is_none(), "keyspace={keyspace:?} key={:?}", keys[0]);
        shard.cancel_request(caller);

        shard.select_database(999);
        Session::new(2).run_write(shard, &build_insert([bson::doc! {"_id": 0, "count": 7}]));
        assert_eq!(read_count(shard, 0), 7);
    }
}
