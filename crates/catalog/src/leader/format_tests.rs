//! The exact bytes of every kind of row, and a fuzz target for their decoders. Never change the bytes of a version.

use super::dropped_sessions::DropRecord;
use super::last_drops::DropPeriod;
use super::moves::{Move, MoveOutcome};
use super::state::Metadata;
use super::tasks::Task;
use super::waiters::Outcome;
use crate::replica::Replica;
use crate::rows::{Row, decode_value, encode_value};
use hearthdb_protocol::catalog::{Change, Entry, FeedBatch, History, LastDrop, SchemaFailure};
use hearthdb_protocol::lifecycle::MoveId;
use hearthdb_protocol::topology::Topology;
use std::fmt::Debug;
use std::sync::Arc;

/// Decodes a row. Returns its values, and its encoding in the current version.
type Decoder = fn(&[u8]) -> Option<(String, Vec<u8>)>;

/// Lists the values and variants of the `Debug` form, without the names of fields.
fn decode_row<T: Row + Debug>(encoded: &[u8]) -> Option<(String, Vec<u8>)> {
    let value = decode_value::<T>(encoded).ok()?;
    let text = format!("{value:?}");
    let words = text.split([' ', ',', '(', ')', '{', '}', '[', ']']);
    let values: Vec<_> = words.filter(|word| !word.is_empty() && !word.ends_with(':')).collect();
    Some((values.join(" "), encode_value(&value).into()))
}

/// `hex*count` repeats a byte.
fn parse_hex(text: &str) -> Vec<u8> {
    let parse_word = |word: &str| {
        let (digits, count) = word.split_once('*').unwrap_or((word, "1"));
        let bytes =
            (0..digits.len()).step_by(2).map(|index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap());
        bytes.collect::<Vec<_>>().repeat(count.parse().unwrap())
    };
    text.split_whitespace().flat_map(parse_word).collect()
}

const ROUTE: &str = r#"Route DatabaseId 300 Home ShardId RegionId 1 2 3 4 Some "s""#;
const HOME: &str = "Home ShardId RegionId 1 2 3 4";

