//! Drives a router with scripted messages in virtual time.

use hearthdb_base::{Address, DatabaseId, Instant, Job, JobId, NodeId, RegionId, ShardId};
use hearthdb_protocol::data::{DataOperation, DataRequest};
use hearthdb_protocol::message::{CallId, Message, Request, Response};
use hearthdb_protocol::probe::{ProbeReply, ProbeResult, TermClaim};
use hearthdb_protocol::region_map::{RegionMap, RegionMapDelta, ShardRecord, Versioned};
use hearthdb_protocol::replication::Incarnation;
use hearthdb_protocol::service::CallError;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use hearthdb_protocol::worker::{ConnectionId, Context, Environment};
use hearthdb_routing::{CallOptions, Router};
use std::collections::BTreeSet;
use std::time::Duration;

const SHARD: ShardId = ShardId { region: RegionId(1), index: 2, worker: 0 };
const INCARNATION: Incarnation = Incarnation(1);
const NAMES: [&str; 3] = ["a", "b", "c"];

#[derive(Default)]
struct RecordingContext {
    now: Instant,
    requests: Vec<(NodeId, CallId)>,
    probes: Vec<(NodeId, u64)>,
    cancellations: Vec<(NodeId, CallId)>,
    map_query_recipients: Vec<NodeId>,
}

impl Environment for RecordingContext {
    fn get_time(&self) -> Instant {
        self.now
    }

    fn get_unix_time_ms(&self) -> i64 {
        0
    }

    fn generate_random(&mut self) -> u64 {
        1 << 20
    }
}

impl Context for RecordingContext {
    fn get_address(&self) -> Address {
        get_address("front")
    }

    fn register_peer(&mut self, _: &NodeDescriptor) {}

    fn send_message(&mut self, to: Address, message: &Message) {
        match message {
            Message::Request {
                request: Request::Data(DataRequest { operation: DataOperation::Cancel { call }, .. }),
                ..
            } => self.cancellations.push((to.node, *call)),
            Message::Request { call, .. } => self.requests.push((to.node, *call)),
            Message::MapQuery { .. } => self.map_query_recipients.push(to.node),
            Message::Probe(probe) => self.probes.push((to.node, probe.id)),
            _ => {}
        }
    }

    fn spawn_job(&mut self, _: Job) -> JobId {
        unreachable!("a router spawns no jobs")
    }

    fn send_to_client(&mut self, _: ConnectionId, _: &[u8]) {}

    fn set_client_paused(&mut self, _: ConnectionId, _: bool) {}

    fn close_client(&mut self, _: ConnectionId) {}
}

fn get_address(name: &str) -> Address {
    Address { node: NodeId::from_name(name), worker: 0 }
}

struct Fixture {
    router: Router<()>,
    context: RecordingContext,
}

impl Fixture {
    fn new() -> Self {
        let stores = NAMES.map(|name| NodeDescriptor {
            name: name.to_owned(),
            role: NodeRole::Store,
            region: "region".to_owned(),
            zone: name.to_owned(),
            peer_address: String::new(),
        });
        let regions = vec![RegionDescriptor { id: SHARD.region, name: "region".to_owned(), stores: stores.into() }];
        Self { router: Router::new(Topology { regions, ..Topology::default() }), context: RecordingContext::default() }
    }

    fn start_call(&mut self, expects_claim: bool) -> CallId {
        let options = CallOptions { timeout: Duration::from_secs(10), expects_claim };
        self.router.start_call(&mut self.context, SHARD, Request::ListContention, options, ())
    }

    /// Flushes, and returns the id of the newest probe.
    fn flush_probes(&mut self) -> u64 {
        self.router.flush(&mut self.context);
        self.context.probes.last().expect("a probe was sent").1
    }

    fn advance_time(&mut self, duration_ms: u64) {
        let end_time = self.context.now + Duration::from_millis(duration_ms);
        while self.context.now < end_time {
            let deadline = self.router.flush(&mut self.context);
            self.context.now = deadline.clamp(self.context.now + Duration::from_millis(1), end_time);
        }
    }

    fn deliver_message(&mut self, from: &str, message: Message) {
        assert!(self.router.handle_message(&mut self.context, get_address(from), message).is_none());
        self.router.flush(&mut self.context);
    }

    fn deliver_claim(&mut self, from: &str, call: CallId, term: u64) {
        let claim =
            TermClaim { term, voters: NAMES.map(|name| (NodeId::from_name(name), INCARNATION)).into_iter().collect() };
        self.deliver_message(
            from,
            Message::Response { call, response: Response::Contention(Vec::new()), claim: Some(claim) },
        );
    }

