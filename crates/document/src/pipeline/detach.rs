//! Keeps large fields out of the documents between a `$unwind` and the later stages that read those fields.
//!
//! `$set`, `$lookup`, `$sort` and another `$unwind` copy their input, so each would copy a long array once per element.
//! `Detach` precedes the `$unwind`, and replaces such fields with a handle. `Attach` precedes each stage that reads them.
//! It keeps them at the start of a buffer, and copies only the other fields after them.
//!
//! # Invariants
//! - No stage of a segment writes a detached field, and no output of the segment has one. So their position is irrelevant.
//! - Only the stage that directly follows an `Attach` sees the fields, and its output omits them.

use std::collections::BTreeMap;

use bytes::{Bytes, BytesMut};

use super::{Pipeline, Stage, Transform};
use crate::expression::RepeatedBytes;
use crate::path::split_path;
use crate::required_fields::{MIN_PRUNED_BYTES, PathVisitor};
use crate::{Document, Element, MemoryReservation, Result, Scope, Writer};

/// No path can refer to a field with this name.
const HANDLE_NAME: &[u8] = b".";

pub(super) struct Detach<'a> {
    /// Of top-level fields.
    pub names: Vec<&'a [u8]>,
    /// The number of later stages that belong to the segment.
    pub stage_count: usize,
}

struct Segment<'a> {
    names: Vec<&'a [u8]>,
    /// Whether each stage reads one of those fields.
    readers: Vec<bool>,
}

impl<'a> Pipeline<'a> {
    /// Requires the `Transform::Prune` stages of `drop_unused_fields`.
    pub(super) fn detach_large_fields(&mut self, scope: &Scope<'_>) -> Result<()> {
        let mut start = 0;
        while start < self.stages.len() {
            if let Some(Segment { names, readers }) = self.find_segment(start, scope)? {
                let mut end = start + 1 + readers.len();
                for (index, is_reader) in (start + 1..end).zip(readers).rev() {
                    match &mut self.stages[index] {
                        Stage::Transform(Transform::Prune(fields)) => fields.add_paths(|visit| visit(HANDLE_NAME))?,
                        Stage::Transform(Transform::Project(projection)) => projection.omit_large_fields(&names),
                        _ => {}
                    }
                    if is_reader {
                        self.stages.insert(index, Stage::Attach(names.clone()));
                        end += 1;
                    }
                }
                self.stages.insert(start + 1, Stage::Detach(Detach { names, stage_count: end - start - 1 }));
                start = end;
            }
            start += 1;
        }
        Ok(())
    }

    /// Returns the segment that follows the stage at `start`, if detaching fields saves copies in it.
    fn find_segment(&self, start: usize, scope: &Scope<'_>) -> Result<Option<Segment<'a>>> {
        let [Stage::Transform(Transform::Prune(fields)), Stage::Unwind(_), ..] = &self.stages[start..] else {
            return Ok(None);
        };
        let mut names = collect_names(|visit| fields.visit_paths(visit))?;
        let (mut read_names, mut copies_input) = (Vec::new(), false);
        for (index, stage) in self.stages.iter().enumerate().skip(start + 1) {
            scope.environment.charge_work(200 + 20 * names.len().pow(2))?;
            // A sort with a limit discards documents, whose fields would stay in memory.
            let is_supported = |index: usize| match self.stages.get(index) {
                Some(Stage::Sort(_)) => self.compute_demand(index + 1) == usize::MAX,
                stage => matches!(stage, Some(Stage::Unwind(_))),
            };
            // The fields that the stage writes, or reads in a way that an `Attach` does not serve.
            let (mut excluded_names, mut is_last) = (Vec::new(), stage.builds_new_documents());
            read_names.push(collect_names(|visit| match stage {
                Stage::Match(filter) => filter.visit_paths(visit, scope),
                Stage::Transform(Transform::Project(projection)) => projection.visit_paths(visit, scope),
                Stage::Transform(Transform::ReplaceRoot(root)) => root.visit_paths(visit, scope),
                Stage::Group(group) => group.visit_paths(visit, scope),
                _ => Ok(true),
            })?);
            match stage {
                Stage::Transform(Transform::Prune(fields)) if !is_supported(index + 1) => {
                    (excluded_names, is_last) = (collect_names(|visit| fields.visit_paths(visit))?, true);
                }
                Stage::Transform(Transform::Project(projection)) => excluded_names.extend(projection.iter_names()),
                Stage::Unwind(unwind) => {
                    excluded_names.extend(unwind.index_path.iter().chain([&unwind.path]).map(|path| split_path(path).0))
                }
                Stage::Lookup(lookup) => {
                    excluded_names =
                        collect_names(|visit| Ok(visit(lookup.output_path)? && lookup.visit_paths(visit, scope)?))?
                }
                Stage::Sort(sort) => excluded_names = collect_names(|visit| sort.visit_paths(visit))?,
                Stage::Transform(Transform::Prune(_) | Transform::ReplaceRoot(_)) => {}
                Stage::Match(_) | Stage::Skip(_) | Stage::Limit(_) | Stage::Group(_) | Stage::Count(_) => {}
                _ => return Ok(None),
            }
            names.retain(|name| !excluded_names.contains(name));
            if is_last {
                let readers = read_names.iter().map(|read| read.iter().any(|name| names.contains(name))).collect();
                return Ok((copies_input && !names.is_empty()).then_some(Segment { names, readers }));
            }
            copies_input |= index > start + 1 && !matches!(stage, Stage::Match(_) | Stage::Skip(_) | Stage::Limit(_));
        }
        Ok(None)
    }
}

/// Returns the top-level fields of the visited paths.
fn collect_names<'a>(visit_paths: impl FnOnce(&mut PathVisitor<'_, 'a>) -> Result<bool>) -> Result<Vec<&'a [u8]>> {
    let mut names = Vec::new();
    visit_paths(&mut |path| {
        let name = split_path(path).0;
        names.extend((!names.contains(&name)).then_some(name));
        Ok(true)
    })?;
    Ok(names)
}

impl Detach<'_> {
    /// Returns `document` with `handle` in place of the large fields, and a document of those. Returns `None` if it has none.
    pub fn split_document(
        &self,
        document: Document<'_>,
        handle: usize,
        scope: &Scope<'_>,
    ) -> Result<Option<[Bytes; 2]>> {
        // A projection omits only fields of this size. A stored field must not pass for a handle.
        let is_detached =
            |element: &Element<'_>| element.bytes.len() >= MIN_PRUNED_BYTES && self.names.contains(&element.name);
        scope.environment.charge_work(10 + document.as_bytes().len() / 8)?;
        if !document.iter_elements().any(|element| is_detached(&element) || element.name == HANDLE_NAME) {
            return Ok(None);
        }
        scope.environment.prepare_copy(document.as_bytes().len())?;
        let mut writers = [Writer::default(), Writer::default()];
        writers[0].append(HANDLE_NAME, handle);
        for element in document.iter_elements().filter(|element| element.name != HANDLE_NAME) {
            writers[usize::from(is_detached(&element))].append_element(element);
        }
        Ok(Some(writers.map(|writer| writer.into_bytes().into())))
    }
}

