use crate::harness::{ReportedEvent, TIMEOUT, TestNode, build_options};
use bytes::Bytes;
use hearthdb_base::{Address, NodeId};
use hearthdb_protocol::data::{DataResponse, TransactionState};
use hearthdb_protocol::message::{CallId, Message, Response};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::Context;
use hearthdb_runtime::NodeOptions;
use hearthdb_runtime::network_conditions::{ConditionsFile, NetworkConditions, RoundTrip};
use hearthdb_runtime::secret::Secret;
use hearthdb_runtime::tls::{TlsContext, TlsFiles, issue_certificate};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::num::NonZeroU8;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

fn build_message(payload: impl Into<Bytes>) -> Message {
    build_response(1, payload)
}

fn build_response(call: u64, payload: impl Into<Bytes>) -> Message {
    let response =
        DataResponse::Executed { reply: payload.into(), cursor: None, transaction: TransactionState::Closed };
    Message::Response { call: CallId(call), response: Response::Data(response), claim: None }
}

#[track_caller]
fn expect_message(node: &TestNode, sender: &TestNode, payload: impl Into<Bytes>) {
    let event = node.receive_event();
    let ReportedEvent::Message { from, message, .. } = event else { panic!("expected a message, received {event:?}") };
    assert_eq!(from.node, sender.descriptor.get_id());
    assert!(postcard::to_stdvec(&message) == postcard::to_stdvec(&build_message(payload)), "unexpected payload");
}

#[track_caller]
fn expect_disconnection(node: &TestNode, peer: &NodeDescriptor) {
    let event = node.receive_event();
    assert!(matches!(event, ReportedEvent::PeerDisconnected(id) if id == peer.get_id()), "{event:?}");
}

#[track_caller]
fn transfer_message(sender: &TestNode, receiver: &TestNode, payload: &'static str) {
    sender.send_message(&receiver.descriptor, 0, build_message(payload));
    expect_message(receiver, sender, payload);
}

fn forward_connection(client: TcpStream, server: TcpStream) {
    for (mut input, mut output) in [(client.try_clone().unwrap(), server.try_clone().unwrap()), (server, client)] {
        std::thread::spawn(move || std::io::copy(&mut input, &mut output));
    }
}

fn issue_loopback_certificate(directory: &tempfile::TempDir) -> TlsFiles {
    issue_certificate(directory.path(), "node", &["127.0.0.1".into()]).unwrap()
}

#[test]
fn exchange_small_and_large_messages_with_and_without_tls() {
    let directory = tempfile::tempdir().unwrap();
    let data = Bytes::from(Vec::from_iter(0..251).repeat(340_000));
    let lengths = [0, 1, 70_000, 5, 80 << 20, 300_000, 9];
    for tls in [None, Some(TlsContext::load(&issue_loopback_certificate(&directory)).unwrap())] {
        let front = TestNode::start(NodeOptions { tls: tls.clone(), ..build_options("front", NodeRole::Front) });
        let store = TestNode::start(NodeOptions { tls, ..build_options("store", NodeRole::Store) });
        // The front has no peer address, so the store can only respond over the inbound connection.
        for (sender, receiver) in [(&front, &store), (&store, &front)] {
            for length in lengths {
                sender.send_message(&receiver.descriptor, 0, build_message(data.slice(..length)));
                expect_message(receiver, sender, data.slice(..length));
            }
        }
    }
}

#[test]
fn send_small_message_ahead_of_large_ones_and_drop_none() {
    let [sender, receiver] = ["a", "b"].map(|name| TestNode::start(build_options(name, NodeRole::Store)));
    transfer_message(&sender, &receiver, "connect");
    let (large_payload, address) =
        (Bytes::from(vec![7; 15 << 20]), Address { node: receiver.descriptor.get_id(), worker: 0 });
    sender.run_action(move |context| {
        (2..22).for_each(|call| context.send_message(address, &build_response(call, large_payload.clone())));
        context.send_message(address, &build_message("small"));
    });
    expect_message(&receiver, &sender, "small");
    for _ in 0..20 {
        assert!(matches!(receiver.receive_event(), ReportedEvent::Message { .. }));
    }
}

