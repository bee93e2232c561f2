//! The fields of a document that the rest of a query reads, so that the others need not be copied or held.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::path::{split_path, strip_ancestor};
use crate::writer::trim_capacity;
use crate::{Document, Element, Filter, KeyField, Result, Scope, Value, Writer};

/// Bounds the comparisons per field of a document. With more paths, all fields count as required.
const MAX_PATH_COUNT: usize = 64;
/// Removing fields from a smaller document saves less time than it takes.
pub(crate) const MIN_PRUNED_BYTES: usize = 128;

/// Receives the paths that a specification reads, and returns whether the visit continues.
pub(crate) type PathVisitor<'v, 'a> = dyn FnMut(&'a [u8]) -> Result<bool> + 'v;

/// Dotted paths, or `None` for the whole document.
#[derive(Clone, Default)]
pub struct RequiredFields<'a>(Option<Vec<&'a [u8]>>);

impl<'a> RequiredFields<'a> {
    pub(crate) const ALL: Self = Self(None);
    pub const NONE: Self = Self(Some(Vec::new()));

    #[inline]
    pub fn is_whole_document(&self) -> bool {
        self.0.is_none()
    }

    pub fn is_empty(&self) -> bool {
        self.0.as_ref().is_some_and(Vec::is_empty)
    }

    #[inline]
    pub fn get_paths(&self) -> Option<&[&'a [u8]]> {
        self.0.as_deref()
    }

    pub fn from_path(path: &'a [u8]) -> Self {
        Self(Some(vec![path]))
    }

    pub fn add_filter(&mut self, filter: &Filter<'a>, scope: &Scope<'_>) -> Result<()> {
        self.add_paths(|visit| filter.visit_paths(visit, scope))
    }

    pub fn add_key_fields(&mut self, fields: &[KeyField<'a>]) -> Result<()> {
        self.add_paths(|visit| crate::filter::try_all(fields, |field| visit(field.path)))
    }

    /// Adds the paths that `visit_paths` reports. It returns false if no list of paths describes what it reads.
    pub(crate) fn add_paths(
        &mut self,
        visit_paths: impl FnOnce(&mut PathVisitor<'_, 'a>) -> Result<bool>,
    ) -> Result<()> {
        let Some(paths) = &mut self.0 else { return Ok(()) };
        let is_complete = visit_paths(&mut |path| {
            if !paths.contains(&path) {
                paths.push(path);
            }
            Ok(paths.len() <= MAX_PATH_COUNT)
        })?;
        if !is_complete {
            *self = Self::ALL;
        }
        Ok(())
    }

    /// Removes the paths that start with one of the top-level `names`.
    pub(crate) fn remove_names(&mut self, names: &[&[u8]]) {
        self.0.iter_mut().for_each(|paths| paths.retain(|path| !names.contains(&split_path(path).0)));
    }

    pub(crate) fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>) -> Result<bool> {
        self.0.as_ref().map_or(Ok(false), |paths| crate::filter::try_all(paths, |path| visit(path)))
    }

    /// Returns whether no path starts with the top-level `element`, and omitting it saves time.
    #[inline]
    pub(crate) fn can_omit_field(&self, element: Element<'_>, scope: &Scope<'_>) -> Result<bool> {
        let Some(paths) = self.0.as_ref().filter(|_| element.bytes.len() >= MIN_PRUNED_BYTES) else { return Ok(false) };
        scope.environment.charge_work(paths.len() * (4 + element.name.len() / 16))?;
        Ok(paths.iter().all(|path| *path != element.name && strip_ancestor(path, element.name).is_none()))
    }

    /// Returns a copy of `document` with at least the required fields, or `None` if `document` itself should be used.
    /// An array is kept whole, so every required path reaches the same values as before.
    pub fn prune_document(&self, document: Document<'_>, scope: &Scope<'_>) -> Result<Option<Bytes>> {
        let size_bytes = document.as_bytes().len();
        let Some(paths) = self.0.as_ref().filter(|_| size_bytes >= MIN_PRUNED_BYTES) else { return Ok(None) };
        scope.environment.prepare_copy(2 * size_bytes)?;
        let mut writer = Writer::with_capacity(MIN_PRUNED_BYTES);
        write_required_fields(&mut writer, document, paths, scope)?;
        Ok(Some(trim_capacity(writer.into_bytes()).into()))
    }
}

fn write_required_fields(
    writer: &mut Writer,
    document: Document<'_>,
    paths: &[&[u8]],
    scope: &Scope<'_>,
) -> Result<()> {
    for element in document.iter_elements() {
        scope.environment.charge_work(10 + paths.len() * (4 + element.name.len() / 16))?;
        if paths.contains(&element.name) {
            writer.append_element(element);
            continue;
        }
        let child_paths: SmallVec<[_; 4]> =
            paths.iter().filter_map(|path| strip_ancestor(path, element.name)).collect();
        if child_paths.is_empty() {
            continue;
        }
        if let Value::Document(child) = element.get_value() {
            let start = writer.begin_document(element.name);
            write_required_fields(writer, child, &child_paths, scope)?;
            writer.end_container(start);
        } else {
            writer.append_element(element);
        }
    }
    Ok(())
}
