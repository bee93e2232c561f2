//! Runs the controller against a model of one event loop behind a network, in virtual time.

use super::*;
use std::collections::BTreeMap;

const MAX_DATABASE_QUEUE_LENGTH: usize = 256;
const REQUESTS_PER_TRANSACTION: u64 = 4;
const REQUEST_COST_US: u64 = 10;
const ITERATION_COST_US: u64 = 100;
/// Transactions per second if iterations had no fixed cost.
const CAPACITY: u64 = 1_000_000 / (REQUESTS_PER_TRANSACTION * REQUEST_COST_US);
/// Databases with lower ids have closed-loop writers. Each other database has one transaction.
const FIRST_SEQUENTIAL_DATABASE: u64 = 1000;
const BACKOFF_US: u64 = 400_000;

struct Transaction {
    database: u64,
    start_us: u64,
    completed_request_count: u64,
}

enum Event {
    Arrival(Transaction),
    Request(Transaction),
    Response(Transaction),
}

struct Model {
    control: AdmissionControl<Transaction>,
    /// The admitted requests without a response.
    in_flight: RequestCounts,
    /// The duration of the latest iteration, if it has served a request.
    queue_delay: Option<Duration>,
    now_us: u64,
    next_arrival_us: u64,
    next_expiry_us: u64,
    /// Keyed by time and serial number.
    events: BTreeMap<(u64, u64), Event>,
    serial: u64,
    /// Returns the time at which a response that is sent at the given time arrives.
    compute_delivery_us: fn(u64) -> u64,
}

#[derive(Debug, Default)]
struct Report {
    sequential_commit_count: u64,
    max_sequential_latency_us: u64,
    writer_commit_counts: BTreeMap<u64, u64>,
    immediate_rejection_count: u64,
    expired_count: usize,
}

fn create_control<T>() -> AdmissionControl<T> {
    AdmissionControl::new(AdmissionSettings::default(), MAX_DATABASE_QUEUE_LENGTH)
}

impl Model {
    fn new(compute_delivery_us: fn(u64) -> u64) -> Self {
        let control = create_control();
        let (in_flight, queue_delay) = Default::default();
        let (events, serial) = (BTreeMap::new(), FIRST_SEQUENTIAL_DATABASE);
        Self {
            control,
            in_flight,
            queue_delay,
            now_us: 0,
            next_arrival_us: 0,
            next_expiry_us: 0,
            events,
            serial,
            compute_delivery_us,
        }
    }

    fn schedule_event(&mut self, time_us: u64, event: Event) {
        self.serial += 1;
        self.events.insert((time_us, self.serial), event);
    }

    fn schedule_arrival(&mut self, start_us: u64, database: u64) {
        self.schedule_event(start_us, Event::Arrival(Transaction { database, start_us, completed_request_count: 0 }));
    }

    fn add_writers(&mut self, database: u64, writer_count: usize) {
        (0..writer_count).for_each(|_| self.schedule_arrival(self.now_us, database));
    }

    fn send_request(&mut self, transaction: Transaction) {
        self.in_flight.add_request(DatabaseId(transaction.database));
        self.schedule_event(self.now_us, Event::Request(transaction));
    }

    fn reject_transaction(&mut self, transaction: Transaction) {
        if transaction.database < FIRST_SEQUENTIAL_DATABASE {
            self.schedule_arrival(self.now_us + BACKOFF_US, transaction.database);
        }
    }

    fn handle_arrival(&mut self, transaction: Transaction, report: &mut Report) {
        let database = DatabaseId(transaction.database);
        let arrival = Arrival { database, in_progress_count: self.in_flight.get_count(database), is_retry: false };
        match self.control.submit_request(Instant::from_micros(self.now_us), arrival, transaction) {
            Decision::Admitted(transaction) => self.send_request(transaction),
            Decision::Rejected(transaction, _) => {
                report.immediate_rejection_count += 1;
                self.reject_transaction(transaction);
            }
            Decision::Queued => {}
        }
    }

    fn handle_response(&mut self, mut transaction: Transaction, report: &mut Report) {
        let database = transaction.database;
        self.in_flight.remove_request(DatabaseId(database));
        transaction.completed_request_count += 1;
        if transaction.completed_request_count < REQUESTS_PER_TRANSACTION {
            self.send_request(transaction);
        } else if database < FIRST_SEQUENTIAL_DATABASE {
            *report.writer_commit_counts.entry(database).or_default() += 1;
            self.schedule_arrival(self.now_us, database);
        } else {
            report.sequential_commit_count += 1;
            report.max_sequential_latency_us = report.max_sequential_latency_us.max(self.now_us - transaction.start_us);
        }
    }

    fn run_second(&mut self, sequential_rate: u64) -> Report {
        let mut report = Report::default();
        let end_us = self.now_us + 1_000_000;
        self.next_arrival_us = self.now_us;
        while self.now_us < end_us {
            while sequential_rate > 0 && self.next_arrival_us <= self.now_us {
                self.schedule_arrival(self.next_arrival_us, self.serial);
                self.next_arrival_us += 1_000_000 / sequential_rate;
            }
            let now = Instant::from_micros(self.now_us);
            for transaction in self.control.poll_admitted(now, self.in_flight.build_load(self.queue_delay)) {
                self.send_request(transaction);
            }
            if self.now_us >= self.next_expiry_us {
                self.next_expiry_us = (now + CONTROL_INTERVAL).as_micros();
                for transaction in self.control.remove_expired(now) {
                    report.expired_count += 1;
                    self.reject_transaction(transaction);
                }
            }
            let mut requests = Vec::new();
            while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now_us) {
                match entry.remove() {
                    Event::Arrival(transaction) => self.handle_arrival(transaction, &mut report),
                    Event::Request(transaction) => requests.push(transaction),
                    Event::Response(transaction) => self.handle_response(transaction, &mut report),
                }
            }
            let iteration_us = ITERATION_COST_US + REQUEST_COST_US * requests.len() as u64;
            self.now_us += iteration_us;
            self.queue_delay = (!requests.is_empty()).then(|| Duration::from_micros(iteration_us));
            for transaction in requests {
                self.schedule_event((self.compute_delivery_us)(self.now_us), Event::Response(transaction));
            }
        }
        report
    }

    /// Returns the report of the fourth second.
    fn run_until_stable(&mut self, sequential_rate: u64) -> Report {
        (0..3).for_each(|_| drop(self.run_second(sequential_rate)));
        self.run_second(sequential_rate)
    }
}