#[test]
fn reach_each_worker_of_the_same_node_and_of_another() {
    let worker_count = NonZeroU8::new(2).unwrap();
    let nodes =
        ["a", "b"].map(|name| TestNode::start(NodeOptions { worker_count, ..build_options(name, NodeRole::Store) }));
    for (receiver, worker) in nodes.iter().flat_map(|node| [(node, 0), (node, 1)]) {
        nodes[0].send_message(&receiver.descriptor, worker, build_message("payload"));
        expect_message(receiver, &nodes[0], "payload");
    }
}

/// Peers tell a store from a front by the address in its handshake, which must be known before the store starts.
fn build_announcing_options(name: &str) -> NodeOptions {
    let listen_address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut options = NodeOptions { listen_address, ..build_options(name, NodeRole::Store) };
    options.descriptor.peer_address = listen_address.to_string();
    options
}

/// Sends one message per item of `payloads` to the worker with its index, in one iteration, and checks the deliveries.
fn transfer_to_workers(sender: &TestNode, receiver: &TestNode, payloads: Vec<Vec<u8>>) {
    let encode_message = |message: &Message| postcard::to_stdvec(message).unwrap();
    let (node, messages) = (receiver.descriptor.get_id(), Vec::from_iter(payloads.into_iter().map(build_message)));
    let mut expected = Vec::from_iter(messages.iter().map(encode_message).map(Some));
    sender.run_action(move |context| {
        (0..).zip(&messages).for_each(|(worker, message)| context.send_message(Address { node, worker }, message));
    });
    for _ in 0..expected.len() {
        let event = receiver.receive_event();
        let ReportedEvent::Message { from, worker, message } = event else { panic!("unexpected event {event:?}") };
        assert_eq!(from, Address { node: sender.descriptor.get_id(), worker: 0 });
        assert!(expected[usize::from(worker)].take() == Some(encode_message(&message)), "worker={worker}");
    }
}

/// Held by each test that relays or holds messages, because all nodes of the process share their counters.
static COUNTER_LOCK: Mutex<()> = Mutex::new(());
const RELAY_WORKER_COUNT: u8 = 10;

fn send_to_all_workers(context: &mut dyn Context, node: NodeId, payload: &'static str) {
    (0..RELAY_WORKER_COUNT).for_each(|worker| context.send_message(Address { node, worker }, &build_message(payload)));
}

fn start_relaying_store() -> TestNode {
    let worker_count = NonZeroU8::new(RELAY_WORKER_COUNT).unwrap();
    TestNode::start(NodeOptions { worker_count, ..build_announcing_options("store") })
}

/// Returns a front whose messages to all workers of `store`, which it reaches at `peer_address`, take one write.
fn start_relaying_front(store: &TestNode, peer_address: String) -> TestNode {
    let front = TestNode::start(build_options("front", NodeRole::Front));
    let (descriptor, deadline) =
        (NodeDescriptor { peer_address, ..store.descriptor.clone() }, Instant::now() + TIMEOUT);
    front.run_action(move |context| context.register_peer(&descriptor));
    loop {
        let initial_count = store.read_counter("hearthdb_peer_relayed_writes_total");
        transfer_to_workers(&front, store, vec![Vec::new(); RELAY_WORKER_COUNT.into()]);
        if store.read_counter("hearthdb_peer_relayed_writes_total") - initial_count == u64::from(RELAY_WORKER_COUNT - 1)
        {
            return front;
        }
        assert!(Instant::now() < deadline, "the messages to one node never took one write");
    }
}

