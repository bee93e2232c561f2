//! Creates, restores and drops databases, and checks that a name always leads to its own, current data.
//!
//! Commands are repeated through other fronts until they succeed, so an earlier copy that landed late would destroy or
//! revive a later database. A name is abandoned only if a command that no front orders, such as a write, has no reply.

use super::choose_home_region;
use crate::driver::{Driver, Failure, REAUTHENTICATION_REQUIRED, RECOVERY_TIMEOUT, get_integer};
use crate::executor::Simulation;
use crate::history::{ErasedMarker, Marker};
use crate::layout::{REGION_NAMES, ROOT_USER};
use crate::network::{MILLISECOND, SECOND};
use crate::workload::COLLECTION;
use bson::{Document, Uuid, doc};
use std::rc::Rc;

const NAMESPACE_NOT_FOUND: i32 = 26;
const CONFLICTING_OPERATION: i32 = 117;
const LOST_NAME_TIMEOUT: u64 = 15 * SECOND;
/// A copy of one of these that arrives after a later command on its name must have no effect.
const ORDERED_COMMANDS: [&str; 4] = ["createDatabase", "dropDatabase", "moveDatabase", "find"];

/// Except for `Failure::NoReply`, only a quorum override may cause it.
enum Interruption {
    Failure(Failure),
    Anomaly(String),
}

impl From<Failure> for Interruption {
    fn from(failure: Failure) -> Self {
        Self::Failure(failure)
    }
}

type StepResult<T = ()> = Result<T, Interruption>;

/// A client of one name, with a driver in every region.
struct NameClient {
    simulation: Rc<Simulation>,
    drivers: [Driver; REGION_NAMES.len()],
    name: String,
    start_time: u64,
    /// When the creation of the name's latest database began.
    creation_time: u64,
    last_id: i64,
    expected_ids: Vec<i64>,
    /// Counts the commands that may still take effect.
    unknown_count: u64,
    /// Of the documents that have not been erased.
    markers: Vec<Marker>,
}

impl NameClient {
    fn new(simulation: &Rc<Simulation>, prefix: &str) -> Self {
        let resends_commands = simulation.draw_bool(0.6);
        Self {
            simulation: simulation.clone(),
            drivers: REGION_NAMES.map(|region| {
                let mut driver = Driver::new(simulation, region, ROOT_USER);
                driver.resends_commands = resends_commands;
                driver
            }),
            name: format!("{prefix}_{}", simulation.get_time()),
            start_time: simulation.get_time(),
            creation_time: simulation.get_time(),
            last_id: 0,
            expected_ids: Vec::new(),
            unknown_count: 0,
            markers: Vec::new(),
        }
    }

    /// Except for a drop, the command of a driver that does not resend it may be ordered from its arrival.
    fn is_ordered(&self, command: &Document) -> bool {
        command.contains_key("dropDatabase")
            || (self.drivers[0].resends_commands && ORDERED_COMMANDS.iter().any(|name| command.contains_key(name)))
    }

    fn is_exposed_to_override(&self) -> bool {
        self.simulation.history.borrow().may_have_lost_commit(self.start_time)
    }

    /// Panics on an anomaly that no override explains. Returns whether the step has completed.
    fn check_step(&self, result: StepResult) -> bool {
        let problem = match result {
            Ok(()) => return true,
            Err(Interruption::Failure(Failure::NoReply)) => return false,
            Err(Interruption::Failure(failure)) => format!("gets {failure:?}"),
            Err(Interruption::Anomaly(problem)) => problem,
        };
        assert!(self.is_exposed_to_override(), "database {} {problem}", self.name);
        false
    }

    /// Demands that the markers from `first_index` on leave the files of every region except `home_region`.
    fn record_erasure(&mut self, first_index: usize, cause: &str, home_region: Option<&str>) {
        let markers = self.markers.split_off(first_index);
        // A move has only been requested.
        let start_time = home_region.is_none().then(|| self.simulation.get_time());
        if !self.is_exposed_to_override() {
            self.simulation.history.borrow_mut().erased_markers.extend(markers.into_iter().map(|marker| {
                ErasedMarker {
                    marker,
                    database_name: self.name.clone(),
                    cause: format!("{cause} of {}", self.name),
                    home_region: home_region.map(Into::into),
                    start_time,
                }
            }));
        }
    }

