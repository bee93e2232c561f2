//! Fuzz targets for connection strings and replies.

use bson::rawdoc;
use hearthdb_client::ConnectionString;
use hearthdb_client::reply::{check_reply, parse_cursor_batch};
use hearthdb_client::wire::{decode_reply, encode_request};
use hearthdb_fuzz::run_target;

#[test]
fn fuzz_connection_strings() {
    let seed = "mongodb://app:p%40ss@a:7000,b,[::1]/?authSource=admin&tls=true&tlsCAFile=%2Fca.pem&connectTimeoutMS=5";
    run_target([seed], |input| String::from_utf8_lossy(input).parse::<ConnectionString>().is_ok());
}

#[test]
fn fuzz_replies() {
    let replies = [
        rawdoc! {"cursor": {"id": 1_i64, "firstBatch": [{"_id": 1}]}, "recoveryToken": {}, "ok": 1.0},
        rawdoc! {"writeErrors": [{"code": 11000, "errmsg": "duplicate"}], "errorLabels": ["label"], "ok": 1},
    ];
    let seeds = replies.map(|reply| {
        let mut message = Vec::new();
        encode_request(&mut message, 1, &[&reply]);
        message
    });
    run_target(seeds, |input| {
        let Ok(Some(reply)) = decode_reply(input) else { return false };
        drop((check_reply(reply.body), parse_cursor_batch(reply.body)));
        true
    });
}
