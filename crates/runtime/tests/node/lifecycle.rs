use crate::harness::{ReportedEvent, TestNode, build_options};
use hearthdb_base::file_system::{FileSystem, OpenOptions};
use hearthdb_base::{Job, JobClass};
use hearthdb_protocol::topology::NodeRole;
use hearthdb_protocol::worker::WorkerStatus;
use hearthdb_runtime::DataDirectory;
use std::io::{self, Write};
use std::net::TcpStream;
use std::sync::RwLock;

#[track_caller]
fn expect_http_response(node: &TestNode, path: &str, expected_status: u16, expected_text: &str) {
    let mut socket = TcpStream::connect(node.metrics_address).unwrap();
    socket.write_all(format!("GET {path} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).unwrap();
    let response = io::read_to_string(socket).unwrap();
    assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{response}");
    assert!(response.contains(expected_text), "{response}");
}

#[test]
fn report_readiness_and_end_on_failure() {
    let node = TestNode::start(build_options("store", NodeRole::Store));
    expect_http_response(&node, "/ready", 200, "ok");
    expect_http_response(&node, "/metrics", 200, "hearthdb_loop_iterations_total{worker=\"0\"}");
    expect_http_response(&node, "/other", 404, "/metrics");
    node.set_status(WorkerStatus::NotReady { reason: "recovering".into() });
    node.run_action(|_| ());
    expect_http_response(&node, "/ready", 503, "worker 0: recovering");
    expect_http_response(&node, "/health", 200, "ok");
    node.set_status(WorkerStatus::Failed { reason: "fsync failed".into() });
    assert_eq!(format!("{:#}", node.thread.join().unwrap().unwrap_err()), "worker 0 failed: fsync failed");
}

#[test]
fn run_a_log_job_while_all_other_pools_are_blocked() {
    static BLOCKING_LOCK: RwLock<()> = RwLock::new(());
    let node = TestNode::start(build_options("store", NodeRole::Store));
    let guard = BLOCKING_LOCK.write().unwrap();
    let classes = [JobClass::Read, JobClass::Query, JobClass::Background].repeat(100);
    let blocked_jobs: Vec<_> = node.run_action(|context| {
        classes.into_iter().map(|class| context.spawn_job(Job::new(class, || drop(BLOCKING_LOCK.read())))).collect()
    });
    let receive_completion = || match node.receive_event() {
        ReportedEvent::JobCompleted(job, output) => (job, output.downcast_ref::<u32>().copied()),
        event => panic!("expected a job's completion, received {event:?}"),
    };
    let log_job = node.run_action(|context| context.spawn_job(Job::new(JobClass::Log, || 42u32)));
    assert_eq!(receive_completion(), (log_job, Some(42)));
    drop(guard);
    let mut completed_jobs: Vec<_> = blocked_jobs.iter().map(|_| receive_completion().0).collect();
    completed_jobs.sort();
    assert_eq!(completed_jobs, blocked_jobs);
}

#[test]
fn lock_the_data_directory_and_access_its_files() {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::open(root.path()).unwrap();
    assert!(DataDirectory::open(root.path()).err().unwrap().to_string().contains("in use by another process"));
    assert!(directory.list_directory("").unwrap().is_empty());

    directory.create_directory("log/0").unwrap();
    let file = directory.open_file("log/new", OpenOptions { should_create: true, is_direct: false }).unwrap();
    file.write_all_at(b"record", 2).unwrap();
    directory.rename_file("log/new", "log/1").unwrap();
    drop(directory);

    let directory = DataDirectory::open(root.path()).unwrap();
    assert_eq!(directory.list_directory("log").unwrap(), ["0", "1"]);
    let file = directory.open_file("log/1", OpenOptions { should_create: true, is_direct: false }).unwrap();
    let mut contents = [1; 8];
    file.read_exact_at(&mut contents, 0).unwrap();
    assert_eq!(&contents, b"\0\0record");
    assert!(!file.read_cached_at(&mut contents, 1).unwrap(), "a short read must not count as complete");
}
