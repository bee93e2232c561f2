//! Expected versions of schemas, and the list of databases that cannot adopt one.

use crate::cluster::Cluster;
use crate::requests::{build_drop, build_schema};
use hearthdb_base::{DatabaseId, RegionId, ShardId};
use hearthdb_document::ErrorCode;
use hearthdb_protocol::catalog::{CatalogRequest, Command, DirectoryRequest, PageRequest, Query, Reply, SchemaReport};
use hearthdb_protocol::message::{CallId, Request};

#[test]
fn only_the_expected_version_is_replaced() {
    let mut cluster = Cluster::new(1, 1);
    for (definition, expected_version, expected_result) in [
        ("first", 1, Err(ErrorCode::WriteConflict)),
        ("first", 0, Ok(1)),
        ("first", 0, Ok(1)),
        ("second", 0, Err(ErrorCode::WriteConflict)),
        ("second", 1, Ok(2)),
        ("second", 0, Err(ErrorCode::WriteConflict)),
        ("second", 2, Ok(2)),
        ("third", 3, Err(ErrorCode::WriteConflict)),
    ] {
        let (name, expected_version) = ("journal".to_owned(), Some(expected_version));
        let result =
            cluster.run_command(1, Command::ApplySchema { name, collections: definition.into(), expected_version });
        let result = result.map(|reply| if let Reply::SchemaVersion(version) = reply { version } else { panic!() });
        assert_eq!(result.map_err(|error| error.code), expected_result, "{definition} {expected_version:?}");
    }
}

#[test]
fn a_late_reply_does_not_cache_a_version_that_skipped_changes_have_replaced() {
    let mut cluster = Cluster::new(3, 3);
    cluster.start_command(2, build_schema("first"));
    // The command is sent, but its reply is lost, and the front repeats it after a second.
    cluster.run_for_ms(1);
    cluster.isolated_regions.insert(2);
    cluster.run_for_ms(1800);
    let is_repetition = |request: &Request| {
        matches!(request, Request::Catalog(CatalogRequest::Command { command: Command::ApplySchema { collections, .. }, .. })
            if collections == "first")
    };
    let is_poll = |request: &Request| matches!(request, Request::Directory(DirectoryRequest::GetProof { .. }));
    cluster.filter_request = Box::new(move |_, request| !(is_repetition(request) || is_poll(request)));
    cluster.isolated_regions.clear();
    cluster.run_command(1, build_schema("second")).unwrap();
    cluster.run_for_ms(500);
    // A new leader has no recent changes in memory, so the front skips them.
    cluster.elect_leader(ShardId::for_directory(RegionId(2)));
    cluster.filter_request =
        Box::new(move |shard, request| !is_repetition(request) && (!is_poll(request) || shard.region == RegionId(2)));
    cluster.run_for_ms(2500);
    assert_eq!(cluster.get_front(2).client.get_cached_schema("journal"), None);

    cluster.filter_request = Box::new(|_, _| true);
    cluster.run_for_ms(1500);
    assert!(cluster.get_front(2).commands.is_empty());
    let schema = cluster.get_front(2).client.get_cached_schema("journal");
    assert!(schema.is_none_or(|schema| schema.version == 2), "{schema:?}");
}

fn create_database(cluster: &mut Cluster) -> DatabaseId {
    let (name, region, schema) = ("user_1".to_owned(), "1".to_owned(), Some("journal".to_owned()));
    let Ok(Reply::Database(description)) = cluster.run_command(1, Command::CreateDatabase { name, region, schema })
    else {
        panic!()
    };
    description.route.database
}

/// Returns the failed versions that a new leader lists after the report.
fn report_schema(
    cluster: &mut Cluster,
    database: DatabaseId,
    adopted_version: u64,
    failed_version: Option<u64>,
) -> Vec<u64> {
    let failure = failed_version.map(|version| (version, String::new()));
    let report = Box::new(SchemaReport { name: "user_1".to_owned(), database, adopted_version, failure });
    cluster.inject_request(CallId(0), ShardId::CATALOG, Request::Catalog(CatalogRequest::ReportSchema(report)));
    cluster.run_for_ms(500);
    cluster.elect_leader(ShardId::CATALOG);
    let request = PageRequest { prefix: String::new(), after: None, limit: 10 };
    let Reply::SchemaFailures(page) = cluster.run_query(Query::ListSchemaFailures(request)) else { panic!() };
    assert_eq!(cluster.get_status().schema_failure_count, page.items.len() as u64);
    page.items.into_iter().map(|(_, failure)| failure.failed_version).collect()
}

#[test]
fn a_delayed_report_does_not_replace_a_later_one() {
    let mut cluster = Cluster::new(1, 2);
    cluster.run_command(1, build_schema("first")).unwrap();
    let database = create_database(&mut cluster);
    let reports: [(_, _, &[u64]); 7] = [
        (1, Some(2), &[2]),
        (1, Some(3), &[3]),
        (1, Some(2), &[3]),
        (3, None, &[]),
        (1, Some(3), &[]),
        (3, Some(4), &[4]),
        (3, None, &[4]),
    ];
    for (adopted_version, failed_version, expected_versions) in reports {
        assert_eq!(report_schema(&mut cluster, database, adopted_version, failed_version), expected_versions);
    }
    cluster.run_command(1, build_drop("user_1")).unwrap();
    let new_database = create_database(&mut cluster);
    assert!(report_schema(&mut cluster, database, 3, Some(4)).is_empty());
    assert_eq!(report_schema(&mut cluster, new_database, 0, Some(1)), [1]);
}