    fn deliver_probe_result(&mut self, from: &str, id: u64, term: u64, leader: &str, is_recovered: bool) {
        let results = vec![Some(ProbeResult {
            term,
            is_recovered,
            has_commits: true,
            incarnation: INCARNATION,
            leader: Some(NodeId::from_name(leader)),
        })];
        self.deliver_message(from, Message::ProbeReply { shards: vec![SHARD], reply: ProbeReply { id, results } });
    }

    /// Returns a router of the shard's own region. Both followers have responded to a probe, and the leader is `a`.
    fn start_in_own_region() -> Self {
        let mut fixture = Self::new();
        fixture.router.set_own_region(SHARD.region);
        let call = fixture.start_call(true);
        let probe_id = fixture.assert_probed_nodes(&["b", "c"]);
        ["b", "c"].into_iter().for_each(|name| fixture.deliver_probe_result(name, probe_id, 1, "a", true));
        fixture.deliver_claim("a", call, 1);
        assert!(fixture.router.poll_completion().is_some());
        fixture
    }

    /// Flushes, checks and discards the recipients of the recorded probes, and returns the id of the newest one.
    fn assert_probed_nodes(&mut self, expected_names: &[&str]) -> u64 {
        let probe_id = self.flush_probes();
        let nodes = BTreeSet::from_iter(self.context.probes.drain(..).map(|(node, _)| node));
        assert_eq!(nodes, expected_names.iter().copied().map(NodeId::from_name).collect());
        probe_id
    }

    fn assert_recipients(&self, call: CallId, expected_names: &[&str]) {
        let expected: Vec<_> = expected_names.iter().map(|name| (NodeId::from_name(name), call)).collect();
        assert_eq!(self.context.requests, expected);
    }
}

#[test]
fn cancel_a_data_request_that_times_out_or_expires() {
    for is_expired in [false, true] {
        let mut fixture = Fixture::new();
        let operation = DataOperation::KillCursor { cursor_id: 1 };
        let request = Request::Data(DataRequest { database: DatabaseId(1), epoch: 1, operation });
        let options = CallOptions { timeout: Duration::from_millis(500), expects_claim: false };
        let call = fixture.router.start_call(&mut fixture.context, SHARD, request, options, ());
        fixture.router.expire_matching_calls(|()| is_expired);
        fixture.advance_time(100);
        assert_eq!(fixture.context.cancellations.len(), usize::from(is_expired));
        fixture.advance_time(500);
        assert_eq!(fixture.context.cancellations, [(NodeId::from_name("a"), call)]);
        assert_eq!(fixture.router.poll_completion().unwrap().result.unwrap_err(), CallError::OutcomeUnknown);
    }
}

#[test]
fn confirm_many_calls_with_one_probe_of_one_follower() {
    let mut fixture = Fixture::new();
    let calls = [(); 10].map(|()| fixture.start_call(true));
    let probe_id = fixture.flush_probes();
    calls[..5].iter().for_each(|call| fixture.deliver_claim("a", *call, 1));
    assert!(fixture.router.poll_completion().is_none());
    fixture.deliver_probe_result("c", probe_id, 1, "a", true);
    calls[5..].iter().for_each(|call| fixture.deliver_claim("a", *call, 1));
    for call in calls {
        let completion = fixture.router.poll_completion().unwrap();
        assert!(completion.call == call && completion.result.is_ok() && !completion.was_resent);
    }
    assert_eq!(fixture.context.probes.len(), 2);
}

#[test]
fn probe_one_follower_in_the_own_region() {
    let mut fixture = Fixture::start_in_own_region();
    let call = fixture.start_call(true);
    let probe_id = fixture.assert_probed_nodes(&["b"]);
    fixture.deliver_claim("a", call, 1);
    assert!(fixture.router.poll_completion().is_none());
    fixture.deliver_probe_result("b", probe_id, 1, "a", true);
    assert!(fixture.router.poll_completion().unwrap().result.is_ok());
    fixture.advance_time(10);
    assert_eq!(fixture.context.probes, []);
}

