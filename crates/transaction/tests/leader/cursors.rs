//! Cursors outside transactions.

use crate::session::*;
use bson::doc;
use hearthdb_protocol::data::{DataOperation, DataResponse};
use hearthdb_protocol::limits::Limits;

fn build_get_more(previous: &DataResponse) -> Option<DataOperation> {
    let DataResponse::Executed { cursor: Some(position), .. } = *previous else { return None };
    let statement = build_statement(&doc! {"getMore": CURSOR_ID, "collection": "habits", "batchSize": 7});
    Some(DataOperation::GetMore { statement, position })
}

#[test]
fn read_one_snapshot_despite_writes_and_resends() {
    let shard = &mut create_habits(Limits::default(), 30);
    let expected = decode_documents(&shard.run_operation(build_read(&build_find(doc! {}))));
    let (mut writer, mut actual) = (Session::new(1), Vec::new());
    let mut next_operation = Some(build_read(&doc! {"find": "habits", "batchSize": 7}));
    while let Some(operation) = next_operation {
        let response = shard.run_operation(operation.clone());
        writer.run_write(shard, &build_increment(29));
        let repeated = shard.run_operation(operation.clone());
        actual.extend(decode_documents(&response));
        next_operation = build_get_more(&response);
        assert_eq!(decode_documents(&repeated), decode_documents(&response));
        if next_operation.is_none() {
            shard.send_operation(DataOperation::KillCursor { cursor_id: CURSOR_ID });
            assert_eq!(get_error_code(&shard.run_operation(operation)), Some(43));
        }
    }
    assert_eq!(actual, expected);
}

#[test]
fn never_continue_on_another_snapshot() {
    let shard = &mut create_habits(Limits::default(), 30);
    let find = build_read(&doc! {"find": "habits", "batchSize": 7});
    let response = shard.run_operation(find.clone());
    shard.replace_leader();
    shard.run_operation(find);
    assert_eq!(get_error_code(&shard.run_operation(build_get_more(&response).unwrap())), Some(43));
}

#[test]
fn claim_the_term_for_every_read_of_an_open_snapshot() {
    let (shard, mut session) = (&mut create_habits(Limits::default(), 20), Session::new(1));
    let run_with_claim = |shard: &mut crate::harness::TestShard, operation| {
        let caller = shard.send_operation(operation);
        shard.run_until_idle();
        assert!(shard.context.responses[&caller].1);
        shard.get_response(caller).unwrap()
    };
    session.begin_transaction(shard, &build_find(doc! {}));
    run_with_claim(shard, session.build_continue(&build_find(doc! {})));
    let mut response = shard.run_operation(build_read(&doc! {"find": "habits", "batchSize": 7}));
    while let Some(operation) = build_get_more(&response) {
        run_with_claim(shard, operation.clone());
        response = run_with_claim(shard, operation);
    }
}