    async fn run_once(&mut self, database: &str, mut command: Document) -> Result<Document, Failure> {
        let index = self.simulation.draw_number(0..self.drivers.len() as u64) as usize;
        if self.simulation.draw_bool(0.5) {
            command.insert("maxTimeMS", self.simulation.choose_value(&[100, 1000]));
        }
        let (is_ordered, driver) = (self.is_ordered(&command), &mut self.drivers[index]);
        let socket_timeout = driver.socket_timeout;
        // A paused front then reads the command after its client has continued elsewhere.
        if is_ordered && self.simulation.draw_bool(0.3) {
            driver.socket_timeout = SECOND;
        }
        let mut result = driver.run_command(database, &command).await;
        let is_rejection = |failure: &Failure| failure.get_code() == Some(REAUTHENTICATION_REQUIRED);
        if driver.resends_commands && result.as_ref().is_err_and(is_rejection) {
            result = driver.run_command(database, &command).await;
        }
        driver.socket_timeout = socket_timeout;
        self.unknown_count += u64::from(result.as_ref().is_err_and(Failure::is_indeterminate));
        result
    }

    /// Repeats `command` while it fails transiently or with one of `retried_codes`.
    async fn run_until_decided(
        &mut self,
        database: &str,
        command: Document,
        retried_codes: &[i32],
    ) -> StepResult<Document> {
        let start_time = self.simulation.get_time();
        loop {
            let failure = match self.run_once(database, command.clone()).await {
                Ok(reply) => return Ok(reply),
                Err(failure) => failure,
            };
            let is_retried = failure.get_code().is_some_and(|code| retried_codes.contains(&code));
            let is_repeatable =
                failure.is_transient() || (matches!(failure, Failure::NoReply) && self.is_ordered(&command));
            if !is_repeatable && (!is_retried || self.is_exposed_to_override()) {
                return Err(failure.into());
            }
            // A create or drop that the catalog lost midway leaves a name without data, whose requests time out.
            let is_data_command = command.contains_key("find") || command.contains_key("update");
            if is_data_command
                && self.simulation.get_time() >= start_time + LOST_NAME_TIMEOUT
                && self.simulation.history.borrow().may_have_lost_catalog_commit(self.start_time)
            {
                return Err(failure.into());
            }
            let name = &self.name;
            assert!(
                self.simulation.get_time() < start_time + RECOVERY_TIMEOUT,
                "no recovery: {command} on {name} fails with {failure:?}"
            );
            self.simulation.sleep_up_to(300 * MILLISECOND).await;
        }
    }

    /// Returns the ids in `reply`. Not even an override may put another database's documents there.
    fn parse_ids(&self, reply: &Document) -> Vec<i64> {
        let documents = reply.get_document("cursor").unwrap().get_array("firstBatch").unwrap();
        Vec::from_iter(documents.iter().map(|document| {
            let (document, name) = (document.as_document().unwrap(), &self.name);
            assert_eq!(document.get_str("owner").ok(), Some(&name[..]), "database {name} has a foreign document");
            get_integer(document, "_id").unwrap()
        }))
    }

    async fn check_documents(&mut self) -> StepResult {
        // A new name may be unknown for some seconds.
        let reply =
            self.run_until_decided(&self.name.clone(), doc! {"find": COLLECTION}, &[NAMESPACE_NOT_FOUND]).await?;
        let (ids, expected_ids) = (self.parse_ids(&reply), &self.expected_ids);
        if ids == *expected_ids {
            Ok(())
        } else {
            Err(Interruption::Anomaly(format!("has {ids:?}, expected {expected_ids:?}")))
        }
    }

    /// Returns the document's id.
    async fn write_document(&mut self, database: &str) -> StepResult<i64> {
        self.last_id += 1;
        let marker = self.simulation.draw_bytes();
        self.markers.push(marker);
        let fields = doc! {"owner": &self.name, "marker": Uuid::from_bytes(marker)};
        let update = doc! {"q": {"_id": self.last_id}, "u": fields, "upsert": true};
        self.run_until_decided(database, doc! {"update": COLLECTION, "updates": [update]}, &[NAMESPACE_NOT_FOUND])
            .await?;
        Ok(self.last_id)
    }

    async fn add_document(&mut self) -> StepResult {
        let id = self.write_document(&self.name.clone()).await?;
        self.expected_ids.push(id);
        self.check_documents().await
    }