#[test]
fn probe_all_followers_while_the_selected_one_is_unresponsive() {
    let mut fixture = Fixture::start_in_own_region();
    let call = fixture.start_call(true);
    fixture.assert_probed_nodes(&["b"]);
    fixture.deliver_claim("a", call, 1);
    assert_eq!(fixture.router.flush(&mut fixture.context), fixture.context.now + Duration::from_millis(1));
    fixture.advance_time(1);
    let probe_id = fixture.assert_probed_nodes(&["b", "c"]);
    assert!(fixture.router.poll_completion().is_none());
    fixture.deliver_probe_result("c", probe_id, 1, "a", true);
    assert!(fixture.router.poll_completion().unwrap().result.is_ok());

    let call = fixture.start_call(true);
    let probe_id = fixture.assert_probed_nodes(&["b", "c"]);
    fixture.deliver_claim("a", call, 1);
    fixture.deliver_probe_result("c", probe_id, 1, "a", true);
    fixture.advance_time(1000);
    fixture.start_call(true);
    fixture.assert_probed_nodes(&["c"]);
}

#[test]
fn prefer_the_follower_that_gets_a_request_of_another_shard() {
    let mut fixture = Fixture::start_in_own_region();
    let (shard, options) =
        (ShardId { index: 3, ..SHARD }, CallOptions { timeout: Duration::from_secs(10), expects_claim: false });
    let call = fixture.router.start_call(&mut fixture.context, shard, Request::ListContention, options, ());
    let recipient = fixture.context.requests.last().unwrap().0;
    let message = Message::NotLeader { call, leader: Some(NodeId::from_name("c")) };
    fixture.router.handle_message(&mut fixture.context, Address { node: recipient, worker: 0 }, message);
    fixture.router.flush(&mut fixture.context);
    fixture.router.start_call(&mut fixture.context, shard, Request::ListContention, options, ());
    fixture.start_call(true);
    fixture.assert_probed_nodes(&["c"]);
}

#[test]
fn ignore_probes_from_before_the_call_and_from_another_start() {
    let mut fixture = Fixture::new();
    fixture.start_call(true);
    let earlier_probe_id = fixture.flush_probes();
    let call = fixture.start_call(false);
    fixture.deliver_claim("a", call, 1);
    fixture.deliver_probe_result("b", earlier_probe_id, 1, "a", true);
    fixture.deliver_probe_result("b", u64::MAX, 1, "a", true);
    assert!(fixture.router.poll_completion().is_none());
    let probe_id = fixture.flush_probes();
    fixture.deliver_probe_result("b", probe_id, 1, "a", true);
    assert_eq!(fixture.router.poll_completion().unwrap().call, call);
}

#[test]
fn wait_until_a_recovering_follower_has_recovered() {
    let mut fixture = Fixture::new();
    let call = fixture.start_call(true);
    let probe_id = fixture.flush_probes();
    fixture.deliver_claim("a", call, 1);
    fixture.deliver_probe_result("b", probe_id, 1, "a", false);
    assert!(fixture.router.poll_completion().is_none());
    fixture.deliver_probe_result("c", probe_id, 1, "a", false);
    assert!(fixture.router.poll_completion().is_none());
    fixture.advance_time(300);
    let probe_id = fixture.flush_probes();
    fixture.deliver_probe_result("c", probe_id, 1, "a", true);
    assert!(fixture.router.poll_completion().is_some());
}

#[test]
fn discard_the_response_of_a_replaced_leader() {
    let mut fixture = Fixture::new();
    let call = fixture.start_call(true);
    let probe_id = fixture.flush_probes();
    fixture.deliver_claim("a", call, 1);
    fixture.deliver_probe_result("b", probe_id, 2, "c", true);
    assert!(fixture.router.poll_completion().is_none());
    fixture.assert_recipients(call, &["a", "c"]);
    fixture.deliver_claim("c", call, 2);
    assert!(fixture.router.poll_completion().unwrap().was_resent);
}

#[test]
fn search_for_the_leader_after_a_disconnection() {
    let mut fixture = Fixture::new();
    let call = fixture.start_call(true);
    let probe_id = fixture.flush_probes();
    fixture.deliver_probe_result("b", probe_id, 1, "a", true);
    fixture.router.handle_peer_disconnected(&mut fixture.context, NodeId::from_name("a"));
    let probe_id = fixture.flush_probes();
    fixture.deliver_probe_result("b", probe_id, 1, "a", true);
    fixture.assert_recipients(call, &["a"]);
    fixture.advance_time(10);
    let probe_id = fixture.flush_probes();
    fixture.deliver_probe_result("b", probe_id, 2, "b", true);
    fixture.assert_recipients(call, &["a", "b"]);
}

