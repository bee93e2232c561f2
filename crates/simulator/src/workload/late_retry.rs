//! Repeats commits and retryable writes around the time at which their outcome records expire.

use super::{Client, draw_session_id};
use crate::history::{Attempt, Key, Operation, Outcome};
use crate::layout::SHORT_OUTCOME_RETENTION_MS;
use crate::network::MILLISECOND;
use bson::{Document, doc};

impl Client {
    /// May hand the session to a task that sends `command` again later. This client then starts a new session.
    pub(super) fn plan_late_retry(
        &mut self,
        command: Document,
        start_time: u64,
        outcome: Outcome,
        operations: &[Operation],
    ) {
        let Some(&Operation::Append(key, _)) = operations.iter().find(|item| matches!(item, Operation::Append(..)))
        else {
            return;
        };
        // The retry of a rejected write is a new write.
        if outcome == Outcome::Aborted || !self.driver.simulation.draw_bool(self.profile.late_retry_probability) {
            return;
        }
        let client = Self {
            driver: self.driver.clone_settings(),
            database: self.database.clone(),
            session_id: std::mem::replace(&mut self.session_id, draw_session_id(&self.driver)),
            fields: self.fields.clone(),
            recovery_token: self.recovery_token.clone(),
            ..*self
        };
        self.driver.simulation.spawn_task(client.run_late_retry(command, start_time, outcome, key));
    }

    async fn run_late_retry(mut self, command: Document, start_time: u64, first_outcome: Outcome, key: Key) {
        let simulation = self.driver.simulation.clone();
        simulation.sleep_up_to(3 * SHORT_OUTCOME_RETENTION_MS * MILLISECOND).await;
        let is_commit = command.contains_key("commitTransaction");
        match self.send_command(command).await {
            Ok(_) => simulation.count_event("LateRetryAnswered"),
            Err(failure) if is_commit && first_outcome == Outcome::Committed => assert!(
                !failure.has_label("TransientTransactionError")
                    || simulation.history.borrow().may_have_lost_commit(start_time),
                "the retry of an acknowledged commit reports an abort: {failure:?}"
            ),
            Err(_) => {}
        }
        // The other clients have moved on to later keys, and would not see a second application.
        let (start_time, mut operations) = (simulation.get_time(), Vec::new());
        self.fields = doc! {"lsid": &self.session_id};
        if !is_commit && self.read_lists(key, &mut operations).await.is_ok() {
            let (end_time, outcome) = (simulation.get_time(), Outcome::Committed);
            self.record_attempt(Attempt {
                start_time,
                end_time,
                operations,
                outcome,
                is_single_write: false,
                has_commit_request: false,
            });
        }
        self.driver.close_connection();
    }
}
