//! Measures the kernel's part of a front's work: one read and one write per request, with each socket interface.
//!
//! All variants run at once at the same rate, each with its own client thread, so that they share the machine's noise.
//! `cargo run --release -p hearthdb-runtime --example socket_benchmark`

#![allow(unsafe_code)]

use io_uring::{IoUring, cqueue, opcode, types};
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::net::{RecvFlags, SendFlags, recv, send, sockopt};
use rustix::time::{ClockId, Timespec, clock_gettime};
use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

const CONNECTION_COUNT: usize = 400;
const REQUESTS_PER_SECOND: f64 = 40_000.0;
const DURATION: Duration = Duration::from_secs(3);
const BATCH_INTERVAL: Duration = Duration::from_micros(300);
const MESSAGE: [u8; 500] = [1; 500];
const BUFFER_COUNT: usize = 512;
const BUFFER_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Interface {
    LevelTriggered,
    EdgeTriggered,
    /// Multishot receive with provided buffers, registered files, deferred task work and batched sends.
    IoUring,
}

fn create_poller(sockets: &[TcpStream], flags: EventFlags) -> anyhow::Result<OwnedFd> {
    let poller = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    for (index, socket) in sockets.iter().enumerate() {
        epoll::add(&poller, socket, EventData::new_u64(index as u64), flags)?;
    }
    Ok(poller)
}

/// Calls `run_iteration` once per `interval` for `DURATION`.
fn run_loop(interval: Duration, mut run_iteration: impl FnMut() -> anyhow::Result<()>) -> anyhow::Result<()> {
    let end_time = Instant::now() + DURATION;
    while let Some(start_time) = Some(Instant::now()).filter(|now| *now < end_time) {
        run_iteration()?;
        std::thread::sleep(interval.saturating_sub(start_time.elapsed()));
    }
    Ok(())
}

fn run_client(sockets: &[TcpStream]) -> anyhow::Result<()> {
    let poller = create_poller(sockets, EventFlags::IN | EventFlags::ET)?;
    let (mut idle_indexes, mut events) = (VecDeque::from_iter(0..sockets.len()), Vec::with_capacity(CONNECTION_COUNT));
    let (start_time, mut sent_count) = (Instant::now(), 0.0);
    run_loop(Duration::from_micros(50), || {
        epoll::wait(&poller, spare_capacity(&mut events), Some(&Timespec::default()))?;
        for index in events.drain(..).map(|event| event.data.u64() as usize) {
            (&sockets[index]).read_exact(&mut [0; MESSAGE.len()])?;
            idle_indexes.push_back(index);
        }
        while sent_count < start_time.elapsed().as_secs_f64() * REQUESTS_PER_SECOND
            && let Some(index) = idle_indexes.pop_front()
        {
            (&sockets[index]).write_all(&MESSAGE)?;
            sent_count += 1.0;
        }
        Ok(())
    })
}

/// Returns the number of requests.
fn serve_with_epoll(sockets: &[TcpStream], flags: EventFlags) -> anyhow::Result<usize> {
    let poller = create_poller(sockets, flags)?;
    let (mut events, mut buffer, mut request_count) = (Vec::with_capacity(CONNECTION_COUNT), [0; BUFFER_BYTES], 0);
    run_loop(BATCH_INTERVAL, || {
        for event in events.drain(..) {
            let epoll::Event { data, .. } = event;
            send(&sockets[data.u64() as usize], &MESSAGE, SendFlags::NOSIGNAL)?;
        }
        request_count += epoll::wait(&poller, spare_capacity(&mut events), Some(&Timespec::default()))?;
        for event in &events {
            recv(&sockets[event.data.u64() as usize], &mut buffer, RecvFlags::empty())?;
        }
        Ok(())
    })?;
    Ok(request_count)
}

