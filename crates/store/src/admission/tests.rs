//! Runs a store worker's admission against a model of its event loop, in virtual time.

use super::*;
use bytes::Bytes;
use hearthdb_base::{Address, DatabaseId, NodeId, RegionId};
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::data::{Statement, TransactionId};
use hearthdb_protocol::message::CallId;

const REQUEST_COST_US: u64 = 40;
const REJECTION_COST_US: u64 = 2;
const ITERATION_COST_US: u64 = 100;
/// Requests per second if iterations had no fixed cost.
const CAPACITY: u64 = 1_000_000 / REQUEST_COST_US;
const MAX_READ_COUNT: usize = 1024;
const FRONT_COUNT: u64 = 400;
const SHARD_COUNT: u64 = 192;

/// Each serial has its own database. Fronts and shards take turns.
fn build_read(serial: u64, command_bytes: usize) -> ClientRequest {
    let statement = Statement::new(vec![0; command_bytes].into(), 1, UserId(1), Bytes::new());
    let operation = DataOperation::Read { statement, schema: Default::default() };
    ClientRequest {
        shard: ShardId { region: RegionId(1), index: (serial % SHARD_COUNT) as _, worker: 0 },
        caller: Caller { address: Address { node: NodeId(serial % FRONT_COUNT), worker: 0 }, call: CallId(serial) },
        request: DataRequest { database: DatabaseId(serial), epoch: 1, operation },
        deadline_ms: None,
    }
}

struct Model {
    admission: StoreAdmission,
    now_us: u64,
    /// The latest first.
    iteration_durations_us: [u64; 2],
    last_serial: u64,
    /// These arrive again in the next iteration.
    resent_serials: Vec<u64>,
}

#[derive(Debug, Default)]
struct Report {
    run_serials: Vec<u64>,
    granted_serials: Vec<u64>,
    rejection_count: usize,
    max_waiting_count: usize,
    /// When each first occurred.
    congested_at_us: Option<u64>,
    queued_at_us: Option<u64>,
    rejected_at_us: Option<u64>,
}

impl Model {
    fn new() -> Self {
        let admission = StoreAdmission::with_budget(AdmissionSettings::default(), 2 << 30);
        Self { admission, now_us: 0, iteration_durations_us: [0; 2], last_serial: 0, resent_serials: Vec::new() }
    }

    fn submit_request(&mut self, client: ClientRequest, in_progress_count: Option<usize>) -> AdmissionDecision {
        self.admission.submit_request(Instant::from_micros(self.now_us), client, in_progress_count)
    }

    /// An iteration reads at most `MAX_READ_COUNT` new requests, as the buffers of real sockets bound it too.
    fn run_load(&mut self, load_percent: u64, duration_ms: u64) -> Report {
        let (mut report, start_us, first_serial) = (Report::default(), self.now_us, self.last_serial);
        while self.now_us < start_us + duration_ms * 1000 {
            let arrived_serial = first_serial + (self.now_us - start_us) * CAPACITY * load_percent / 100_000_000;
            let mut decisions = Vec::new();
            for serial in std::mem::take(&mut self.resent_serials) {
                decisions.push(self.submit_request(build_read(serial, 100), Some(0)));
                assert!(
                    matches!(decisions.last(), Some(AdmissionDecision::Run(_))),
                    "the resend of serial={serial} waits"
                );
            }
            let resent_count = decisions.len();
            while self.last_serial < arrived_serial && decisions.len() < resent_count + MAX_READ_COUNT {
                self.last_serial += 1;
                decisions.push(self.submit_request(build_read(self.last_serial, 100), Some(0)));
            }
            let delay = Duration::from_micros(self.iteration_durations_us[0].min(self.iteration_durations_us[1]));
            decisions.extend(self.admission.poll_decisions(Instant::from_micros(self.now_us), delay));
            let mut duration_us = ITERATION_COST_US;
            for decision in decisions {
                match decision {
                    AdmissionDecision::Run(client) => {
                        duration_us += REQUEST_COST_US;
                        report.run_serials.push(client.caller.call.0);
                    }
                    AdmissionDecision::Wait => _ = report.queued_at_us.get_or_insert(self.now_us),
                    AdmissionDecision::Respond(caller, DataResponse::Admitted) => {
                        duration_us += REJECTION_COST_US;
                        report.granted_serials.push(caller.call.0);
                        self.resent_serials.push(caller.call.0);
                    }
                    AdmissionDecision::Respond(..) => {
                        (duration_us, report.rejection_count) =
                            (duration_us + REJECTION_COST_US, report.rejection_count + 1);
                        report.rejected_at_us.get_or_insert(self.now_us);
                    }
                }
            }
            report.congested_at_us = report.congested_at_us.or(self.admission.is_congested().then_some(self.now_us));
            report.max_waiting_count = report.max_waiting_count.max(self.admission.control.get_waiting_count());
            self.iteration_durations_us = [duration_us, self.iteration_durations_us[0]];
            self.now_us += duration_us;
        }
        report
    }

