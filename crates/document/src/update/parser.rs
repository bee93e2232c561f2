//! Parses a document of update operators, and resolves its positional paths for one document.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::UpdatedDocument;
use super::operation::{Operation, find_operand_parser, matches_as_field};
use super::rewrite::{Target, rewrite_document, sort_by_path};
use crate::path::{check_path_depth, follow_path, iter_components, split_path};
use crate::{Document, Filter, IndexName, MemoryReservation, Result, Scope, Value, to_text};

pub(super) struct Modifications<'a> {
    /// Sorted by `sort_by_path`, and free of conflicts.
    entries: Vec<(&'a [u8], Operation<'a>)>,
    /// By identifier, with whether a path uses it.
    array_filters: BTreeMap<&'a [u8], (Filter<'a>, bool)>,
    /// Some path has a `$` component, or is renamed, so the targets depend on the document.
    needs_resolution: bool,
    specification_bytes: usize,
}

/// Returns the identifier of `$[identifier]`, which is empty for `$[]`.
fn parse_identifier(component: &[u8]) -> Option<&[u8]> {
    component.strip_prefix(b"$[")?.strip_suffix(b"]")
}

fn is_positional(component: &[u8]) -> bool {
    component == b"$" || parse_identifier(component).is_some()
}

impl<'a> Modifications<'a> {
    pub fn parse(operators: Document<'a>, array_filters: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        let mut modifications = Self {
            entries: Vec::new(),
            array_filters: BTreeMap::new(),
            needs_resolution: false,
            specification_bytes: operators.as_bytes().len(),
        };
        for filter in array_filters.iter_values() {
            modifications.add_array_filter(Filter::parse_nested(filter.require_document("arrayFilters")?, scope)?)?;
        }
        let result = modifications.add_operators(operators, scope);
        // A conflict among the paths before an invalid operand precedes that operand's error.
        sort_by_path(&mut modifications.entries, scope)?;
        check_conflicts(&modifications.entries).and(result)?;
        if let Some((identifier, _)) = modifications.array_filters.iter().find(|(_, (_, is_used))| !is_used) {
            fail!(FailedToParse, "the array filter for identifier '{}' is not used in the update", to_text(identifier));
        }
        Ok(modifications)
    }

    fn add_operators(&mut self, operators: Document<'a>, scope: &Scope<'_>) -> Result<()> {
        for (operator, fields) in operators.iter() {
            let Some(parse_operand) = find_operand_parser(operator) else {
                fail!(FailedToParse, "Unknown modifier: {}", to_text(operator));
            };
            let Value::Document(fields) = fields else {
                fail!(FailedToParse, "{} needs an object of fields, but got {fields}", to_text(operator));
            };
            for (path, operand) in fields.iter() {
                scope.environment.charge_syntax_node()?;
                self.add_entry(path, parse_operand(operand, scope)?)?;
                if operator == b"$rename" {
                    self.add_rename_destination(path, operand)?;
                }
            }
        }
        Ok(())
    }

    fn add_array_filter(&mut self, filter: Filter<'a>) -> Result<()> {
        let mut identifiers = Vec::new();
        collect_identifiers(&filter, &mut identifiers);
        identifiers.dedup();
        let [identifier] = identifiers[..] else {
            fail!(FailedToParse, "an array filter must use exactly one identifier, but uses {}", identifiers.len());
        };
        let name = to_text(identifier);
        if !identifier.first().is_some_and(u8::is_ascii_lowercase) || !identifier.iter().all(u8::is_ascii_alphanumeric)
        {
            fail!(BadValue, "array filter identifier '{name}' must be alphanumeric and start with a lowercase letter");
        }
        if self.array_filters.insert(identifier, (filter, false)).is_some() {
            fail!(FailedToParse, "there are multiple array filters with the identifier '{name}'");
        }
        Ok(())
    }

    fn add_rename_destination(&mut self, source: &'a [u8], destination: Value<'a>) -> Result<()> {
        let is_valid = |path: &[u8]| {
            !path.contains(&0)
                && !crate::path::are_overlapping(source, path)
                && !iter_components(source).chain(iter_components(path)).any(is_positional)
        };
        self.needs_resolution = true;
        match destination {
            Value::String(path) if is_valid(path) => self.add_entry(path, Operation::RenameDestination(source)),
            _ => fail!(
                BadValue,
                "$rename needs two disjoint, static paths, but got '{}' and {destination}",
                to_text(source)
            ),
        }
    }

    fn add_entry(&mut self, path: &'a [u8], operation: Operation<'a>) -> Result<()> {
        check_path_depth(path)?;
        let mut has_matched_position = false;
        for (index, component) in iter_components(path).enumerate() {
            if component.is_empty() {
                fail!(EmptyFieldName, "the update path '{}' contains an empty field name", to_text(path));
            }
            if !is_positional(component) {
                continue;
            }
            self.needs_resolution = true;
            if index == 0 || (component == b"$" && std::mem::replace(&mut has_matched_position, true)) {
                fail!(BadValue, "the update path '{}' has a misplaced positional operator", to_text(path));
            }
            if let Some(identifier @ [_, ..]) = parse_identifier(component) {
                let Some((_, is_used)) = self.array_filters.get_mut(identifier) else {
                    fail!(
                        BadValue,
                        "No array filter found for identifier '{}' in path '{}'",
                        to_text(identifier),
                        to_text(path)
                    );
                };
                *is_used = true;
            }
        }
        self.entries.push((path, operation));
        Ok(())
    }

    /// `filter` is `None` for an upsert's insertion.
    pub fn apply(
        &self,
        document: Document<'_>,
        filter: Option<&Filter<'_>>,
        scope: &Scope<'_>,
    ) -> Result<UpdatedDocument> {
        scope.environment.charge_work(10 * self.entries.len())?;
        let is_applied = |target: &Target<'_>| filter.is_none() || !matches!(target.1, Operation::SetOnInsert(_));
        let targets = self.entries.iter().map(|(path, operation)| (*path, operation));
        for (path, _) in
            targets.clone().filter(|target| filter.is_some() && is_applied(target) && target.1.creates_field())
        {
            super::check_top_level_name(path)?;
        }
        if !self.needs_resolution {
            let targets: SmallVec<[_; 8]> = targets.filter(is_applied).collect();
            return rewrite_document(document, &targets, self.specification_bytes, scope);
        }
        let memory = scope.environment.create_reservation();
        let mut resolver = Resolver { modifications: self, document, filter, scope, memory, resolved: Vec::new() };
        for (path, operation) in targets {
            scope.environment.charge_work(document.as_bytes().len() / 32)?;
            if let Operation::RenameDestination(source) = operation
                && !check_rename(document, source, path)?
            {
                continue;
            }
            resolver.resolve_path(document.into(), &[], path, operation)?;
        }
        let mut targets: Vec<_> = resolver.resolved.iter().map(|(path, operation)| (&path[..], *operation)).collect();
        sort_by_path(&mut targets, scope)?;
        check_conflicts(&targets)?;
        targets.retain(is_applied);
        rewrite_document(document, &targets, self.specification_bytes, scope)
    }
}