/// Returns the sorted indexes of the workers that receive the next `message_count` events, which must be messages.
fn list_receiving_workers(node: &TestNode, message_count: u8) -> Vec<u8> {
    let mut workers = Vec::from_iter((0..message_count).map(|_| match node.receive_event() {
        ReportedEvent::Message { worker, .. } => worker,
        event => panic!("expected a message, received {event:?}"),
    }));
    workers.sort_unstable();
    workers
}

#[test]
fn write_to_each_connection_once_in_64_iterations() {
    let _guard = COUNTER_LOCK.lock();
    let store = start_relaying_store();
    let front = start_relaying_front(&store, store.descriptor.peer_address.clone());
    let initial_count = store.read_counter("hearthdb_peer_relayed_writes_total");
    (0..64).for_each(|_| transfer_to_workers(&front, &store, vec![Vec::new(); RELAY_WORKER_COUNT.into()]));
    assert_eq!(store.read_counter("hearthdb_peer_relayed_writes_total") - initial_count, 9 * 63);
}

#[test]
fn drop_the_relayed_frames_of_a_replaced_process() {
    let _guard = COUNTER_LOCK.lock();
    let (store, proxy) = (start_relaying_store(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (proxy_address, store_address) = (proxy.local_addr().unwrap(), store.listen_address);
    // The proxy does not forward the end of a connection, so the earlier process goes on relaying for worker 0.
    std::thread::spawn(move || {
        proxy
            .incoming()
            .for_each(|client| forward_connection(client.unwrap(), TcpStream::connect(store_address).unwrap()))
    });
    let earlier_process = start_relaying_front(&store, proxy_address.to_string());
    let later_process = TestNode::start(build_options("front", NodeRole::Front));
    later_process.send_message(&store.descriptor, 0, build_message("connect"));
    expect_disconnection(&store, &earlier_process.descriptor);
    expect_message(&store, &later_process, "connect");

    let (node, initial_count) = (store.descriptor.get_id(), store.read_counter("hearthdb_peer_relayed_writes_total"));
    earlier_process.run_action(move |context| send_to_all_workers(context, node, "outdated"));
    assert_eq!(list_receiving_workers(&store, RELAY_WORKER_COUNT - 1), Vec::from_iter(1..RELAY_WORKER_COUNT));
    assert_eq!(store.read_counter("hearthdb_peer_relayed_writes_total") - initial_count, 9);
    // Worker 0 has handled its inbox before it reads the second of these.
    (0..2).for_each(|_| transfer_message(&later_process, &store, "current"));
}

#[test]
fn deliver_the_last_messages_of_a_stopping_front_before_its_disconnection() {
    let _guard = COUNTER_LOCK.lock();
    let store = start_relaying_store();
    let front = start_relaying_front(&store, store.descriptor.peer_address.clone());
    // Worker 0 finds its message and the end of its connection in one iteration.
    let ((pause_sender, pause_receiver), (resume_sender, resume_receiver)) = (mpsc::channel(), mpsc::channel::<()>());
    store.start_action(move |_| {
        pause_sender.send(()).unwrap();
        resume_receiver.recv().unwrap();
    });
    pause_receiver.recv().unwrap();
    let node = store.descriptor.get_id();
    front.stop_node_with_action(move |context| send_to_all_workers(context, node, "last"));
    resume_sender.send(()).unwrap();
    let mut message_count = 0;
    for _ in 0..RELAY_WORKER_COUNT {
        while let ReportedEvent::Message { .. } = store.receive_event() {
            message_count += 1;
        }
    }
    assert_eq!(message_count, RELAY_WORKER_COUNT);
}

/// Returns the address of a proxy that adds `delay` to the connections to `node`, in the direction to it.
fn start_delaying_proxy(node: &TestNode, delay: Duration) -> String {
    let (proxy, node_address) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.listen_address);
    let proxy_address = proxy.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for mut client in proxy.incoming().map(Result::unwrap) {
            let mut server = TcpStream::connect(node_address).unwrap();
            let (mut replies, mut reply_output) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut replies, &mut reply_output));
            std::thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(length @ 1..) = client.read(&mut buffer) {
                    std::thread::sleep(delay);
                    server.write_all(&buffer[..length])?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    proxy_address
}

/// Returns a front and a store that have measured round trips of over 30 ms.
fn connect_with_long_round_trips() -> (TestNode, TestNode) {
    let store = TestNode::start(build_announcing_options("store"));
    let front = TestNode::start(build_options("front", NodeRole::Front));
    let peer_address = start_delaying_proxy(&store, Duration::from_millis(30));
    let descriptor = NodeDescriptor { peer_address, ..store.descriptor.clone() };
    for _ in 0..15 {
        front.send_message(&descriptor, 0, build_message("request"));
        expect_message(&store, &front, "request");
        transfer_message(&store, &front, "response");
    }
    (front, store)
}

#[test]
fn hold_writes_after_long_round_trips_and_deliver_every_message_in_order() {
    let _guard = COUNTER_LOCK.lock();
    let (front, store) = connect_with_long_round_trips();
    let address = Address { node: store.descriptor.get_id(), worker: 0 };
    let count_holding_iterations = || front.read_counter("hearthdb_peer_holding_iterations_total");
    let (initial_count, deadline) = (count_holding_iterations(), Instant::now() + TIMEOUT);
    let payloads = Vec::from_iter((0..10).map(|index| vec![index; 100]));
    while count_holding_iterations() == initial_count {
        assert!(Instant::now() < deadline, "no write was held");
        for message in payloads.iter().cloned().map(build_message) {
            front.run_action(move |context| context.send_message(address, &message));
        }
        payloads.iter().for_each(|payload| expect_message(&store, &front, payload.clone()));
    }
}

#[test]
fn write_held_output_when_a_worker_stops() {
    let _guard = COUNTER_LOCK.lock();
    let (front, store) = connect_with_long_round_trips();
    let address = Address { node: store.descriptor.get_id(), worker: 0 };
    (0..2).for_each(|_| front.run_action(move |context| context.send_message(address, &build_message("held"))));
    front.stop_node();
    assert_eq!(list_receiving_workers(&store, 2), [0, 0]);
}

#[test]
fn write_an_urgent_message_in_the_iteration_that_sends_it() {
    let _guard = COUNTER_LOCK.lock();
    let (front, store) = connect_with_long_round_trips();
    let address = Address { node: store.descriptor.get_id(), worker: 0 };
    let notice = Message::Response { call: CallId(1), response: Response::LongRunning, claim: None };
    for message in [build_message("starts an interval"), notice] {
        front.run_action(move |context| context.send_message(address, &message));
    }
    let (resume_sender, resume_receiver) = mpsc::channel::<()>();
    front.start_action(move |_| resume_receiver.recv().unwrap());
    assert_eq!(list_receiving_workers(&store, 2), [0, 0]);
    resume_sender.send(()).unwrap();
}

#[test]
fn combine_small_messages_from_a_front_to_the_workers_of_a_store() {
    let _guard = COUNTER_LOCK.lock();
    let worker_count = NonZeroU8::new(10).unwrap();
    let store = TestNode::start(NodeOptions { worker_count, ..build_announcing_options("store") });
    let initial_count = store.read_counter("hearthdb_peer_relayed_writes_total");
    let count_relayed_writes = || store.read_counter("hearthdb_peer_relayed_writes_total") - initial_count;
    let build_payloads = |count, length| Vec::from_iter((0..count).map(|worker| vec![worker; length]));
    let start_sender = |options| {
        let (sender, descriptor) = (TestNode::start(options), store.descriptor.clone());
        sender.run_action(move |context| context.register_peer(&descriptor));
        transfer_to_workers(&sender, &store, build_payloads(10, 10));
        sender
    };
    // The counter includes the writes of the tests that have held the lock before.
    let earlier_count = count_relayed_writes();
    let other_store = start_sender(build_announcing_options("other-store"));
    (0..20).for_each(|_| transfer_to_workers(&other_store, &store, build_payloads(10, 10)));
    assert_eq!(count_relayed_writes(), earlier_count, "messages between stores must keep their order");

    // A connection takes part once the front has read the store's first frame on it.
    let (front, deadline) = (start_sender(build_options("front", NodeRole::Front)), Instant::now() + TIMEOUT);
    let measure_relayed_writes = |payloads| {
        let initial_count = count_relayed_writes();
        transfer_to_workers(&front, &store, payloads);
        count_relayed_writes() - initial_count
    };
    while measure_relayed_writes(build_payloads(10, 10)) != 9 {
        assert!(Instant::now() < deadline, "10 messages to one node never took one write");
    }
    assert_eq!(measure_relayed_writes(build_payloads(4, 10)), 0);
    assert_eq!(measure_relayed_writes(build_payloads(10, 100_000)), 0);
    let mut payloads = build_payloads(10, 20_000);
    payloads[3] = vec![3; 1 << 20];
    assert_eq!(measure_relayed_writes(payloads), 8);
}

#[test]
fn report_a_stopped_peer_and_reconnect_after_its_restart() {
    let [first, second] = ["a", "b"].map(|name| TestNode::start(build_options(name, NodeRole::Store)));
    transfer_message(&first, &second, "before");
    let descriptor = second.descriptor.clone();
    second.stop_node();
    expect_disconnection(&first, &descriptor);
    transfer_message(&first, &TestNode::start(build_options("b", NodeRole::Store)), "after");
}

#[test]
fn close_every_connection_to_the_earlier_process_of_a_restarted_peer() {
    let worker_count = NonZeroU8::new(2).unwrap();
    let start_node = |name| TestNode::start(NodeOptions { worker_count, ..build_options(name, NodeRole::Store) });
    let (sender, earlier_process, later_process) = (start_node("a"), start_node("b"), start_node("b"));
    sender.send_message(&earlier_process.descriptor, 1, build_message("before"));
    expect_message(&earlier_process, &sender, "before");
    transfer_message(&sender, &later_process, "to another worker");
    sender.send_message(&later_process.descriptor, 1, build_message("after"));
    expect_message(&later_process, &sender, "after");
}

#[test]
fn keep_the_connection_to_a_later_process_after_a_late_handshake_of_the_earlier_one() {
    let worker_count = NonZeroU8::new(2).unwrap();
    let [earlier_process, later_process] =
        ["b", "b"].map(|name| TestNode::start(NodeOptions { worker_count, ..build_options(name, NodeRole::Store) }));
    let front = TestNode::start(build_options("front", NodeRole::Front));
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_address = proxy.local_addr().unwrap().to_string();
    front.send_message(
        &NodeDescriptor { peer_address, ..earlier_process.descriptor.clone() },
        1,
        build_message("late"),
    );
    let front_socket = Arc::new(proxy.accept().unwrap().0);
    transfer_message(&front, &later_process, "before");

    let store_socket = Arc::new(TcpStream::connect(earlier_process.listen_address).unwrap());
    for (input, output) in [(front_socket.clone(), store_socket.clone()), (store_socket, front_socket)] {
        std::thread::spawn(move || std::io::copy(&mut &*input, &mut &*output));
    }
    expect_disconnection(&front, &earlier_process.descriptor);
    // A closed connection would put `PeerDisconnected` among the events of these transfers.
    transfer_message(&front, &later_process, "after");
    transfer_message(&later_process, &front, "reply");
}

#[test]
fn close_the_connection_to_a_process_that_is_replaced_at_a_new_address() {
    let sender = TestNode::start(build_options("front", NodeRole::Front));
    let [earlier_process, later_process] = ["b", "b"].map(|name| TestNode::start(build_options(name, NodeRole::Store)));
    transfer_message(&sender, &earlier_process, "before");
    let descriptor = later_process.descriptor.clone();
    sender.run_action(move |context| context.register_peer(&descriptor));
    expect_disconnection(&sender, &earlier_process.descriptor);
    transfer_message(&sender, &later_process, "after");
}

#[test]
fn probe_a_new_address_while_the_probe_of_the_old_one_is_outstanding() {
    let sender = TestNode::start(build_options("front", NodeRole::Front));
    let [earlier_process, later_process] = ["b", "b"].map(|name| TestNode::start(build_options(name, NodeRole::Store)));
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_address = proxy.local_addr().unwrap().to_string();
    let descriptor = NodeDescriptor { peer_address, ..earlier_process.descriptor.clone() };
    sender.send_message(&descriptor, 0, build_message("before"));
    forward_connection(proxy.accept().unwrap().0, TcpStream::connect(earlier_process.listen_address).unwrap());
    expect_message(&earlier_process, &sender, "before");
    let (mut outstanding_probe, _) = proxy.accept().unwrap();

    let later_descriptor = later_process.descriptor.clone();
    sender.run_action(move |context| context.register_peer(&later_descriptor));
    expect_disconnection(&sender, &descriptor);
    outstanding_probe.set_nonblocking(true).unwrap();
    let read_result = std::io::copy(&mut outstanding_probe, &mut std::io::sink()).map_err(|error| error.kind());
    assert_eq!(read_result, Err(std::io::ErrorKind::WouldBlock), "the probe of the old address has ended first");
}

#[test]
fn keep_a_connection_if_no_other_process_responds_at_the_registered_address() {
    let [sender, receiver, other_node] =
        ["a", "b", "c"].map(|name| TestNode::start(build_options(name, NodeRole::Store)));
    transfer_message(&sender, &receiver, "before");
    let alias = format!("localhost:{}", receiver.listen_address.port());
    for peer_address in [alias, other_node.descriptor.peer_address.clone()] {
        sender.send_message(&NodeDescriptor { peer_address, ..receiver.descriptor.clone() }, 0, build_message("after"));
        expect_message(&receiver, &sender, "after");
        assert!(sender.events.recv_timeout(Duration::from_millis(1500)).is_err());
    }
}

#[test]
fn keep_an_unresponsive_connection_if_its_process_responds_under_the_host_name() {
    let sender = TestNode::start(build_options("front", NodeRole::Front));
    let receiver = TestNode::start(build_options("b", NodeRole::Store));
    let peer_address = format!("localhost:{}", receiver.listen_address.port());
    sender.send_message(&NodeDescriptor { peer_address, ..receiver.descriptor.clone() }, 0, build_message("payload"));
    expect_message(&receiver, &sender, "payload");
    // The first probe confirms the address, and the second one follows the outstanding message.
    assert!(sender.events.recv_timeout(Duration::from_secs(2)).is_err());
    let destination = Address { node: receiver.descriptor.get_id(), worker: 0 };
    sender.run_action(move |context| context.send_message(destination, &build_message("unanswered")));
    expect_message(&receiver, &sender, "unanswered");
    assert!(sender.events.recv_timeout(Duration::from_secs(5)).is_err());
    assert!(receiver.events.try_recv().is_err());
}

#[test]
fn close_an_unresponsive_connection_if_its_ip_address_leads_to_another_process() {
    let sender = TestNode::start(build_options("front", NodeRole::Front));
    let [earlier_process, later_process] = ["b", "b"].map(|name| TestNode::start(build_options(name, NodeRole::Store)));
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_address = proxy.local_addr().unwrap().to_string();
    let target_address = Arc::new(Mutex::new(earlier_process.listen_address));
    let proxy_target_address = target_address.clone();
    std::thread::spawn(move || {
        for client in proxy.incoming().flatten() {
            let Ok(server) = TcpStream::connect(*proxy_target_address.lock().unwrap()) else { return };
            forward_connection(client, server);
        }
    });
    let descriptor = NodeDescriptor { peer_address, ..earlier_process.descriptor.clone() };
    sender.send_message(&descriptor, 0, build_message("before"));
    expect_message(&earlier_process, &sender, "before");
    // The first probe confirms the proxy's address.
    assert!(sender.events.recv_timeout(Duration::from_secs(2)).is_err());
    *target_address.lock().unwrap() = later_process.listen_address;
    sender.send_message(&descriptor, 0, build_message("unanswered"));
    expect_disconnection(&sender, &descriptor);
    sender.send_message(&descriptor, 0, build_message("after"));
    expect_message(&later_process, &sender, "after");
}

#[test]
fn reach_a_store_whose_name_was_last_registered_in_another_region() {
    let [sender, receiver, other_node] =
        ["a", "b", "c"].map(|name| TestNode::start(build_options(name, NodeRole::Store)));
    let descriptor = receiver.descriptor.clone();
    let (region, peer_address) = ("eu-west".to_owned(), other_node.descriptor.peer_address.clone());
    let outdated_descriptor = NodeDescriptor { region, peer_address, ..descriptor.clone() };
    sender.run_action(move |context| context.register_peer(&descriptor));
    sender.send_message(&outdated_descriptor, 0, build_message("payload"));
    expect_message(&receiver, &sender, "payload");
}

#[test]
fn reject_a_peer_without_the_secret_or_a_trusted_certificate() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [trusted, untrusted] = directories.each_ref().map(issue_loopback_certificate);
    let untrusted = TlsFiles { ca_file: trusted.ca_file.clone(), ..untrusted };
    let [trusted, untrusted] = [trusted, untrusted].map(|files| Some(TlsContext::load(&files).unwrap()));
    let store = TestNode::start(NodeOptions { tls: trusted.clone(), ..build_options("store", NodeRole::Store) });
    for options in [
        NodeOptions { tls: trusted, cluster_secret: Secret::generate(), ..build_options("front", NodeRole::Front) },
        NodeOptions { tls: untrusted, ..build_options("front", NodeRole::Front) },
        build_options("front", NodeRole::Front),
    ] {
        let front = TestNode::start(options);
        front.send_message(&store.descriptor, 0, build_message("payload"));
        expect_disconnection(&front, &store.descriptor);
    }
    assert!(store.events.try_recv().is_err());
}