#[test]
fn follow_a_hint_to_an_unlisted_store_only_once_it_is_connected() {
    for (is_connected, expected_names) in [(false, &["a"][..]), (true, &["a", "d"])] {
        let mut fixture = Fixture::new();
        let call = fixture.start_call(false);
        if is_connected {
            fixture.router.add_connected_store(SHARD.region, NodeId::from_name("d"));
        }
        fixture.deliver_message("a", Message::NotLeader { call, leader: Some(NodeId::from_name("d")) });
        fixture.assert_recipients(call, expected_names);
    }
}

#[test]
fn bound_a_cycle_of_redirects() {
    let mut fixture = Fixture::new();
    let call = fixture.start_call(false);
    for (from, to) in [("a", "b"), ("b", "a")].repeat(10) {
        fixture.deliver_message(from, Message::NotLeader { call, leader: Some(NodeId::from_name(to)) });
    }
    fixture.assert_recipients(call, &["a", "b", "a", "b"]);
}

#[test]
fn resend_rarely_to_a_live_leader_until_the_timeout() {
    let mut fixture = Fixture::new();
    let call = fixture.start_call(true);
    for _ in 0..21 {
        assert!(fixture.router.poll_completion().is_none());
        fixture.advance_time(490);
        let probe_id = fixture.flush_probes();
        fixture.deliver_probe_result("a", probe_id, 1, "a", true);
    }
    fixture.assert_recipients(call, &["a"; 4]);
    assert_eq!(fixture.router.poll_completion().unwrap().result.unwrap_err(), CallError::OutcomeUnknown);
}

#[test]
fn detect_an_outage_before_the_first_call() {
    let mut fixture = Fixture::new();
    fixture.advance_time(5000);
    fixture.start_call(true);
    assert_eq!(fixture.router.poll_completion().unwrap().result.unwrap_err(), CallError::NotSent);
}

#[test]
fn fail_calls_at_once_until_an_unreachable_region_responds() {
    let mut fixture = Fixture::new();
    fixture.start_call(true);
    fixture.advance_time(2500);
    assert_eq!(fixture.router.poll_completion().unwrap().result.unwrap_err(), CallError::OutcomeUnknown);
    fixture.context.requests.clear();
    fixture.start_call(true);
    assert_eq!(fixture.router.poll_completion().unwrap().result.unwrap_err(), CallError::NotSent);
    fixture.deliver_message("b", Message::MapReply { region: SHARD.region, delta: Box::default() });
    let call = fixture.start_call(true);
    fixture.assert_recipients(call, &["a"]);
}

#[test]
fn keep_a_region_reachable_across_a_pause_of_the_process() {
    let mut fixture = Fixture::new();
    fixture.start_call(true);
    fixture.context.now = fixture.context.now + Duration::from_secs(8);
    fixture.advance_time(500);
    assert!(fixture.router.is_region_reachable(SHARD.region));
}

#[test]
fn probe_a_reported_leader_that_becomes_known_later() {
    let mut fixture = Fixture::new();
    // With this many nodes, the sample of candidates never includes one that is added later.
    for index in 0..100 {
        fixture.router.add_connected_store(SHARD.region, NodeId::from_name(&format!("store-{index}")));
    }
    let leader = NodeId::from_name("newest");
    fixture.start_call(true);
    let id = fixture.flush_probes();
    let results = vec![Some(ProbeResult {
        term: 6,
        is_recovered: true,
        has_commits: true,
        incarnation: INCARNATION,
        leader: Some(leader),
    })];
    let reply = ProbeReply { id, results };
    fixture.deliver_message("b", Message::ProbeReply { shards: vec![SHARD], reply });
    fixture.router.add_connected_store(SHARD.region, leader);
    fixture.advance_time(300);
    assert!(fixture.context.probes.iter().any(|(node, _)| *node == leader));
}

#[test]
fn withhold_a_request_after_the_allowed_number_of_lost_leaders() {
    let mut fixture = Fixture::new();
    let call = fixture.start_call(false);
    fixture.router.limit_leader_losses(call, 2);
    for (term, leader) in [(1, "a"), (2, "b"), (3, "c")] {
        assert!(fixture.router.poll_completion().is_none());
        fixture.advance_time(300);
        let probe_id = fixture.flush_probes();
        fixture.deliver_probe_result(leader, probe_id, term, leader, true);
        fixture.router.handle_peer_disconnected(&mut fixture.context, NodeId::from_name(leader));
    }
    fixture.assert_recipients(call, &["a", "b"]);
    let completion = fixture.router.poll_completion().unwrap();
    assert_eq!((completion.lost_leader_count, completion.was_withheld), (2, true));
    assert_eq!(completion.result.unwrap_err(), CallError::OutcomeUnknown);
}

