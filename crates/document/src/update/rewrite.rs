//! Applies operations at concrete paths, in one pass that copies the unchanged fields of a document as bytes.

use std::cmp::Ordering;

use smallvec::SmallVec;

use super::UpdatedDocument;
use super::operation::Operation;
use crate::path::{iter_components, parse_array_index, split_path};
use crate::{Document, IndexName, Result, Scope, Value, Writer, to_text};

/// The most nulls that setting an element past the end of an array may insert.
const MAX_ARRAY_PADDING: usize = 1_500_000;

pub(super) type Target<'a> = (&'a [u8], &'a Operation<'a>);

/// Orders names bytewise, except that those that start with 1 to 9 are ordered by length first, and so array indexes
/// numerically. New fields are appended in this order.
#[inline]
fn get_name_order(name: &[u8]) -> (&[u8], usize, &[u8]) {
    if matches!(name, [b'1'..=b'9', ..]) { (b"1", name.len(), name) } else { (name, 0, b"") }
}

fn compare_paths(left: &[u8], right: &[u8]) -> Ordering {
    // Names that start with different letters are not indexes, and need not be split.
    if let ([left @ b'A'..=b'z', ..], [right @ b'A'..=b'z', ..]) = (left, right)
        && left != right
    {
        return left.cmp(right);
    }
    iter_components(left).map(get_name_order).cmp(iter_components(right).map(get_name_order))
}

#[inline]
pub(super) fn sort_by_path<T>(entries: &mut [(&[u8], T)], scope: &Scope<'_>) -> Result<()> {
    let measure_entry = |entry: &(&[u8], T)| 30 + 4 * entry.0.len();
    scope.environment.sort_items(entries, measure_entry, |left, right| compare_paths(left.0, right.0))?;
    // The caller's check for conflicts.
    entries.iter().try_for_each(|entry| scope.environment.charge_work(measure_entry(entry)))
}

/// `targets` must be sorted by `sort_by_path`, and must not overlap.
pub(super) fn rewrite_document(
    root: Document<'_>,
    targets: &[Target<'_>],
    expected_growth_bytes: usize,
    scope: &Scope<'_>,
) -> Result<UpdatedDocument> {
    let capacity_bytes = root.as_bytes().len() + expected_growth_bytes;
    let mut memory = scope.environment.create_reservation();
    memory.grow(capacity_bytes + 32 * targets.len())?;
    scope.environment.charge_work(30 * targets.len() + root.as_bytes().len() / 8)?;
    let writer = Writer::with_capacity(capacity_bytes);
    let mut rewriter = Rewriter { root, scope, writer, capacity_bytes, is_always_modified: false };
    if let Err(error) = rewriter.write_fields(root, targets, 0) {
        drop((rewriter, memory));
        // Of several errors MongoDB reports the first in path order, whereas this pass is in document order.
        for target in targets.chunks(1).filter(|_| targets.len() > 1) {
            rewrite_document(root, target, 0, scope)?;
        }
        return Err(error);
    }
    let bytes = crate::writer::trim_capacity(rewriter.writer.into_bytes());
    Ok(UpdatedDocument { bytes, is_always_modified: rewriter.is_always_modified })
}

/// Groups targets by the component at byte `offset` of their paths, which are equal up to that offset.
#[inline]
fn group_targets<'t>(targets: &'t [Target<'t>], offset: usize) -> impl Iterator<Item = (&'t [u8], &'t [Target<'t>])> {
    let get_name = move |target: &Target<'t>| split_path(&target.0[offset..]).0;
    targets
        .chunk_by(move |left, right| get_name(left) == get_name(right))
        .map(move |group| (get_name(&group[0]), group))
}

struct Rewriter<'a> {
    root: Document<'a>,
    scope: &'a Scope<'a>,
    writer: Writer,
    /// The part of the writer that is reserved.
    capacity_bytes: usize,
    is_always_modified: bool,
}