const LOOPBACK: fn(u64) -> u64 = |time_us| time_us + 500;
const SLOW_NETWORK: fn(u64) -> u64 = |time_us| time_us + 6000;
/// Also delivers nothing during the first 40 ms of every 200 ms.
const STALLING_NETWORK: fn(u64) -> u64 = |time_us| (time_us + 6000).max(time_us - time_us % 200_000 + 40_000);

#[test]
fn keep_throughput_and_reject_on_arrival_at_three_times_capacity() {
    for network in [LOOPBACK, SLOW_NETWORK] {
        let mut model = Model::new(network);
        model.run_second(CAPACITY / 2);
        for second in 0..4 {
            let report = model.run_second(3 * CAPACITY);
            assert!(report.sequential_commit_count >= CAPACITY * 9 / 10, "second={second} {report:?}");
            let is_rejection_immediate = report.immediate_rejection_count > 100 * report.expired_count as u64;
            assert!(second == 0 || is_rejection_immediate, "second={second} {report:?}");
        }
        model.run_second(CAPACITY / 2);
        let report = model.run_second(CAPACITY / 2);
        assert!(report.max_sequential_latency_us < 4 * network(0) + 4000, "{report:?}");
        (0..3).for_each(|_| drop(model.run_second(0)));
        assert!(model.control.is_idle());
    }
}

#[test]
fn reject_nothing_because_of_network_delay() {
    for network in [SLOW_NETWORK, STALLING_NETWORK] {
        let mut model = Model::new(network);
        for _ in 0..4 {
            let report = model.run_second(CAPACITY * 6 / 10);
            assert_eq!((report.immediate_rejection_count, report.expired_count), (0, 0), "{report:?}");
        }
    }
}

#[test]
fn divide_the_remaining_capacity_equally_between_concurrent_databases() {
    let mut model = Model::new(LOOPBACK);
    (0..100).for_each(|database| model.add_writers(database, if database % 2 == 0 { 10 } else { 150 }));
    let report = model.run_until_stable(CAPACITY / 2);
    assert!(report.sequential_commit_count >= CAPACITY * 49 / 100, "{report:?}");
    assert!(report.max_sequential_latency_us < 8000, "{report:?}");
    assert_eq!((report.immediate_rejection_count, report.expired_count), (0, 0));
    let counts = || report.writer_commit_counts.values().copied();
    assert!(counts().count() == 100 && counts().sum::<u64>() >= CAPACITY / 4, "{report:?}");
    assert!(counts().max().unwrap() - counts().min().unwrap() <= 2, "{report:?}");
}

#[test]
fn give_concurrent_databases_all_capacity_without_others_and_a_share_under_overload() {
    let mut model = Model::new(LOOPBACK);
    model.add_writers(0, 1000);
    let report = model.run_until_stable(0);
    assert!(report.writer_commit_counts[&0] >= CAPACITY * 95 / 100, "{report:?}");
    let report = model.run_until_stable(3 * CAPACITY);
    assert!((CAPACITY / 10..CAPACITY / 4).contains(&report.writer_commit_counts[&0]), "{report:?}");
}

#[test]
fn serve_new_databases_and_urgent_requests_first() {
    let mut queue = FairQueue::default();
    let push_request = |queue: &mut FairQueue<_>, database, request, is_urgent| {
        queue.push_request(Instant::default(), DatabaseId(database), request, is_urgent)
    };
    ["first", "second", "third"].into_iter().for_each(|request| push_request(&mut queue, 1, request, false));
    assert_eq!([queue.pop_request(), queue.pop_request()], ["first", "second"].map(Some));
    push_request(&mut queue, 1, "urgent", true);
    push_request(&mut queue, 2, "new database", false);
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop_request())), ["new database", "urgent", "third"]);
}

#[test]
fn admit_sequential_databases_while_one_tenant_makes_the_loop_slow() {
    let mut control = create_control();
    let load = Load { queue_delay: Some(Duration::from_millis(20)), request_count: 101, database_count: 2 };
    for index in 0..5000 {
        let (now, database) = (Instant::from_micros(index * 1000), DatabaseId(FIRST_SEQUENTIAL_DATABASE + index));
        assert!(control.poll_admitted(now, load).is_empty());
        let decision = control.submit_request(now, Arrival { database, in_progress_count: 0, is_retry: false }, ());
        assert!(matches!(decision, Decision::Admitted(())), "index={index}");
        assert!(!control.is_congested(), "index={index}");
    }
}

#[test]
fn queue_a_short_burst_without_rejections() {
    let mut model = Model::new(LOOPBACK);
    for load_percent in [50, 140, 140, 50, 50, 50] {
        let report = model.run_second(CAPACITY * load_percent / 100);
        assert_eq!((report.immediate_rejection_count, report.expired_count), (0, 0), "{report:?}");
    }
    assert_eq!(model.control.get_waiting_count(), 0);
}