    /// Returns a model in which new requests wait.
    fn start_backlog() -> Self {
        let mut model = Self::new();
        assert!(model.run_load(200, 300).queued_at_us.is_some());
        model
    }
}

#[test]
fn keep_goodput_and_bound_the_queue_with_many_fronts_and_shards() {
    let mut model = Model::new();
    let steady = model.run_load(70, 1000);
    assert_eq!((steady.congested_at_us, steady.queued_at_us, steady.rejection_count), (None, None, 0));

    let Report { congested_at_us, queued_at_us, rejected_at_us, .. } = model.run_load(200, 10_000);
    assert!(None < congested_at_us && congested_at_us < queued_at_us && queued_at_us < rejected_at_us);
    let Report { run_serials, rejection_count, max_waiting_count, .. } = model.run_load(200, 1000);
    let goodput = run_serials.len() as u64;
    assert!(goodput >= CAPACITY * 9 / 10 && rejection_count > 0, "goodput={goodput} rejection_count={rejection_count}");
    assert!(max_waiting_count as u64 <= CAPACITY / 10, "max_waiting_count={max_waiting_count}");

    model.run_load(70, 1000);
    let recovered = model.run_load(70, 1000);
    assert_eq!((recovered.max_waiting_count, recovered.rejection_count), (0, 0));
    model.run_load(0, 3000);
    assert_eq!((model.admission.get_deadline(), model.admission.waiting_bytes), (None, 0));
}

#[test]
fn run_a_resent_request_once_and_a_cancelled_one_never() {
    const RESENT: u64 = 1 << 40;
    const CANCELLED: u64 = RESENT + 1;
    let mut model = Model::start_backlog();
    for serial in [RESENT, RESENT, CANCELLED] {
        assert!(matches!(model.submit_request(build_read(serial, 100), Some(0)), AdmissionDecision::Wait));
    }
    let mut cancel = build_read(CANCELLED, 0);
    cancel.request.operation = DataOperation::Cancel { call: CallId(CANCELLED) };
    assert!(matches!(model.submit_request(cancel, None), AdmissionDecision::Run(_)));
    let serials = model.run_load(0, 3000).run_serials;
    assert_eq!(Vec::from_iter(serials.into_iter().filter(|serial| *serial >= RESENT)), [RESENT]);
}

#[test]
fn request_a_resend_from_the_front_only_after_a_long_wait() {
    let mut model = Model::start_backlog();
    assert!(model.run_load(0, 3000).granted_serials.is_empty());
    let mut report = model.run_load(200, 2000);
    let Report { run_serials, granted_serials, .. } = model.run_load(0, 6000);
    report.run_serials.extend(run_serials);
    let last_serial = *granted_serials.last().expect("a backlog of 2 s has long waits");
    assert_eq!(report.run_serials.iter().filter(|serial| **serial == last_serial).count(), 1);
    assert!(model.admission.grants.is_empty());
}

#[test]
fn never_delay_admitted_work_or_a_large_command() {
    let mut model = Model::start_backlog();
    assert!(matches!(model.submit_request(build_read(1 << 40, 100), None), AdmissionDecision::Run(_)));
    assert!(matches!(model.submit_request(build_read(1 << 41, 1 << 20), Some(0)), AdmissionDecision::Run(_)));
}

#[test]
fn return_the_callers_of_a_shard_that_is_no_longer_led() {
    let mut model = Model::start_backlog();
    let callers = model.admission.remove_shard(build_read(5, 0).shard);
    assert!(!callers.is_empty() && callers.iter().all(|caller| caller.call.0 % SHARD_COUNT == 5));
    let serials = model.run_load(0, 3000).run_serials;
    assert!(!serials.is_empty() && serials.iter().all(|serial| serial % SHARD_COUNT != 5));
}

