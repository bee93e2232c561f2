//! Measures the event loop alone: a front relays each client request to one of three stores, which echo it.
//!
//! `cargo run --release -p hearthdb-runtime --example relay -- --help`

use bytes::Bytes;
use clap::Parser;
use hearthdb_base::{Address, Instant};
use hearthdb_protocol::data::{DataResponse, TransactionState};
use hearthdb_protocol::message::{CallId, Message, Response};
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};
use hearthdb_protocol::worker::{ConnectionId, Context, Event, Worker, WorkerStatus};
use hearthdb_runtime::secret::Secret;
use hearthdb_runtime::{Node, NodeOptions, RuntimeSettings, WorkerFactory};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::time::{ClockId, clock_gettime};
use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::Duration;

const REQUEST_BYTES: usize = 400;
const GENERATOR_THREAD_COUNT: u32 = 5;
const CONNECTIONS_PER_THREAD: usize = 200;

#[derive(Clone, Copy, Parser)]
struct Arguments {
    /// Offered requests per second
    #[arg(long)]
    rate: u32,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    #[arg(long, default_value = "4")]
    front_threads: NonZeroU8,
    #[arg(long, default_value_t = RuntimeSettings::default().max_batch_interval_us)]
    max_batch_interval_us: u16,
    /// Keep the generator running, so that the front never pays for waking it
    #[arg(long)]
    busy_generator: bool,
}

/// Acts as a store if `stores` is empty.
struct Relay {
    stores: Vec<Address>,
}

impl Worker for Relay {
    fn handle_event(&mut self, context: &mut dyn Context, event: Event<'_>) {
        match event {
            Event::ClientData { connection, data } => {
                let (reply, transaction) = (Bytes::copy_from_slice(data), TransactionState::Closed);
                let response = Response::Data(DataResponse::Executed { reply, cursor: None, transaction });
                let store = self.stores[connection.0 as usize % self.stores.len()];
                context.send_message(store, &Message::Response { call: CallId(connection.0), response, claim: None });
            }
            Event::Message { from, message } if self.stores.is_empty() => context.send_message(from, &message),
            Event::Message {
                message: Message::Response { call, response: Response::Data(DataResponse::Executed { reply, .. }), .. },
                ..
            } => {
                context.send_to_client(ConnectionId(call.0), &reply);
            }
            _ => {}
        }
    }

    fn flush(&mut self, context: &mut dyn Context) -> Instant {
        context.get_time() + Duration::from_millis(50)
    }

    fn get_status(&self) -> WorkerStatus {
        WorkerStatus::Ready
    }
}

fn start_node(
    arguments: Arguments,
    secret: &Secret,
    name: &str,
    stores: Vec<NodeDescriptor>,
) -> anyhow::Result<NodeDescriptor> {
    let (role, worker_count) =
        if stores.is_empty() { (NodeRole::Store, NonZeroU8::MIN) } else { (NodeRole::Front, arguments.front_threads) };
    let (region, zone, peer_address) = Default::default();
    let descriptor = NodeDescriptor { name: name.to_owned(), role, region, zone, peer_address };
    let node = Node::bind_ports(NodeOptions {
        descriptor: descriptor.clone(),
        settings: RuntimeSettings { max_batch_interval_us: arguments.max_batch_interval_us, ..Default::default() },
        listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
        metrics_address: (Ipv4Addr::LOCALHOST, 0).into(),
        max_client_connections: GENERATOR_THREAD_COUNT as usize * CONNECTIONS_PER_THREAD,
        fallback_peer_addresses: Default::default(),
        cluster_id: None,
        cluster_secret: secret.clone(),
        peer_address_overrides: Default::default(),
        network_conditions_file: None,
        tls: None,
        worker_count,
    })?;
    let peer_address = node.get_listen_address()?.to_string();
    let factory: WorkerFactory = Arc::new(move |context| {
        stores.iter().for_each(|store| context.register_peer(store));
        Ok(Box::new(Relay { stores: stores.iter().map(|store| Address { node: store.get_id(), worker: 0 }).collect() }))
    });
    tokio::spawn(node.run_workers(factory, std::future::pending::<()>()));
    Ok(NodeDescriptor { peer_address, ..descriptor })
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("clocks are not negative")
}

/// Returns the latency of each request, and the CPU time of this thread.
fn generate_load(arguments: Arguments, front: SocketAddr) -> anyhow::Result<(Vec<Duration>, Duration)> {
    let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    let mut connections = Vec::new();
    for index in 0..CONNECTIONS_PER_THREAD {
        let socket = TcpStream::connect(front)?;
        epoll::add(&poller, &socket, EventData::new_u64(index as u64), EventFlags::IN)?;
        connections.push((socket, Duration::ZERO));
    }
    let mut idle_indexes = VecDeque::from_iter(0..CONNECTIONS_PER_THREAD);
    let (mut events, mut latencies) = (Vec::with_capacity(CONNECTIONS_PER_THREAD), Vec::new());
    let mut arrival_time = read_clock(ClockId::Monotonic);
    let end_time = arrival_time + Duration::from_secs(arguments.seconds);
    while let now = read_clock(ClockId::Monotonic)
        && now < end_time
    {
        while arrival_time <= now
            && let Some(index) = idle_indexes.pop_front()
        {
            connections[index].1 = now;
            connections[index].0.write_all(&[index as u8; REQUEST_BYTES])?;
            arrival_time += Duration::from_secs(GENERATOR_THREAD_COUNT.into()) / arguments.rate;
        }
        let wake_time = if idle_indexes.is_empty() { end_time } else { arrival_time };
        let timeout = if arguments.busy_generator { Duration::ZERO } else { wake_time - now };
        epoll::wait(&poller, rustix::buffer::spare_capacity(&mut events), Some(&timeout.try_into()?))?;
        for index in events.drain(..).map(|event| event.data.u64() as usize) {
            let mut reply = [0; REQUEST_BYTES];
            connections[index].0.read_exact(&mut reply)?;
            assert_eq!(reply, [index as u8; REQUEST_BYTES]);
            latencies.push(read_clock(ClockId::Monotonic) - connections[index].1);
            idle_indexes.push_back(index);
        }
    }
    Ok((latencies, read_clock(ClockId::ThreadCPUTime)))
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let (arguments, secret) = (Arguments::parse(), Secret::generate());
    let stores = ["a", "b", "c"].iter().map(|name| start_node(arguments, &secret, name, Vec::new()));
    let front = start_node(arguments, &secret, "front", stores.collect::<Result<_, _>>()?)?.peer_address.parse()?;
    let generators =
        (0..GENERATOR_THREAD_COUNT).map(|_| tokio::task::spawn_blocking(move || generate_load(arguments, front)));
    let (mut latencies, mut generator_cpu_time) = (Vec::new(), Duration::ZERO);
    for generator in Vec::from_iter(generators) {
        let (thread_latencies, thread_cpu_time) = generator.await??;
        latencies.extend(thread_latencies);
        generator_cpu_time += thread_cpu_time;
    }
    let server_cpu_time = read_clock(ClockId::ProcessCPUTime) - generator_cpu_time;
    latencies.sort_unstable();
    let request_count = latencies.len();
    println!(
        "{} requests/s, server CPU {:.1?} per request, p50 {:.2?}, p99 {:.2?}",
        request_count as u64 / arguments.seconds,
        server_cpu_time / request_count as u32,
        latencies[request_count / 2],
        latencies[request_count * 99 / 100]
    );
    Ok(())
}