#[test]
fn inject_delay_and_isolation() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("network.json");
    let regions = [("us-1", "us"), ("us-2", "us"), ("eu-1", "eu")];
    let connected = NetworkConditions {
        node_regions: regions.map(|(name, region)| (name.into(), region.into())).into(),
        round_trips: vec![RoundTrip { regions: ["eu".into(), "us".into()], duration_ms: 100 }],
        ..NetworkConditions::default()
    };
    let file = ConditionsFile::create(&path, &connected).unwrap();
    let [sender, local, remote] = regions.map(|(name, _)| {
        TestNode::start(NodeOptions {
            network_conditions_file: Some(path.clone()),
            ..build_options(name, NodeRole::Store)
        })
    });
    let start = Instant::now();
    transfer_message(&sender, &remote, "request");
    transfer_message(&remote, &sender, "response");
    assert!(start.elapsed() >= Duration::from_millis(100));

    file.publish_conditions(&NetworkConditions { isolated_regions: ["us".into()].into(), ..connected.clone() })
        .unwrap();
    sender.send_message(&remote.descriptor, 0, build_message("dropped"));
    transfer_message(&sender, &local, "within the isolated region");
    file.publish_conditions(&NetworkConditions { isolated_nodes: ["us-2".into()].into(), ..connected.clone() })
        .unwrap();
    sender.send_message(&local.descriptor, 0, build_message("dropped"));
    file.publish_conditions(&connected).unwrap();
    // A connection delivers in order, so these show that the earlier messages were dropped.
    transfer_message(&sender, &local, "healed");
    transfer_message(&sender, &remote, "healed");
}
