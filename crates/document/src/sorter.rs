//! Stable in-memory sorts by encoded key, for documents and for the elements of arrays.

use crate::key_encoding::{KeyBuffer, measure_heap_bytes};
use crate::path::get_nested_element;
use crate::{Environment, KeyPattern, MemoryReservation, Result, Scope, Value, measure_key_comparison};

/// Keeps the `limit` items with the lowest keys, in memory proportional to `limit`.
pub struct Sorter<'a, T> {
    environment: &'a Environment<'a>,
    limit: usize,
    /// The key, the item, and the memory reserved for both.
    entries: Vec<(KeyBuffer, T, usize)>,
    /// The first `limit` entries are sorted, so the last of them bounds the keys that can still qualify.
    has_threshold: bool,
    memory: MemoryReservation<'a>,
}

impl<'a, T> Sorter<'a, T> {
    pub fn new(environment: &'a Environment<'a>, limit: usize) -> Self {
        Self { environment, limit, entries: Vec::new(), has_threshold: false, memory: environment.create_reservation() }
    }

    pub fn push(&mut self, key: KeyBuffer, item: T, item_bytes: usize) -> Result<()> {
        if self.limit == 0 || (self.has_threshold && key >= self.entries[self.limit - 1].0) {
            return Ok(());
        }
        let size_bytes = size_of::<(KeyBuffer, T, usize)>() + measure_heap_bytes(&key) + item_bytes;
        self.memory.grow(size_bytes)?;
        self.entries.push((key, item, size_bytes));
        if self.entries.len() >= self.limit.saturating_mul(2) {
            self.sort_and_truncate()?;
            self.has_threshold = true;
        }
        Ok(())
    }

    fn sort_and_truncate(&mut self) -> Result<()> {
        let measure_entry = |entry: &(KeyBuffer, T, usize)| measure_key_comparison(&entry.0);
        self.environment.sort_items(&mut self.entries, measure_entry, |left, right| left.0.cmp(&right.0))?;
        let kept_count = self.limit.min(self.entries.len());
        self.memory.shrink(self.entries.drain(kept_count..).map(|entry| entry.2).sum());
        Ok(())
    }

    /// Returns the items in order. Each releases the reservation of its heap memory when it is yielded.
    pub fn into_sorted(mut self) -> Result<impl ExactSizeIterator<Item = T>> {
        self.sort_and_truncate()?;
        let mut memory = self.memory;
        Ok(self.entries.into_iter().map(move |(_, item, size_bytes)| {
            memory.shrink(size_bytes - size_of::<(KeyBuffer, T, usize)>());
            item
        }))
    }
}

/// The order of `$push`'s `$sort` and of `$sortArray`. Unlike a sort of documents, it does not expand arrays.
#[derive(Clone)]
pub(crate) enum ElementOrder<'a> {
    Values { is_descending: bool },
    Fields(KeyPattern<'a>),
}

impl<'a> ElementOrder<'a> {
    pub fn parse(specification: Value<'a>) -> Result<Self> {
        match (specification, specification.to_exact_integer()) {
            (_, Some(direction @ (1 | -1))) => Ok(Self::Values { is_descending: direction < 0 }),
            (Value::Document(fields), _) if !fields.is_empty() => KeyPattern::parse_sort(fields)
                .map(Self::Fields)
                .map_err(|error| build_error!(BadValue, "{}", error.message)),
            _ => fail!(BadValue, "an array's sort order must be 1, -1 or a key pattern, but is {specification}"),
        }
    }

    pub fn sort_values<'v, 's, I: Iterator<Item = Value<'v>>>(
        &self,
        values: I,
        scope: &Scope<'s>,
    ) -> Result<impl ExactSizeIterator<Item = Value<'v>> + use<'v, 's, I>> {
        let mut sorter = Sorter::new(scope.environment, usize::MAX);
        for value in values {
            let mut key = KeyBuffer::new();
            match self {
                Self::Values { is_descending } => scope.append_key(&mut key, value, *is_descending)?,
                Self::Fields(pattern) => {
                    for field in &pattern.fields {
                        scope.environment.charge_work((value.get_payload_bytes() + field.path.len()) / 16)?;
                        let child = get_nested_element(value.as_document().unwrap_or_default(), field.path);
                        scope.append_key(&mut key, child.replace_missing(Value::Null), field.is_descending)?;
                    }
                }
            }
            sorter.push(key, value, 0)?;
        }
        sorter.into_sorted()
    }
}
