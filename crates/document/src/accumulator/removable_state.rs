//! The state of `$push`, `$addToSet` or a selection over a window that documents both enter and leave.

use std::collections::{BTreeMap, BTreeSet};

use super::{Accumulator, Function, Order, build_selection, finish_result};
use crate::key_encoding::{KeyBuffer, measure_heap_bytes};
use crate::{Document, MemoryReservation, OwnedValue, Result, Scope, measure_key_comparison};

/// A document's entries in the B-trees, whose nodes are about two thirds full.
const ENTRY_OVERHEAD_BYTES: usize = (2 * size_of::<(KeyBuffer, usize)>() + size_of::<OwnedValue>()) * 3 / 2;

fn measure_entry(key: &KeyBuffer, value: &OwnedValue) -> usize {
    ENTRY_OVERHEAD_BYTES + 2 * measure_heap_bytes(key) + value.get_heap_bytes()
}

/// Documents are identified by their indexes in the partition, which also order those with equal keys.
pub(super) struct RemovableState<'a, 's> {
    accumulator: &'a Accumulator<'a>,
    /// The `n` of a selection.
    limit: usize,
    /// The key and the value of each document, unless the accumulator ignores its value.
    entries: BTreeMap<usize, (KeyBuffer, OwnedValue)>,
    order: BTreeSet<(KeyBuffer, usize)>,
    /// For `$addToSet`, the first document with each key.
    first_indexes: BTreeSet<usize>,
    scope: &'s Scope<'s>,
    memory: MemoryReservation<'s>,
}

impl<'a, 's> RemovableState<'a, 's> {
    pub fn new(accumulator: &'a Accumulator<'a>, limit: usize, scope: &'s Scope<'s>) -> Self {
        let (entries, order, first_indexes) = Default::default();
        Self {
            accumulator,
            limit,
            entries,
            order,
            first_indexes,
            scope,
            memory: scope.environment.create_reservation(),
        }
    }

    pub fn add_document(&mut self, index: usize, document: Document<'_>) -> Result<()> {
        let (accumulator, scope) = (self.accumulator, self.scope);
        scope.environment.charge_work(20)?;
        let value = accumulator.input.evaluate(document, scope)?;
        let key = match (accumulator.function, value.as_value()) {
            (Function::Push | Function::AddToSet, value) if value.is_missing() => return Ok(()),
            (Function::Select { order: Order::Value, .. }, value) if value.is_nullish() => return Ok(()),
            (Function::AddToSet | Function::Select { order: Order::Value, .. }, value) => scope.encode_key(value)?,
            _ if accumulator.sort.fields.is_empty() => KeyBuffer::new(),
            _ => accumulator.build_sort_key(document, scope)?,
        };
        let value = scope.environment.convert_to_owned(value)?;
        self.memory.grow(measure_entry(&key, &value))?;
        self.change_order(&key, |order| order.insert((key.clone(), index)))?;
        self.entries.insert(index, (key, value));
        Ok(())
    }

    pub fn remove_document(&mut self, index: usize) -> Result<()> {
        self.scope.environment.charge_work(20)?;
        let Some((key, value)) = self.entries.remove(&index) else { return Ok(()) };
        self.memory.shrink(measure_entry(&key, &value));
        self.change_order(&key, |order| order.remove(&(key.clone(), index)))
    }

    /// `change` must insert or remove one entry with `key`, and return whether it has.
    fn change_order(
        &mut self,
        key: &KeyBuffer,
        change: impl FnOnce(&mut BTreeSet<(KeyBuffer, usize)>) -> bool,
    ) -> Result<()> {
        let is_set = self.accumulator.function == Function::AddToSet;
        self.scope.environment.charge_work(if is_set { 32 } else { 16 } * measure_key_comparison(key))?;
        let find_first_index = |order: &BTreeSet<(KeyBuffer, usize)>| {
            let first = is_set.then(|| order.range((key.clone(), 0)..).next())??;
            (first.0 == *key).then_some(first.1)
        };
        if let Some(index) = find_first_index(&self.order) {
            self.first_indexes.remove(&index);
        }
        assert!(change(&mut self.order), "a document enters and leaves a window alternately");
        self.first_indexes.extend(find_first_index(&self.order));
        Ok(())
    }

    pub fn get_result(&self) -> Result<OwnedValue> {
        let (function, environment) = (self.accumulator.function, self.scope.environment);
        let ordered_indexes = self.order.iter().map(|entry| entry.1);
        let indexes = match function {
            Function::AddToSet => Vec::from_iter(self.first_indexes.iter().copied()),
            Function::Select { keeps_last: true, .. } => {
                Vec::from_iter(ordered_indexes.rev().take(self.limit)).into_iter().rev().collect()
            }
            _ => Vec::from_iter(ordered_indexes.take(self.limit)),
        };
        environment.charge_work(50 + 30 * indexes.len())?;
        let values = indexes.iter().map(|index| self.entries[index].1.as_value());
        finish_result(build_selection(function, values, environment)?, environment)
    }
}
