//! A keyspace without rows, for a statement that no database serves.

use crate::{Interrupt, KeyValueAccess};
use bytes::Bytes;

/// Interrupts a statement that writes, or that exceeds `remaining_work_ns`.
pub struct EmptyKeyspace<'a> {
    pub remaining_work_ns: u64,
    /// Receives each estimate of work, so that a job can yield its CPU.
    pub report_work_ns: &'a dyn Fn(u64) -> Result<(), Interrupt>,
}

impl KeyValueAccess for EmptyKeyspace<'_> {
    fn get(&mut self, _key: &[u8]) -> Result<Option<Bytes>, Interrupt> {
        Ok(None)
    }

    fn scan(&mut self, _: &[u8], _: &[u8], _: bool, _: usize, _: &mut Vec<(Bytes, Bytes)>) -> Result<(), Interrupt> {
        Ok(())
    }

    fn put(&mut self, _key: Bytes, _value: Bytes) -> Result<(), Interrupt> {
        Err(Interrupt)
    }

    fn delete(&mut self, _key: Bytes) -> Result<(), Interrupt> {
        Ok(())
    }

    fn set_savepoint(&mut self) {}

    fn roll_back_to_savepoint(&mut self) {}

    fn charge_work_ns(&mut self, duration_ns: u64) -> Result<(), Interrupt> {
        self.remaining_work_ns = self.remaining_work_ns.checked_sub(duration_ns).ok_or(Interrupt)?;
        (self.report_work_ns)(duration_ns)
    }
}