impl Rewriter<'_> {
    fn get_excess_bytes(&self) -> usize {
        self.writer.get_size_bytes().saturating_sub(self.capacity_bytes)
    }

    fn write_fields(&mut self, document: Document<'_>, targets: &[Target<'_>], offset: usize) -> Result<()> {
        self.scope.environment.charge_work(10 * targets.len())?;
        let mut groups: SmallVec<[_; 8]> = group_targets(targets, offset).collect();
        for element in document.iter_elements() {
            self.scope.environment.charge_work(if groups.spilled() { 100 } else { 5 })?;
            let index = match groups.spilled() {
                true => {
                    groups.binary_search_by_key(&get_name_order(element.name), |group| get_name_order(group.0)).ok()
                }
                false => groups.iter().position(|group| group.0 == element.name),
            };
            match index.map(|index| std::mem::take(&mut groups[index].1)) {
                None | Some([]) => self.writer.append_element(element),
                Some(group) => self.write_field(element.name, element.get_value(), Value::Missing, group, offset)?,
            }
        }
        for (name, group) in groups {
            if group.iter().any(|target| target.1.creates_field()) {
                self.write_field(name, Value::Missing, Value::Missing, group, offset)?;
            }
        }
        Ok(())
    }

    fn write_elements(&mut self, array: Document<'_>, targets: &[Target<'_>], offset: usize) -> Result<()> {
        self.scope.environment.charge_work(10 * targets.len() + array.as_bytes().len() / 4)?;
        let mut elements = array.iter_elements();
        let mut written_count = 0;
        for (name, group) in group_targets(targets, offset) {
            let Some(index) = parse_array_index(name) else {
                check_viability(Value::Array(array), group)?;
                continue;
            };
            for element in elements.by_ref().take(index - written_count) {
                self.writer.append_element(element);
                written_count += 1;
            }
            let current = elements.next().map_or(Value::Missing, |element| element.get_value());
            if current.is_missing() && !group.iter().any(|target| target.1.creates_field()) {
                continue;
            }
            if index - written_count > MAX_ARRAY_PADDING {
                fail!(CannotBackfillArray, "setting element {index} would insert more than {MAX_ARRAY_PADDING} nulls");
            }
            self.scope.environment.check_memory(self.get_excess_bytes() + 10 * (index - written_count))?;
            for index in written_count..index {
                self.scope.environment.charge_work(15)?;
                self.writer.append(IndexName::new(index), Value::Null);
            }
            self.write_field(name, current, Value::Null, group, offset)?;
            written_count = index + 1;
        }
        elements.for_each(|element| self.writer.append_element(element));
        Ok(())
    }

    /// Writes the field that all of `group` pass through. `removed` is the value that stands for its removal.
    fn write_field(
        &mut self,
        name: &[u8],
        current: Value<'_>,
        removed: Value<'_>,
        group: &[Target<'_>],
        offset: usize,
    ) -> Result<()> {
        let child_offset = offset + name.len() + 1;
        let (path, operation) = group[0];
        match current {
            _ if path.len() < child_offset => {
                let mut memory = self.scope.environment.create_reservation();
                memory.grow(self.get_excess_bytes())?;
                self.is_always_modified |= operation.is_always_modification(current);
                let value = operation.apply(current, path, self.root, self.scope)?;
                self.scope
                    .environment
                    .prepare_copy(path.len() + value.as_value().get_payload_bytes() + value.get_heap_bytes())?;
                self.writer.append(name, value.as_value().replace_missing(removed));
            }
            Value::Array(array) => {
                let start = self.writer.begin_array(name);
                self.write_elements(array, group, child_offset)?;
                self.writer.end_container(start);
            }
            Value::Document(_) | Value::Missing => {
                let start = self.writer.begin_document(name);
                self.write_fields(current.as_document().unwrap_or_default(), group, child_offset)?;
                self.writer.end_container(start);
            }
            _ => {
                check_viability(current, group)?;
                self.writer.append(name, current);
            }
        }
        self.scope.environment.check_memory(self.get_excess_bytes())
    }
}

/// The paths of `group` cannot continue below `value`, which is an error for every operator except `$unset`.
fn check_viability(value: Value<'_>, group: &[Target<'_>]) -> Result<()> {
    match group.iter().find(|target| !matches!(target.1, Operation::Unset)) {
        Some((path, _)) => {
            fail!(PathNotViable, "the update path '{}' cannot traverse the value {value}", to_text(path))
        }
        None => Ok(()),
    }
}
