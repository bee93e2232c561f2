//! Fuzz targets for connection strings and replies.

use bson::spec::BinarySubtype;
use bson::{Binary, rawdoc};
use hearthdb_client::reply::{check_reply, parse_cursor_batch};
use hearthdb_client::scram::{KeyCache, ScramClient};
use hearthdb_client::wire::{decode_reply, encode_request};
use hearthdb_client::{ConnectionString, Credentials};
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

#[test]
fn fuzz_scram_challenges() {
    let (credentials, mut key_cache) = (Credentials { user: "a".into(), password: "b".into() }, KeyCache::default());
    run_target(["r=client+server,s=c2FsdA==,m=extension"], |input| {
        // The first `i` counts. A mutated one would only measure PBKDF2.
        let payload = Binary { subtype: BinarySubtype::Generic, bytes: [b"i=4096,", input].concat() };
        let reply = rawdoc! {"payload": payload, "done": true};
        let mut client = ScramClient::new(&credentials, "client".into());
        let is_accepted = client.handle_start_reply(&reply, &mut key_cache).is_ok();
        assert!(client.verify_final_reply(&reply).is_err());
        is_accepted
    });
}