#[test]
fn count_a_crash_whose_reset_arrives_after_the_election() {
    for (reset_delay_ms, has_redirected, is_crash) in [(200, false, true), (200, true, false), (1100, false, false)] {
        let mut fixture = Fixture::new();
        let operation = DataOperation::KillCursor { cursor_id: 1 };
        let request = Request::Data(DataRequest { database: DatabaseId(1), epoch: 1, operation });
        let options = CallOptions { timeout: Duration::from_secs(10), expects_claim: false };
        let call = fixture.router.start_call(&mut fixture.context, SHARD, request, options, ());
        fixture.router.limit_leader_losses(call, 2);
        for (term, leader, previous_leader) in [(1, "a", None), (2, "b", Some("a")), (3, "c", Some("b"))] {
            fixture.advance_time(300);
            let probe_id = fixture.flush_probes();
            fixture.deliver_probe_result(leader, probe_id, term, leader, true);
            let Some(previous_leader) = previous_leader else { continue };
            if has_redirected {
                fixture.deliver_message(previous_leader, Message::NotLeader { call, leader: None });
            }
            fixture.advance_time(reset_delay_ms);
            assert!(fixture.router.poll_completion().is_none());
            fixture.router.handle_peer_disconnected(&mut fixture.context, NodeId::from_name(previous_leader));
        }
        let outcome = fixture.router.poll_completion().map(|end| (end.lost_leader_count, end.was_withheld));
        assert_eq!(outcome, is_crash.then_some((2, true)), "reset_delay_ms={reset_delay_ms}");
        assert_eq!(fixture.context.cancellations, Vec::from_iter(is_crash.then(|| (NodeId::from_name("c"), call))));
    }
}

#[test]
fn count_an_unresponsive_leader_only_for_a_request_that_it_ran_for_long() {
    for (is_long_running, expected_recipients) in [(false, &["a", "b", "c"][..]), (true, &["a"])] {
        let mut fixture = Fixture::new();
        let call = fixture.start_call(false);
        fixture.router.limit_leader_losses(call, 1);
        if is_long_running {
            fixture.router.record_long_run(call);
        }
        for (term, leader) in [(1, "a"), (2, "b"), (3, "c")].into_iter().take(expected_recipients.len() + 1) {
            fixture.advance_time(300);
            let probe_id = fixture.flush_probes();
            fixture.deliver_probe_result(leader, probe_id, term, leader, true);
        }
        fixture.assert_recipients(call, expected_recipients);
        fixture.advance_time(300);
        assert_eq!(fixture.router.poll_completion().is_some(), is_long_running);
    }
}

#[test]
fn resend_a_long_running_request_after_a_planned_transfer() {
    let mut fixture = Fixture::new();
    let call = fixture.start_call(false);
    fixture.router.record_long_run(call);
    for (term, leader) in [(1, "a"), (2, "b")] {
        fixture.advance_time(300);
        let probe_id = fixture.flush_probes();
        fixture.deliver_probe_result(leader, probe_id, term, leader, true);
    }
    fixture.deliver_message("a", Message::NotLeader { call, leader: None });
    fixture.advance_time(300);
    fixture.assert_recipients(call, &["a", "b"]);
    assert!(fixture.router.poll_completion().is_none());
}

#[test]
fn count_a_leader_that_crashes_after_it_has_survived_a_reset() {
    let mut fixture = Fixture::new();
    fixture.start_call(false);
    let mut call = None;
    for (round, (term, leader)) in [(1, "a"), (1, "a"), (2, "b")].into_iter().enumerate() {
        fixture.advance_time(300);
        let probe_id = fixture.flush_probes();
        fixture.deliver_probe_result(leader, probe_id, term, leader, true);
        if round == 1 {
            let id = *call.insert(fixture.start_call(false));
            fixture.router.limit_leader_losses(id, 1);
        }
        fixture.router.handle_peer_disconnected(&mut fixture.context, NodeId::from_name("a"));
    }
    let completion = fixture.router.poll_completion().unwrap();
    assert_eq!((Some(completion.call), completion.was_withheld), (call, true));
}

