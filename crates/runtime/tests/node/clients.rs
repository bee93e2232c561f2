use crate::harness::{ReportedEvent, TIMEOUT, TestNode, build_options};
use bytes::Bytes;
use hearthdb_protocol::topology::NodeRole;
use hearthdb_protocol::worker::ConnectionId;
use hearthdb_runtime::{NodeOptions, RuntimeSettings};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;

/// More than the kernel buffers for one connection.
const LARGE_REPLY_BYTES: usize = 48 << 20;
/// How long a test watches for an event that must not occur.
const OBSERVATION_TIME: Duration = Duration::from_millis(100);

fn build_front_options() -> NodeOptions {
    build_options("front", NodeRole::Front)
}

/// Returns the socket, its id, and the index of its worker.
fn connect_client(front: &TestNode) -> (TcpStream, ConnectionId, u8) {
    let socket = TcpStream::connect(front.listen_address).unwrap();
    match front.receive_event() {
        ReportedEvent::ClientConnected { worker, connection } => (socket, connection, worker),
        event => panic!("expected a connection, received {event:?}"),
    }
}

fn read_until_closed(mut socket: TcpStream) -> Vec<u8> {
    let mut data = Vec::new();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.read_to_end(&mut data).unwrap();
    data
}

fn send_large_reply(front: &TestNode, connection: ConnectionId) {
    front.run_action(move |context| context.send_to_client(connection, &vec![7; LARGE_REPLY_BYTES]));
}

#[test]
fn balance_clients_over_workers_up_to_the_limit() {
    let worker_count = NonZeroU8::new(3).unwrap();
    let front = TestNode::start(NodeOptions { worker_count, max_client_connections: 6, ..build_front_options() });
    let clients = [(); 6].map(|()| connect_client(&front));
    assert_eq!(clients.each_ref().map(|(.., worker)| *worker), [0, 1, 2, 0, 1, 2]);
    assert_eq!(read_until_closed(TcpStream::connect(front.listen_address).unwrap()), b"");
}

#[test]
fn close_after_the_last_reply_and_never_reuse_the_id() {
    let front = TestNode::start(build_front_options());
    let (first_socket, first, _) = connect_client(&front);
    send_large_reply(&front, first);
    front.run_action(move |context| context.close_client(first));
    assert_eq!(read_until_closed(first_socket).len(), LARGE_REPLY_BYTES);

    let (second_socket, second, _) = connect_client(&front);
    front.run_action(move |context| {
        context.send_to_client(first, b"first");
        context.send_to_client(second, b"second");
        context.close_client(second);
    });
    assert_eq!(read_until_closed(second_socket), b"second");
}

#[test]
fn defer_input_while_paused_or_while_replies_are_unread() {
    let front = TestNode::start(build_front_options());
    let (socket, connection, _) = connect_client(&front);
    let check_deferral = |resume_input: &dyn Fn()| {
        (&socket).write_all(b"request").unwrap();
        assert!(front.events.recv_timeout(OBSERVATION_TIME).is_err());
        resume_input();
        assert!(matches!(front.receive_event(), ReportedEvent::ClientData(data) if data == b"request"));
    };
    front.run_action(move |context| context.set_client_paused(connection, true));
    check_deferral(&|| front.run_action(move |context| context.set_client_paused(connection, false)));
    send_large_reply(&front, connection);
    check_deferral(&|| (&socket).read_exact(&mut vec![0; LARGE_REPLY_BYTES]).unwrap());
    drop(socket);
    assert!(matches!(front.receive_event(), ReportedEvent::ClientDisconnected(id) if id == connection));
}

#[test]
fn evict_the_client_that_stalled_first() {
    let settings = RuntimeSettings { max_client_output_bytes: LARGE_REPLY_BYTES, ..RuntimeSettings::default() };
    let front = TestNode::start(NodeOptions { settings, ..build_front_options() });
    let [(first_socket, first, _), (second_socket, second, _)] = [(); 2].map(|()| connect_client(&front));
    send_large_reply(&front, first);
    first_socket.peek(&mut [0]).unwrap();
    send_large_reply(&front, second);
    assert!(matches!(front.receive_event(), ReportedEvent::ClientDisconnected(id) if id == first));
    front.run_action(move |context| context.close_client(second));
    assert_eq!(read_until_closed(second_socket).len(), LARGE_REPLY_BYTES);
}

#[test]
fn hold_parts_until_they_are_read_or_the_client_is_aborted() {
    let settings = RuntimeSettings { max_client_output_bytes: 1000, ..RuntimeSettings::default() };
    let front = TestNode::start(NodeOptions { settings, ..build_front_options() });
    let [(socket, reader, _), (_idle_socket, idle_client, _)] = [(); 2].map(|()| connect_client(&front));
    let owner: Arc<[u8]> = Vec::from_iter(0..251).repeat(LARGE_REPLY_BYTES / 251).into();
    for connection in [reader, idle_client] {
        let part = Bytes::from_owner(owner.clone());
        front.run_action(move |context| {
            context.send_to_client(connection, b"first");
            context.send_parts_to_client(connection, &[Bytes::from("header"), part]);
            context.send_to_client(connection, b"last");
        });
    }
    front.run_action(move |context| context.close_client(reader));
    assert!(read_until_closed(socket) == [b"firstheader", &owner[..], b"last"].concat());
    assert_eq!(Arc::strong_count(&owner), 2);
    front.run_action(move |context| context.abort_client(idle_client));
    assert_eq!(Arc::strong_count(&owner), 1);
}

#[test]
fn read_all_input_that_one_readiness_event_reports() {
    let front = TestNode::start(build_front_options());
    for length in [1, 16 << 10, 256 << 10, 1 << 20] {
        let (mut socket, connection, _) = connect_client(&front);
        // The input and the end of the stream arrive while the loop is busy.
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            scope.spawn(move || {
                receiver.recv().unwrap();
                socket.write_all(&vec![7; length]).unwrap();
            });
            front.run_action(move |_| {
                sender.send(()).unwrap();
                std::thread::sleep(OBSERVATION_TIME / 4);
            });
        });
        let mut received_length = 0;
        loop {
            match front.receive_event() {
                ReportedEvent::ClientData(data) => received_length += data.len(),
                ReportedEvent::ClientDisconnected(id) if id == connection => break,
                event => panic!("expected data or a disconnection, received {event:?}"),
            }
        }
        assert_eq!(received_length, length);
    }
}
