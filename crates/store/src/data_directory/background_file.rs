//! A file of the worker's directory that background jobs keep current.

use super::WorkerDirectory;
use crate::host::{JobOwner, ReplicaHost};
use hearthdb_base::{Instant, Job, JobClass, JobOutput};
use hearthdb_protocol::worker::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::{self, ErrorKind};
use std::time::Duration;

const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct BackgroundFile {
    directory: WorkerDirectory,
    name: &'static str,
    pub needs_write: bool,
    /// `None` while a write is in progress.
    next_write_time: Option<Instant>,
}

impl BackgroundFile {
    pub fn new(directory: WorkerDirectory, name: &'static str) -> Self {
        Self { directory, name, needs_write: false, next_write_time: Some(Instant::default()) }
    }

    /// Returns `None` if the file is missing or corrupt. Blocks.
    pub fn read_value<T: DeserializeOwned>(&self) -> io::Result<Option<T>> {
        match self.directory.read_value(self.name) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Like `read_value`, but creates a missing file with `initial_value`. That succeeds before the worker has any data, so
    /// a worker with data lacks the file only after an upgrade.
    pub fn read_or_create_value<T: Serialize + DeserializeOwned>(
        &mut self,
        host: &ReplicaHost,
        initial_value: T,
    ) -> io::Result<Option<T>> {
        if !self.directory.read_value::<T>(self.name).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            return self.read_value();
        }
        match host.is_empty() {
            true => self.directory.write_value(self.name, &initial_value)?,
            false => self.write_value(&initial_value),
        }
        Ok(Some(initial_value))
    }

    /// Blocks. After a failure, `start_due_write` tries again.
    pub fn write_value(&mut self, value: &impl Serialize) {
        self.needs_write = self.directory.write_value(self.name, value).is_err();
    }

    pub fn start_due_write<T: Clone + Serialize + Send + 'static>(
        &mut self,
        context: &mut dyn Context,
        host: &mut ReplicaHost,
        owner: JobOwner,
        value: &T,
    ) {
        if self.needs_write && self.next_write_time.take_if(|time| *time <= context.get_time()).is_some() {
            self.needs_write = false;
            let (directory, name, value) = (self.directory.clone(), self.name, value.clone());
            host.spawn_job(context, Job::new(JobClass::Background, move || directory.write_value(name, &value)), owner);
        }
    }

    pub fn handle_job(&mut self, output: JobOutput, now: Instant) {
        self.next_write_time = Some(now);
        if let Err(error) = *output.downcast::<io::Result<()>>().expect("the job writes the file") {
            tracing::warn!(%error, "cannot write {}", self.name);
            (self.needs_write, self.next_write_time) = (true, Some(now + WRITE_RETRY_INTERVAL));
        }
    }
}