#[test]
fn count_no_loss_for_a_wrong_guess_or_a_leader_that_redirects() {
    let mut fixture = Fixture::new();
    let call = fixture.start_call(false);
    fixture.router.limit_leader_losses(call, 1);
    fixture.advance_time(300);
    let probe_id = fixture.flush_probes();
    fixture.deliver_probe_result("b", probe_id, 1, "b", true);
    fixture.deliver_message("b", Message::NotLeader { call, leader: None });
    fixture.advance_time(100);
    let probe_id = fixture.flush_probes();
    fixture.deliver_probe_result("c", probe_id, 2, "c", true);
    fixture.assert_recipients(call, &["a", "b", "c"]);
    assert!(fixture.router.poll_completion().is_none());
}

#[test]
fn count_a_superseded_instance_toward_no_quorum() {
    let mut fixture = Fixture::new();
    let call = fixture.start_call(true);
    let id = fixture.flush_probes();
    fixture.deliver_claim("a", call, 1);
    let results = vec![Some(ProbeResult {
        term: 1,
        is_recovered: true,
        has_commits: true,
        incarnation: Incarnation(2),
        leader: None,
    })];
    fixture.deliver_message("b", Message::ProbeReply { shards: vec![SHARD], reply: ProbeReply { id, results } });
    assert!(fixture.router.poll_completion().is_none(), "it is part of a majority");
    fixture.deliver_probe_result("c", id, 1, "a", false);
    assert!(fixture.router.poll_completion().is_none(), "it is part of a unanimous quorum");
}

#[test]
fn find_a_leader_that_neither_the_map_nor_a_listed_node_names() {
    let mut fixture = Fixture::new();
    let record = ShardRecord { target: [NodeId::from_name("a")][..].into(), ..ShardRecord::default() };
    let changes =
        RegionMap { version: 1, shards: [(SHARD, Versioned { version: 1, record })].into(), ..RegionMap::default() };
    fixture.router.update_region_map(&mut fixture.context, SHARD.region, RegionMapDelta { base_version: 0, changes });
    let call = fixture.start_call(false);
    fixture.deliver_message("a", Message::NotLeader { call, leader: None });
    fixture.advance_time(50);
    let probe_id = fixture.flush_probes();
    assert!(fixture.context.probes.contains(&(NodeId::from_name("c"), probe_id)));
    fixture.deliver_probe_result("c", probe_id, 9, "c", true);
    fixture.assert_recipients(call, &["a", "c"]);
}

#[test]
fn count_no_delivery_that_was_rejected_on_arrival_as_unacknowledged() {
    for is_rejected in [false, true] {
        let mut fixture = Fixture::new();
        let call = fixture.start_call(false);
        if is_rejected {
            fixture.deliver_message("a", Message::NotAccepted { call });
        }
        fixture.deliver_message("a", Message::NotLeader { call, leader: Some(NodeId::from_name("b")) });
        let response = Response::Contention(Vec::new());
        fixture.deliver_message("b", Message::Response { call, response, claim: None });
        assert_eq!(fixture.router.poll_completion().unwrap().has_unacknowledged_delivery, !is_rejected);
    }
}

#[test]
fn send_nothing_to_a_fenced_shard() {
    let mut fixture = Fixture::new();
    fixture.start_call(false);
    fixture.router.set_fenced_shards(vec![SHARD]);
    fixture.start_call(false);
    assert_eq!(fixture.router.poll_completion().unwrap().result.unwrap_err(), CallError::NotSent);
    fixture.advance_time(100);
    assert_eq!(fixture.router.poll_completion().unwrap().result.unwrap_err(), CallError::OutcomeUnknown);
    assert_eq!(fixture.context.requests.len(), 1);
    fixture.router.set_fenced_shards(Vec::new());
    fixture.start_call(false);
    assert_eq!(fixture.context.requests.len(), 2);
}

#[test]
fn query_other_stores_for_the_map_if_one_is_unresponsive_while_calls_succeed() {
    for unresponsive_name in NAMES {
        let mut fixture = Fixture::new();
        let responder = NAMES.into_iter().find(|name| *name != unresponsive_name).unwrap();
        for step_index in 0..40 {
            if step_index == 20 {
                fixture.context.map_query_recipients.clear();
            }
            let (call, response) = (fixture.start_call(false), Response::Contention(Vec::new()));
            fixture.deliver_message(responder, Message::Response { call, response, claim: None });
            fixture.advance_time(50);
        }
        let recipients = &fixture.context.map_query_recipients;
        assert!(
            recipients.iter().any(|node| *node != NodeId::from_name(unresponsive_name)),
            "only {unresponsive_name} is queried"
        );
    }
}