#[test]
fn bound_the_queue_memory_and_keep_half_for_databases_without_a_waiting_request() {
    let mut model = Model::start_backlog();
    let max_bytes = model.admission.max_waiting_bytes;
    let mut serials = 1 << 40..;
    // Each database sends `request_count` requests, which are too few to make it concurrent.
    let mut fill_queue = |request_count: u64| {
        let rejection = serials.by_ref().take(4096).find_map(|serial| {
            let mut client = build_read(serial, 60 << 10);
            client.request.database = DatabaseId(serial - serial % request_count);
            match model.submit_request(client, Some(0)) {
                AdmissionDecision::Respond(_, response) => Some(response),
                _ => None,
            }
        });
        (rejection, model.admission.waiting_bytes * 100 / max_bytes)
    };
    let result = fill_queue(2);
    assert!(matches!(result, (Some(DataResponse::Overloaded), 50)), "{result:?}");
    let result = fill_queue(1);
    assert!(matches!(result, (Some(DataResponse::WorkerOverloaded), 100)), "{result:?}");
}

fn build_delayed_read(serial: u64, wait_ms: u64) -> ClientRequest {
    let mut client = build_read(serial, 100);
    client.request.operation.add_wait(Duration::from_millis(wait_ms));
    client
}

impl Model {
    /// Returns a model with `request_count` delayed requests. A higher serial has waited longer.
    fn start_failover(request_count: u64) -> Self {
        let mut model = Self { now_us: 100_000_000, last_serial: request_count, ..Self::new() };
        for serial in 1..=request_count {
            assert!(matches!(
                model.submit_request(build_delayed_read(serial, 50 + serial), Some(0)),
                AdmissionDecision::Wait
            ));
        }
        model
    }
}

#[test]
fn start_the_backlog_of_a_failover_in_batches_and_oldest_first() {
    let mut model = Model::start_failover(2000);
    assert!(
        model.admission.is_congested() && model.admission.get_deadline() <= Some(Instant::from_micros(model.now_us))
    );
    assert_eq!(model.run_load(0, 1).run_serials.len(), BATCH_SIZE);
    let Report { run_serials, rejection_count, .. } = model.run_load(70, 1000);
    let (delayed_serials, later_serials) = run_serials.split_at(2000 - BATCH_SIZE);
    assert!(delayed_serials.iter().copied().eq((1..=2000 - BATCH_SIZE as u64).rev()));
    assert!(later_serials.is_sorted() && rejection_count == 0);
    assert_eq!(model.run_load(70, 100).queued_at_us, None);
    model.run_load(0, 3000);
    assert_eq!((model.admission.get_deadline(), model.admission.waiting_bytes), (None, 0));
}

#[test]
fn reject_an_overload_that_follows_a_failover() {
    let mut model = Model::start_failover(2000);
    model.run_load(200, 12_000);
    let Report { run_serials, rejection_count, .. } = model.run_load(200, 1000);
    assert!(run_serials.len() as u64 >= CAPACITY * 9 / 10 && rejection_count > 0, "rejection_count={rejection_count}");
    assert_eq!(model.admission.backlog.get_request_count(), 0);
}

#[test]
fn start_the_retry_of_an_interrupted_transaction_before_the_backlog() {
    let mut model = Model::start_failover(100);
    let session = SessionKey([1; 16]);
    model.admission.record_interruption(Instant::from_micros(model.now_us), session);
    let mut submit_begin = |serial| {
        let mut client = build_read(serial, 100);
        let statement = client.request.operation.get_statement().expect("a read has a statement").clone();
        let id = TransactionId { session, number: serial };
        client.request.operation = DataOperation::Begin { id, statement, schema: Default::default() };
        model.submit_request(client, Some(0))
    };
    assert!(matches!((submit_begin(1000), submit_begin(1001)), (AdmissionDecision::Run(_), AdmissionDecision::Wait)));
}

#[test]
fn return_the_backlog_of_a_shard_that_is_no_longer_led() {
    let mut model = Model::start_failover(2 * SHARD_COUNT);
    assert_eq!(model.admission.remove_shard(build_read(5, 0).shard).len(), 2);
    assert_eq!(model.run_load(0, 100).run_serials.len() as u64, 2 * SHARD_COUNT - 2);
}