fn collect_identifiers<'a>(filter: &Filter<'a>, identifiers: &mut Vec<&'a [u8]>) {
    match filter {
        Filter::And(filters) | Filter::Or(filters) => {
            filters.iter().for_each(|filter| collect_identifiers(filter, identifiers))
        }
        Filter::Not(filter) => collect_identifiers(filter, identifiers),
        Filter::Field(path, _) => identifiers.push(split_path(path).0),
        Filter::Expression(_) | Filter::Schema(_) | Filter::Text(_) | Filter::Near(_) => {}
    }
}

/// Fails if two sorted paths overlap, or if they treat one field both as an array and as a document.
fn check_conflicts<T>(entries: &[(&[u8], T)]) -> Result<()> {
    for pair in entries.windows(2) {
        let (first, second) = (pair[0].0, pair[1].0);
        let difference = iter_components(first).zip(iter_components(second)).find(|(left, right)| left != right);
        if difference.is_none_or(|(left, right)| parse_identifier(left).is_some() != parse_identifier(right).is_some())
        {
            let (first, second) = (to_text(first), to_text(second));
            fail!(ConflictingUpdateOperators, "Updating the path '{second}' would create a conflict at '{first}'");
        }
    }
    Ok(())
}

/// Returns whether the source of a `$rename` exists.
fn check_rename(document: Document<'_>, source: &[u8], destination: &[u8]) -> Result<bool> {
    if crate::path::get_nested_element(document, source).is_missing() {
        return Ok(false);
    }
    match [source, destination].into_iter().find(|path| follow_path(document, path).1.is_some()) {
        Some(path) => fail!(BadValue, "$rename cannot use the path '{}', which leads into an array", to_text(path)),
        None => Ok(true),
    }
}

/// Replaces positional components with array indexes.
struct Resolver<'a> {
    modifications: &'a Modifications<'a>,
    document: Document<'a>,
    filter: Option<&'a Filter<'a>>,
    scope: &'a Scope<'a>,
    memory: MemoryReservation<'a>,
    resolved: Vec<(Vec<u8>, &'a Operation<'a>)>,
}

impl<'a> Resolver<'a> {
    /// Resolves `path` below `parent`, whose own path is `prefix`.
    fn resolve_path(
        &mut self,
        parent: Value<'_>,
        prefix: &[u8],
        path: &[u8],
        operation: &'a Operation<'a>,
    ) -> Result<()> {
        let (modifications, document, filter, scope) = (self.modifications, self.document, self.filter, self.scope);
        let (component, remaining_path) = split_path(path);
        let container = parent.as_container().unwrap_or_default();
        scope.environment.charge_work(100 + container.as_bytes().len() / 32 + component.len())?;
        let mut resolve_child = |name: &[u8], child: Value<'_>| {
            scope.environment.charge_work(60 + (prefix.len() + name.len()) / 8)?;
            let child_path = [prefix, if prefix.is_empty() { b"" } else { b"." }, name].concat();
            if let Some(remaining_path) = remaining_path {
                return self.resolve_path(child, &child_path, remaining_path, operation);
            }
            self.memory.grow(80 + child_path.len())?;
            self.resolved.push((child_path, operation));
            Ok(())
        };
        if component == b"$" {
            let array = (prefix, parent.as_array().unwrap_or_default());
            let Some(position) =
                filter.map_or(Ok(None), |filter| filter.find_matched_position(document, array, scope))?
            else {
                fail!(BadValue, "The positional operator did not find the match needed from the query.");
            };
            let name = IndexName::new(position);
            return resolve_child(name.as_ref(), container.get(&name));
        }
        let Some(identifier) = parse_identifier(component) else {
            return resolve_child(component, container.get(component));
        };
        let Value::Array(array) = parent else {
            fail!(
                BadValue,
                "array updates need an array at '{}', but it is {}",
                to_text(prefix),
                parent.get_type_name()
            );
        };
        for (name, element) in array.iter() {
            let array_filter = modifications.array_filters.get(identifier);
            if array_filter.map_or(Ok(true), |(filter, _)| matches_as_field(filter, identifier, element, scope))? {
                resolve_child(name, element)?;
            }
        }
        Ok(())
    }
}
