//! Responses to lookups that arrive out of order.

use crate::cluster::Cluster;
use crate::requests::build_create_user;
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_catalog::{DirectoryClient, DirectoryEvent};
use hearthdb_protocol::catalog::{DirectoryRequest, DirectoryResponse, Entry, HistoryTag};
use hearthdb_protocol::message::{CallId, Request, Response};
use hearthdb_protocol::topology::Topology;

/// Sends the client's next lookup as `call`, and returns its destination.
fn send_lookup(client: &mut DirectoryClient, call: u64) -> ShardId {
    let mut destination = None;
    client.flush(Instant::default(), &mut |shard, request, _| match request {
        Request::Directory(DirectoryRequest::Lookup { .. }) => {
            destination = Some(shard);
            CallId(call)
        }
        _ => CallId(0),
    });
    destination.expect("a lookup is queued")
}

fn respond_to_lookup(
    client: &mut DirectoryClient,
    call: u64,
    entry: Option<Entry>,
    control_sequence: u64,
    names_sequence: u64,
) {
    let response = DirectoryResponse::Entries {
        history: HistoryTag::default(),
        entries: vec![entry],
        control_sequence,
        min_names_sequence: names_sequence,
        max_names_sequence: names_sequence,
    };
    client.handle_response(Instant::default(), CallId(call), Ok(Response::Directory(response)));
}

#[test]
fn a_response_from_before_a_user_was_created_does_not_revoke_it() {
    let mut cluster = Cluster::new(1, 1);
    cluster.run_command(1, build_create_user("app", 1)).unwrap();
    let user = cluster.resolve_user(1, "app").unwrap().unwrap();
    for catalog_control_sequence in [5, 6] {
        let mut client = DirectoryClient::new(RegionId(1), Topology::default(), 1);
        client.resolve_user("app");
        send_lookup(&mut client, 1);
        respond_to_lookup(&mut client, 1, None, 5, 10);
        assert_eq!(send_lookup(&mut client, 2), ShardId::CATALOG);
        client.resolve_user("app");
        send_lookup(&mut client, 3);
        respond_to_lookup(&mut client, 3, Some(Entry::User(user.clone())), 5, 11);

        respond_to_lookup(&mut client, 2, None, catalog_control_sequence, 10);
        assert_eq!(client.get_cached_user("app"), Some(user.clone()));
        assert!(
            !std::iter::from_fn(|| client.poll_event()).any(|event| matches!(event, DirectoryEvent::UserRevoked(_)))
        );
    }
}