    async fn create_database(&mut self) -> StepResult {
        self.creation_time = self.simulation.get_time();
        let create = doc! {"createDatabase": &self.name, "region": choose_home_region(&self.simulation)};
        self.run_until_decided("admin", create, &[]).await?;
        self.check_documents().await?;
        self.add_document().await
    }

    async fn start_move(&mut self) -> StepResult {
        let command =
            doc! {"moveDatabase": &self.name, "toRegion": choose_home_region(&self.simulation), "wait": false};
        self.run_until_decided("admin", command, &[]).await?;
        self.simulation.sleep_up_to(500 * MILLISECOND).await;
        Ok(())
    }

    async fn drop_database(&mut self) -> StepResult {
        let name = self.name.clone();
        match self.run_until_decided(&name, doc! {"dropDatabase": 1}, &[]).await {
            Err(Interruption::Failure(failure)) if failure.get_code() == Some(NAMESPACE_NOT_FOUND) => {
                // Only a region that the catalog's recovery has not merged yet may know the database, which then stays.
                // Otherwise an earlier copy of the command has dropped it.
                if self.simulation.history.borrow().may_have_lost_catalog_commit(self.creation_time) {
                    self.markers.clear();
                }
            }
            result => drop(result?),
        }
        self.expected_ids.clear();
        self.record_erasure(0, "the drop", None);
        match self.run_once(&name, doc! {"find": COLLECTION}).await {
            Ok(reply) => Err(Interruption::Anomaly(format!("is served after its drop: {:?}", self.parse_ids(&reply)))),
            Err(Failure::NoReply) => Ok(()),
            Err(failure) if failure.is_transient() || failure.get_code() == Some(NAMESPACE_NOT_FOUND) => Ok(()),
            Err(failure) => Err(failure.into()),
        }
    }

    /// Replaces the database's documents in one step, as `restore --drop` does, or abandons the attempt.
    async fn restore_database(&mut self) -> StepResult {
        let reply = self.run_until_decided("admin", doc! {"stageDatabase": &self.name, "replace": true}, &[]).await?;
        let staged_name = reply.get_str("stagedName").unwrap();
        let new_ids = vec![self.write_document(staged_name).await?, self.write_document(staged_name).await?];
        self.add_document().await?;
        if self.simulation.draw_bool(0.2) {
            self.run_until_decided("admin", doc! {"abortStagedDatabase": staged_name}, &[]).await?;
            return self.check_documents().await;
        }
        let commit = doc! {"commitStagedDatabase": staged_name};
        // The reads below then overlap the switch.
        let mut switch = commit.clone();
        switch.insert("maxTimeMS", self.simulation.draw_number(1..400) as i32);
        let driver = &mut self.drivers[self.simulation.draw_number(0..REGION_NAMES.len() as u64) as usize];
        if driver.run_command("admin", &switch).await.is_err() {
            self.check_switch_is_atomic(&new_ids).await?;
        }
        self.run_until_decided("admin", commit, &[CONFLICTING_OPERATION]).await?;
        self.expected_ids = new_ids;
        self.simulation.count_event("Restored");
        self.check_documents().await
    }

    /// Reads see the old documents until one has seen `new_ids`, and then only those.
    async fn check_switch_is_atomic(&mut self, new_ids: &[i64]) -> StepResult {
        for _ in 0..4 {
            let Ok(reply) = self.run_once(&self.name.clone(), doc! {"find": COLLECTION}).await else { continue };
            let ids = self.parse_ids(&reply);
            if ids != self.expected_ids && ids != new_ids {
                return Err(Interruption::Anomaly(format!("has {ids:?} during the switch to {new_ids:?}")));
            }
            self.expected_ids = ids;
        }
        Ok(())
    }

    async fn run_lifetime(&mut self) -> StepResult {
        self.create_database().await?;
        if self.simulation.draw_bool(0.4) {
            self.restore_database().await?;
        }
        self.start_move().await?;
        self.add_document().await?;
        self.start_move().await?;
        self.drop_database().await
    }