/// The state of an `Attach`: the detached fields of the documents whose outputs can still reach it, by handle.
#[derive(Default)]
pub(super) struct DetachedFields<'s>(BTreeMap<usize, Buffer<'s>>);

struct Buffer<'s> {
    /// The latest output, whose first `head_bytes` are its length and the detached fields.
    bytes: Bytes,
    head_bytes: usize,
    repeated_bytes: RepeatedBytes,
    memory: MemoryReservation<'s>,
}

impl<'s> DetachedFields<'s> {
    pub fn insert_fields(&mut self, handle: usize, fields: Bytes, scope: &Scope<'s>) -> Result<()> {
        let (head_bytes, mut memory) = (fields.len() - 1, scope.environment.create_reservation());
        memory.grow(2 * size_of::<Buffer<'_>>() + head_bytes)?;
        self.0.insert(handle, Buffer { bytes: fields, head_bytes, repeated_bytes: RepeatedBytes::default(), memory });
        Ok(())
    }

    pub fn remove_fields(&mut self, handle: usize) {
        self.0.remove(&handle);
    }

    /// Calls `function` with `document` and its detached fields.
    pub fn run_with_fields(
        &mut self,
        document: Bytes,
        scope: &Scope<'_>,
        function: impl FnOnce(Bytes) -> Result<bool>,
    ) -> Result<bool> {
        let environment = scope.environment;
        let Some(handle) = Document::new(&document).get(HANDLE_NAME).as_integer() else { return function(document) };
        let buffer = self.0.get_mut(&(handle as usize)).expect("`Detach` has stored the fields of each handle");
        environment.charge_work(50 + document.len() / 8)?;
        buffer.memory.resize(2 * size_of::<Buffer<'_>>() + buffer.head_bytes + document.len())?;
        let mut bytes = match std::mem::take(&mut buffer.bytes).try_into_mut() {
            Ok(bytes) => bytes,
            Err(shared) => environment.prepare_copy(shared.len()).map(|()| BytesMut::from(&shared[..]))?,
        };
        bytes.truncate(buffer.head_bytes);
        bytes.extend_from_slice(&document[4..]);
        let size_bytes = bytes.len() as u32;
        bytes[..4].copy_from_slice(&size_bytes.to_le_bytes());
        buffer.bytes = bytes.freeze();
        let parts = [&buffer.bytes[..buffer.head_bytes], &[]].map(<[u8]>::as_ptr_range);
        std::mem::swap(&mut *environment.repeated_bytes.borrow_mut(), &mut buffer.repeated_bytes);
        let result = RepeatedBytes::run_with_parts(environment, parts, || function(buffer.bytes.clone()));
        std::mem::swap(&mut *environment.repeated_bytes.borrow_mut(), &mut buffer.repeated_bytes);
        result
    }
}