/// Returns the number of requests.
fn serve_with_io_uring(sockets: &[TcpStream]) -> anyhow::Result<usize> {
    #[repr(C, align(4096))]
    struct BufferRing([types::BufRingEntry; BUFFER_COUNT]);
    // SAFETY: An entry consists of integers.
    let entries = &mut Box::leak(Box::new(unsafe { std::mem::zeroed::<BufferRing>() })).0;
    let buffers = vec![0u8; BUFFER_COUNT * BUFFER_BYTES].leak();
    let mut ring: IoUring = IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(1024)?;
    ring.submitter().register_files(&Vec::from_iter(sockets.iter().map(AsRawFd::as_raw_fd)))?;
    // SAFETY: `entries`, `buffers` and `MESSAGE` are never freed, and the tail is an aligned field of `entries`.
    unsafe {
        ring.submitter().register_buf_ring_with_flags(entries.as_ptr() as u64, BUFFER_COUNT as u16, 0, 0)?;
        let tail = AtomicU16::from_ptr(types::BufRingEntry::tail(entries.as_ptr()).cast_mut());
        let mut provide_buffer = |id: u16| {
            let entry = &mut entries[usize::from(tail.load(Ordering::Relaxed)) % BUFFER_COUNT];
            entry.set_addr(buffers[usize::from(id) * BUFFER_BYTES..].as_mut_ptr() as u64);
            entry.set_len(BUFFER_BYTES as u32);
            entry.set_bid(id);
            tail.fetch_add(1, Ordering::Release);
        };
        (0..BUFFER_COUNT as u16).for_each(&mut provide_buffer);
        for index in 0..sockets.len() as u32 {
            ring.submission().push(&opcode::RecvMulti::new(types::Fixed(index), 0).build().user_data(index.into()))?;
        }
        let mut request_count = 0;
        run_loop(BATCH_INTERVAL, || {
            let (submitter, mut submissions, mut completions) = ring.split();
            let mut submitted_count = submissions.len() as u32;
            let mut has_completions = true;
            // One call runs a bounded amount of the deferred work.
            while has_completions {
                let flags = io_uring::EnterFlags::GETEVENTS.bits();
                submitter.enter::<libc::sigset_t>(std::mem::take(&mut submitted_count), 0, flags, None)?;
                completions.sync();
                has_completions = completions.len() >= 20;
                for completion in &mut completions {
                    anyhow::ensure!(cqueue::more(completion.flags()), "the receive ended: {completion:?}");
                    provide_buffer(cqueue::buffer_select(completion.flags()).expect("a receive selects a buffer"));
                    let socket = types::Fixed(completion.user_data() as u32);
                    let reply = opcode::Send::new(socket, MESSAGE.as_ptr(), MESSAGE.len() as u32).build();
                    submissions.push(&reply.flags(io_uring::squeue::Flags::SKIP_SUCCESS))?;
                    request_count += 1;
                }
            }
            Ok(())
        })?;
        Ok(request_count)
    }
}

fn measure_variant(interface: Interface, congestion_control: Option<&str>) -> anyhow::Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    congestion_control.map(|name| sockopt::set_tcp_congestion(&listener, name)).transpose()?;
    let (mut clients, mut servers) = (Vec::new(), Vec::new());
    for _ in 0..CONNECTION_COUNT {
        clients.push_mut(TcpStream::connect(listener.local_addr()?)?).set_nodelay(true)?;
        servers.push_mut(listener.accept()?.0).set_nodelay(true)?;
    }
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let initial_cpu_time = get_cpu_time()?;
    let request_count = std::thread::scope(|scope| {
        scope.spawn(|| run_client(&clients).expect("the client failed"));
        match interface {
            Interface::LevelTriggered => serve_with_epoll(&servers, EventFlags::IN),
            Interface::EdgeTriggered => serve_with_epoll(&servers, EventFlags::IN | EventFlags::ET),
            Interface::IoUring => serve_with_io_uring(&servers),
        }
    })?;
    let cpu_us = (get_cpu_time()? - initial_cpu_time).as_secs_f64() * 1e6 / request_count as f64;
    Ok(format!("{interface:?}, {}: {cpu_us:.2} us", congestion_control.unwrap_or("default")))
}

fn main() -> anyhow::Result<()> {
    use Interface::{EdgeTriggered, IoUring, LevelTriggered};
    let variants = [(LevelTriggered, None), (EdgeTriggered, None), (EdgeTriggered, Some("reno")), (IoUring, None)];
    let threads = variants.map(|(interface, name)| std::thread::spawn(move || measure_variant(interface, name)));
    for thread in threads {
        println!("{}", thread.join().expect("a variant panicked")?);
    }
    Ok(())
}