    /// Deletes and compacts documents, and then moves the remaining ones. The database stays.
    async fn erase_documents(&mut self, end_time: u64) -> StepResult {
        let name = self.name.clone();
        self.create_database().await?;
        if self.simulation.draw_bool(0.5) {
            // The change history then has a copy of each marker.
            let create = doc! {"create": "recorded", "changeStreamRetentionSeconds": 3600};
            self.run_until_decided(&name, create, &[NAMESPACE_NOT_FOUND]).await?;
        }
        while self.simulation.get_time() < end_time {
            let unknown_count = self.unknown_count;
            self.add_document().await?;
            if self.simulation.draw_bool(0.2) {
                self.start_move().await?;
            }
            self.simulation.sleep_up_to(3 * SECOND).await;
            // An earlier copy of the write could insert the document again.
            if self.unknown_count > unknown_count {
                continue;
            }
            let delete = doc! {"delete": COLLECTION, "deletes": [{"q": {"_id": self.expected_ids.pop()}, "limit": 1}]};
            self.run_until_decided(&name, delete, &[NAMESPACE_NOT_FOUND]).await?;
            self.run_until_decided(&name, doc! {"compact": COLLECTION}, &[NAMESPACE_NOT_FOUND]).await?;
            self.record_erasure(self.markers.len() - 1, "a delete and the compaction", None);
        }
        let region = choose_home_region(&self.simulation);
        self.run_until_decided("admin", doc! {"moveDatabase": &name, "toRegion": region, "wait": false}, &[]).await?;
        self.record_erasure(0, "the move", Some(region));
        Ok(())
    }

    /// After an override, the name must lead to one home, or else work again once it is dropped and created.
    async fn verify_after_override(mut self) {
        let name = self.name.clone();
        let first_read = self.run_until_decided(&name, doc! {"find": COLLECTION}, &[]).await;
        self.start_time = self.simulation.get_time();
        let result = async {
            match first_read {
                Ok(reply) => self.expected_ids = self.parse_ids(&reply),
                Err(error @ Interruption::Failure(Failure::NoReply)) => return Err(error),
                Err(_) => {
                    self.drop_database().await?;
                    self.create_database().await?;
                }
            }
            for _ in 0..REGION_NAMES.len() {
                self.add_document().await?;
            }
            Ok(())
        };
        let result = result.await;
        self.check_step(result);
    }
}

/// Creates, writes, restores, moves and drops one name repeatedly.
pub async fn recreate_databases(simulation: Rc<Simulation>, end_time: u64) {
    while simulation.get_time() < end_time {
        let mut client = NameClient::new(&simulation, "temporary");
        while simulation.get_time() < end_time && !client.is_exposed_to_override() {
            let result = client.run_lifetime().await;
            if !client.check_step(result) {
                break;
            }
            simulation.count_event("Recreated");
        }
        simulation.sleep_for(300 * MILLISECOND).await;
    }
}

pub async fn erase_documents(simulation: Rc<Simulation>, end_time: u64) {
    let mut client = NameClient::new(&simulation, "compacted");
    let result = client.erase_documents(end_time).await;
    client.check_step(result);
}

/// Creates databases that stay, moves some of them once, and checks them all after the faults.
pub async fn create_permanent_databases(simulation: Rc<Simulation>, end_time: u64) {
    while simulation.get_time() < end_time {
        simulation.spawn_task(run_permanent_database(NameClient::new(&simulation, "lasting"), end_time));
        simulation.sleep_for(simulation.draw_number(100 * MILLISECOND..2 * SECOND)).await;
    }
}

async fn run_permanent_database(mut client: NameClient, end_time: u64) {
    let simulation = client.simulation.clone();
    let mut result = client.create_database().await;
    let is_moved = result.is_ok() && simulation.draw_bool(0.5);
    if is_moved {
        simulation.sleep_up_to(3 * SECOND).await;
        result = client.start_move().await;
    }
    let last_change_time = if is_moved { end_time } else { simulation.get_time() };
    let has_reply = !matches!(result, Err(Interruption::Failure(Failure::NoReply)));
    let is_complete = client.check_step(result);
    simulation.sleep_for(end_time.saturating_sub(simulation.get_time())).await;
    if simulation.history.borrow().losses.iter().all(|loss| last_change_time < loss.start_time) {
        // The survivors held all of it, so no anomaly is allowed.
        client.start_time = simulation.get_time();
    }
    if is_complete && !client.is_exposed_to_override() {
        let result = client.add_document().await;
        client.check_step(result);
    } else if has_reply {
        client.verify_after_override().await;
    }
}
