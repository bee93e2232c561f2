//! Runs the controller against a model of one first-in, first-out server, in steps of one millisecond.

use super::*;
use std::collections::VecDeque;

const TARGET_DELAY: Duration = Duration::from_millis(5);
const REQUESTS_PER_TRANSACTION: usize = 4;
const CAPACITY_PER_MS: usize = 10;
const BUSY_DATABASE: DatabaseId = DatabaseId(0);

#[derive(Default)]
struct Model {
    control: AdmissionControl<DatabaseId>,
    now: Instant,
    /// The arrival time, the number of later requests, and the database.
    server_queue: VecDeque<(Instant, usize, DatabaseId)>,
    database_count: u64,
    /// Transactions of `BUSY_DATABASE` never return, as if a leader held them.
    holds_busy_database: bool,
}

#[derive(Debug, Default)]
struct Report {
    commit_count: usize,
    refused_databases: Vec<DatabaseId>,
    max_delay: Duration,
}

impl Model {
    /// Runs one second with the given arrivals per millisecond, for distinct databases and for `BUSY_DATABASE`.
    fn run_second(&mut self, distinct_rate: usize, busy_rate: usize) -> Report {
        let mut report = Report::default();
        for time_ms in 0..1000 {
            self.now = self.now + Duration::from_millis(1);
            for index in 0..busy_rate + distinct_rate {
                self.database_count += 1;
                let database = if index < busy_rate { BUSY_DATABASE } else { DatabaseId(self.database_count) };
                if self.control.is_limiting() {
                    self.control.enqueue_request(self.now, database, database);
                } else {
                    self.start_transaction(database);
                }
            }
            while let Some(database) = self.control.poll_admitted() {
                self.start_transaction(database);
            }
            self.serve_requests(&mut report);
            if time_ms % CONTROL_INTERVAL.as_millis() == 0 {
                self.control.finish_interval(self.now, &mut report.refused_databases);
            }
        }
        report
    }

    fn start_transaction(&mut self, database: DatabaseId) {
        if !(self.holds_busy_database && database == BUSY_DATABASE) {
            self.server_queue.push_back((self.now, REQUESTS_PER_TRANSACTION - 1, database));
        }
    }

    fn serve_requests(&mut self, report: &mut Report) {
        for _ in 0..CAPACITY_PER_MS * REQUESTS_PER_TRANSACTION {
            let Some((arrival_time, remaining_count, database)) = self.server_queue.pop_front() else { return };
            report.max_delay = report.max_delay.max(self.now - arrival_time);
            self.control.record_delay(self.now - arrival_time, TARGET_DELAY);
            if remaining_count > 0 {
                self.server_queue.push_back((self.now, remaining_count - 1, database));
            } else {
                report.commit_count += 1;
                self.control.record_transaction_end();
            }
        }
    }
}

#[test]
fn keep_throughput_and_delay_at_three_times_capacity() {
    let mut model = Model::default();
    assert_eq!(model.run_second(CAPACITY_PER_MS, 0).refused_databases, []);
    model.run_second(3 * CAPACITY_PER_MS, 0);
    let Report { commit_count, max_delay, .. } = model.run_second(3 * CAPACITY_PER_MS, 0);
    assert!(commit_count >= 990 * CAPACITY_PER_MS && max_delay <= 2 * TARGET_DELAY, "{commit_count} {max_delay:?}");
    model.run_second(CAPACITY_PER_MS / 2, 0);
    assert!(model.control.is_idle());
}

#[test]
fn refuse_only_the_database_that_causes_the_overload() {
    let mut model = Model::default();
    model.run_second(CAPACITY_PER_MS / 2, 3 * CAPACITY_PER_MS);
    let mut refused_databases = model.run_second(CAPACITY_PER_MS / 2, 3 * CAPACITY_PER_MS).refused_databases;
    refused_databases.dedup();
    assert_eq!(refused_databases, [BUSY_DATABASE]);
}

#[test]
fn replace_tokens_of_held_transactions() {
    let mut model = Model { holds_busy_database: true, ..Model::default() };
    model.run_second(3 * CAPACITY_PER_MS, 0);
    model.run_second(1, 3 * CAPACITY_PER_MS);
    assert!(model.control.is_idle());
}
