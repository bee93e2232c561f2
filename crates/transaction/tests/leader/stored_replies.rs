//! The stored replies of a database are bounded by rejecting new ones, never by erasing those that a retry may need.

use crate::harness::TestShard;
use crate::session::*;
use bson::doc;
use hearthdb_protocol::limits::Limits;
use std::time::Duration;

/// That many replies of 10 MB reach the limit of 128 MiB.
const MAX_REPLY_COUNT: u64 = 14;

fn create_shard() -> TestShard {
    let limits = Limits { max_database_bytes: 20_000_000, outcome_retention_ms: 60_000, ..Limits::default() };
    let mut shard = create_habits(limits, 3);
    Session::new(100).run_write(&mut shard, &build_update(0, doc! {"$set": {"text": "x".repeat(10_000_000)}}));
    shard
}

fn store_reply(shard: &mut TestShard, session: &mut Session, id: i32) -> Option<i32> {
    let command = doc! {"findAndModify": "habits", "query": {"_id": id}, "update": {"$unset": {"absent": 1}}};
    let caller = shard.send_operation(session.build_write(&command, Default::default()));
    shard.run_until_idle();
    shard.advance_time(Duration::from_millis(50));
    let code = get_error_code(&shard.get_response(caller).unwrap());
    shard.context.responses.clear();
    code
}

#[test]
fn reject_large_replies_at_the_limit_until_earlier_ones_are_erased() {
    for is_compacted in [false, true] {
        let shard = &mut create_shard();
        let removal = doc! {"findAndModify": "habits", "query": {"_id": 1}, "remove": true};
        let removal = Session::new(101).build_write(&removal, Default::default());
        let first_reply = decode_reply(&shard.run_operation(removal.clone()));
        for seed in 0..MAX_REPLY_COUNT + 1 {
            assert_eq!(store_reply(shard, &mut Session::new(seed), 0), (seed == MAX_REPLY_COUNT).then_some(14031));
        }
        shard.replace_leader();
        assert_eq!(store_reply(shard, &mut Session::new(102), 0), Some(14031));
        assert_eq!(store_reply(shard, &mut Session::new(103), 2), None);
        assert_eq!(decode_reply(&shard.run_operation(removal)), first_reply);

        if is_compacted {
            Session::new(104).run_write(shard, &doc! {"compact": "habits"});
        } else {
            shard.advance_time(Duration::from_secs(70));
            store_reply(shard, &mut Session::new(104), 2);
            shard.advance_time(Duration::from_secs(11));
            store_reply(shard, &mut Session::new(105), 2);
        }
        assert_eq!(store_reply(shard, &mut Session::new(106), 0), None, "is_compacted={is_compacted}");
    }
}

#[test]
fn count_only_the_latest_reply_of_a_session() {
    let (shard, mut sessions) = (&mut create_shard(), Vec::from_iter((1..MAX_REPLY_COUNT).map(Session::new)));
    for index in (0..sessions.len()).chain(0..5) {
        assert_eq!(store_reply(shard, &mut sessions[index], 0), None);
    }
}