fn list_rows() -> Vec<(Decoder, Vec<u8>, String)> {
    let (route, home) = ("ac02 01020304 010173", "01020304");
    let (description, described) =
        (format!("0161 {route} 0172 010174 00"), format!(r#"DatabaseDescription "a" {ROUTE} "r" Some "t" None"#));
    let topology = "05 01 0161 02 0162 0163 0164 01 07 0165 02 00 00 00 00 00 00 01 00 00 00";
    let topology_values = r#"Topology 5 NodeDescriptor "a" Catalog "b" "c" "d" RegionDescriptor RegionId 7 "e" NodeDescriptor "" Front "" "" "" NodeDescriptor "" Store "" "" "" None"#;
    let mut rows = Vec::new();
    let mut add_row = |decode: Decoder, hex: &str, values: &str| rows.push((decode, parse_hex(hex), values.to_owned()));

    add_row(decode_row::<Entry>, &format!("01 00 {route}"), &format!("Route {ROUTE}"));
    let roles = ["Read", "ReadWrite", "DbOwner", "Root", "UserAdmin", "ClusterMonitor", "Backup", "Restore"];
    for (tag, role) in roles.iter().enumerate() {
        add_row(
            decode_row::<Entry>,
            &format!("01 01 05 0161 06 02aabb 8020 11*32 22*32 01 {tag:02x} 012a 010172"),
            &format!(
                r#"User User UserId 5 "a" 6 ScramVerifier .. RoleGrant {role} "*" Some "r" UserFieldVersions 6 6 6"#
            ),
        );
    }
    let user = "04 05 0161 06 02aabb 8020 11*32 22*32 00 00 070809";
    let user_values = r#"User User UserId 5 "a" 6 ScramVerifier .. None UserFieldVersions 7 8 9"#;
    add_row(decode_row::<Entry>, &format!("02 {user}"), user_values);
    add_row(decode_row::<Entry>, &format!("02 00 {route}"), &format!("Route {ROUTE}"));
    add_row(decode_row::<Entry>, "02 02 05 026162", r#"Schema Schema 5 b"ab""#);
    add_row(decode_row::<Entry>, &format!("02 03 {topology}"), &format!("Topology {topology_values}"));
    let long_values = r#"Topology Topology 5 RegionDescriptor RegionId 2 "b" RegionId 3 Some RegionId 4"#;
    add_row(decode_row::<Entry>, "02 03 00 01 02 0162 00 01 03 01 04 05 00 00", long_values);
    let change_values = format!(r#"Change User "a" Some {user_values} 7"#);
    add_row(decode_row::<Vec<Change>>, &format!("02 01 010161 01 {user} 07"), &change_values);
    add_row(decode_row::<Entry>, "01 02 05 026162", r#"Schema Schema 5 b"ab""#);
    add_row(decode_row::<Entry>, &format!("01 03 {topology}"), &format!("Topology {topology_values}"));
    add_row(decode_row::<Option<Arc<Topology>>>, &format!("01 01 {topology}"), &format!("Some {topology_values}"));
    add_row(
        decode_row::<Vec<Change>>,
        &format!("01 04 000161 0100{route} 00 010162 00 07 020163 00 00 03 00 00"),
        &format!(
            r#"Change Route "a" Some Route {ROUTE} 0 Change User "b" None 7 Change Schema "c" None 0 Change Topology None 0"#
        ),
    );
    add_row(decode_row::<FeedBatch>, "01 05 06 026162", r#"FeedBatch 5 6 b"ab""#);
    add_row(
        decode_row::<History>,
        "01 050607 01 020304",
        "History HistoryStart 5 PerFeed 6 7 0 HistoryStart 2 PerFeed 3 4 0",
    );
    add_row(
        decode_row::<History>,
        "02 05060708 01 02030409",
        "History HistoryStart 5 PerFeed 6 7 8 HistoryStart 2 PerFeed 3 4 9",
    );
    add_row(decode_row::<SchemaFailure>, "01 0173 02 03 0161", r#"SchemaFailure "s" 2 3 "a""#);
    add_row(decode_row::<u64>, "01 ac02", "300");

    add_row(decode_row::<Vec<Move>>, "01 01 05 02 01", "Move MoveId 5 RegionId 2 true");
    add_row(decode_row::<(String, MoveId)>, "01 0161 05", r#""a" MoveId 5"#);
    add_row(
        decode_row::<MoveOutcome>,
        &format!("01 {description} 01 34 0162 01 09"),
        &format!(r#"MoveOutcome {described} Some Rejection 26 "b" Some TaskId 9"#),
    );
    for (result, values) in [
        ("0000".to_owned(), "Ok Done".to_owned()),
        (format!("0001 {description}"), format!("Ok Database {described}")),
        (format!("0002 05 {description}"), format!("Ok MovePending MoveId 5 {described}")),
        ("0003 05".to_owned(), "Ok SchemaVersion 5".to_owned()),
        ("0004 05 01".to_owned(), "Ok Resubmit CommandOrder 5 true false".to_owned()),
        ("01 34 0162".to_owned(), r#"Err Rejection 26 "b""#.to_owned()),
    ] {
        let conditions = "TaskFinished TaskId 5 InDirectory RegionId 6 7 InMajority 8 ControlAcknowledged 9";
        let hex = format!("01 {result} 04 0005 010607 0208 0309");
        add_row(decode_row::<Outcome>, &hex, &format!("Outcome {values} {conditions}"));
    }
    let target = "MoveId 9 ShardId RegionId 6 7 8";
    for (step, values) in [
        ("00 00".to_owned(), "Create Keep".to_owned()),
        ("01 01".to_owned(), "Drop Drop".to_owned()),
        (format!("01 02 0162 {route}"), format!(r#"Drop Replace "b" {ROUTE}"#)),
        ("02 09060708 00".to_owned(), format!("Move {target} Keep")),
        ("03 09060708 340162 01".to_owned(), format!(r#"CancelMove {target} Rejection 26 "b" Drop"#)),
        (format!("04 {home} 00"), format!("Activate {HOME} Keep")),
        (format!("05 {home} 00"), format!("Release {HOME} Keep")),
        ("06 09060708 00".to_owned(), format!("Discard {target} Keep")),
        ("08 00".to_owned(), "TakeName Keep".to_owned()),
    ] {
        let task = format!(r#"Task TaskId 5 "a" DatabaseId 300 {HOME} {values} DroppedSessions None"#);
        add_row(decode_row::<Task>, &format!("01 05 0161 ac02 {home} {step}"), &task);
        add_row(decode_row::<Task>, &format!("02 05 0161 ac02 {home} {step} 00"), &task);
    }
    let (sessions, session_values) =
        ("01 07*16 09", format!("DroppedSessions TransactionId SessionKey {}9", "7 ".repeat(16)));
    add_row(
        decode_row::<Task>,
        &format!("02 05 0161 ac02 {home} 07 00 {sessions}"),
        &format!(r#"Task TaskId 5 "a" DatabaseId 300 {HOME} DeleteSessions Keep {session_values} None"#),
    );
    add_row(
        decode_row::<DropRecord>,
        &format!("01 ac02 {sessions}"),
        &format!("DropRecord DatabaseId 300 {session_values}"),
    );
    add_row(
        decode_row::<DropRecord>,
        &format!("01 ac02 {sessions} 01 07 09 02f00f"),
        &format!("DropRecord DatabaseId 300 {session_values} FilterBlock 9 240 15"),
    );
    add_row(decode_row::<LastDrop>, "01 ac02 010173 07", r#"LastDrop DatabaseId 300 Some "s" DatabaseId 7"#);
    add_row(decode_row::<DropPeriod>, "01 05 06 01ac02", "DropPeriod 5 6 Some DatabaseId 300");

    let (counters, counter_values) =
        ("05060708090a0b0c0d0e0f 01 0102 0304", "5 6 7 8 9 10 11 12 13 14 15 RegionId 1 RegionId 2 3..4");
    add_row(decode_row::<Entry>, "02 05 01 070809", "FencedShards ShardId RegionId 7 8 9");
    add_row(decode_row::<Entry>, "02 06 07", "DeferredDropCount 7");
    add_row(decode_row::<Entry>, &format!("02 07 ac02 {home}"), &format!("DeferredDrop DatabaseId 300 {HOME}"));
    let unstored = "History HistoryStart 0 PerFeed 0 0 0";
    add_row(
        decode_row::<Metadata>,
        &format!("01 0102 0304 {counters}"),
        &format!(
            "Metadata PerFeed FeedState FeedLog 1 2 0 None 0 0 FeedState FeedLog 3 4 0 None 0 0 {counter_values} 0 0 false 0 false 0 \
             {unstored} Topology 0 None"
        ),
    );
    let load = r#"Some SnapshotLoad SnapshotPosition 7 8 9 b"k""#;
    let feeds = "010203 00 0405 060708 01070809016b 0a0b";
    let feed_values = format!("PerFeed FeedState FeedLog 1 2 3 None 4 5 FeedState FeedLog 6 7 8 {load} 10 11");
    add_row(
        decode_row::<Metadata>,
        &format!("02 {feeds} {counters} 10 11 01 12 0113 01 14"),
        &format!(
            "Metadata {feed_values} {counter_values} 16 17 true 18 RegionId 19 true 20 {unstored} Topology 0 None"
        ),
    );
    let (users, user_values) = ("01 010162 00 07 0c 0d", r#"Change User "b" None 7 12 13"#);
    add_row(
        decode_row::<Replica>,
        &format!("01 0102 00 0304 0506 01070809016b 0a0b {users}"),
        &format!(
            "Replica PerFeed FeedState FeedLog 1 2 0 None 3 4 FeedState FeedLog 5 6 0 {load} 10 11 {user_values} \
             HistoryClaim 0 0 0 false {unstored} None"
        ),
    );
    for version in ["02", "03"] {
        add_row(
            decode_row::<Replica>,
            &format!("{version} {feeds} {users} 0e0f 10"),
            &format!("Replica {feed_values} {user_values} HistoryClaim 14 15 16 false {unstored} None"),
        );
    }
    rows
}

#[test]
fn rows_of_every_version_keep_their_meaning() {
    for (decode, encoded, expected_values) in list_rows() {
        let (values, current_encoding) = decode(&encoded).unwrap_or_else(|| panic!("cannot decode {expected_values}"));
        assert_eq!(values, expected_values);
        if current_encoding[0] == encoded[0] {
            assert_eq!(current_encoding, encoded, "{values}");
        }
        assert_eq!(decode(&[&encoded[..], &[0]].concat()), None, "{values} with a trailing byte");
        assert_eq!(
            decode(&[&[current_encoding[0] + 1], &encoded[1..]].concat()),
            None,
            "{values} with an unknown version"
        );
    }
}

#[test]
fn a_verifier_keeps_the_order_of_its_fields() {
    let encoded = parse_hex("01 01 05 0161 06 02aabb 8020 11*32 22*32 00 00");
    let verifier = decode_value::<Entry>(&encoded).unwrap().into_user().unwrap().verifier.clone();
    let fields = (verifier.salt, verifier.iteration_count, verifier.stored_key, verifier.server_key);
    assert_eq!(fields, (vec![0xaa, 0xbb], 4096, [0x11; 32], [0x22; 32]));
}

/// The first byte selects the decoder.
#[test]
fn fuzz_catalog_rows() {
    let rows = list_rows();
    let seeds = (0..).zip(&rows).map(|(index, (_, encoded, _))| [&[index], &encoded[..]].concat());
    hearthdb_fuzz::run_target(seeds, |input| {
        let Some((&index, encoded)) = input.split_first() else { return false };
        let decode = rows[usize::from(index) % rows.len()].0;
        decode(encoded).inspect(|decoded| assert_eq!(decode(&decoded.1).as_ref(), Some(decoded))).is_some()
    });
}
