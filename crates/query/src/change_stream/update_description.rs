//! Derives the `updateDescription` of an update from the two versions of its document.
//!
//! As in MongoDB, an update with operators reports the paths that it names, so `$set` of a subdocument reports all of it.
//! A pipeline reports the smallest changed values, or counts as a replacement if those exceed the document.

use hearthdb_document::path::iter_components;
use hearthdb_document::{ArrayWriter, Document, Element, Environment, OwnedValue, Result, Value, Writer};
use rustc_hash::FxHashMap;

use super::UpdateKind;

/// The paths of an update's operators below one path.
#[derive(Default)]
struct PathTree<'a> {
    /// All positional operators have the name `$`.
    children: FxHashMap<&'a [u8], PathTree<'a>>,
    /// The operator whose path ends here.
    target: Option<Target>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Target {
    Value,
    /// A `$push`, which reports only the new elements if it has kept the others.
    Append,
}

impl<'a> PathTree<'a> {
    fn from_operators(operators: Document<'a>, environment: &Environment<'_>) -> Result<Self> {
        let mut root = Self::default();
        for (operator, fields) in operators.iter() {
            for (path, operand) in fields.as_document().unwrap_or_default().iter() {
                environment.charge_work(100 + 20 * path.len())?;
                let is_sorted = operand.as_document().is_some_and(|modifiers| !modifiers.get("$sort").is_missing());
                root.insert_path(path, if operator == b"$push" && !is_sorted { Target::Append } else { Target::Value });
                if let (b"$rename", Value::String(new_path)) = (operator, operand) {
                    root.insert_path(new_path, Target::Value);
                }
            }
        }
        Ok(root)
    }

    fn insert_path(&mut self, path: &'a [u8], target: Target) {
        let get_name = |name: &'a [u8]| if name.starts_with(b"$[") { b"$" } else { name };
        iter_components(path).fold(self, |tree, name| tree.children.entry(get_name(name)).or_default()).target =
            Some(target);
    }
}

#[derive(Clone, Copy)]
enum Component<'a> {
    Field(&'a [u8]),
    Index(&'a [u8]),
}

struct Differ<'a> {
    environment: &'a Environment<'a>,
    is_pipeline: bool,
    path: Vec<Component<'a>>,
    updated_fields: Writer,
    removed_fields: ArrayWriter,
    truncated_arrays: ArrayWriter,
    disambiguated_paths: Writer,
}

/// Returns `None` if the event is a `replace`.
pub(super) fn describe_update(
    previous: Document<'_>,
    document: Document<'_>,
    update: UpdateKind<'_>,
    environment: &Environment<'_>,
) -> Result<Option<Vec<u8>>> {
    let tree = match update {
        UpdateKind::Replacement => return Ok(None),
        UpdateKind::Operators(operators) => PathTree::from_operators(operators, environment)?,
        UpdateKind::Pipeline => PathTree::default(),
    };
    let mut differ = Differ {
        environment,
        is_pipeline: matches!(update, UpdateKind::Pipeline),
        path: Vec::new(),
        updated_fields: Writer::default(),
        removed_fields: ArrayWriter::default(),
        truncated_arrays: ArrayWriter::default(),
        disambiguated_paths: Writer::default(),
    };
    differ.compare_documents(previous, document, &[&tree])?;
    // This estimates the size of MongoDB's oplog entry, which has some framing, and a shorter form of a truncation.
    if differ.is_pipeline
        && differ.get_size_bytes() - differ.truncated_arrays.get_size_bytes() / 2 + 15 >= document.as_bytes().len()
    {
        return Ok(None);
    }
    let description = build_document! {
        "updatedFields" => differ.updated_fields.into_value().as_value(),
        "removedFields" => differ.removed_fields.into_value().as_value(),
        "truncatedArrays" => differ.truncated_arrays.into_value().as_value(),
        "disambiguatedPaths" => differ.disambiguated_paths.into_value().as_value(),
    };
    Ok(Some(description.as_document().as_bytes().to_vec()))
}

impl<'a> Differ<'a> {
    fn get_size_bytes(&self) -> usize {
        self.updated_fields.get_size_bytes()
            + self.removed_fields.get_size_bytes()
            + self.truncated_arrays.get_size_bytes()
    }

    fn compare_documents(
        &mut self,
        previous: Document<'a>,
        document: Document<'a>,
        trees: &[&PathTree<'_>],
    ) -> Result<()> {
        let pairs = previous.iter_elements().zip(document.iter_elements());
        let common_count = pairs.clone().take_while(|(left, right)| left.name == right.name).count();
        let mut memory = self.environment.create_reservation();
        let mut index_elements = |document: Document<'a>| {
            let index_element = |element: Element<'a>| {
                self.environment.charge_work(50 + element.name.len())?;
                memory.grow(2 * size_of::<(&[u8], Element<'_>)>()).map(|()| (element.name, element))
            };
            document.iter_elements().skip(common_count).map(index_element).collect::<Result<FxHashMap<_, _>>>()
        };
        let (previous_elements, elements) = (index_elements(previous)?, index_elements(document)?);
        for element in
            previous.iter_elements().skip(common_count).filter(|element| !elements.contains_key(element.name))
        {
            self.path.push(Component::Field(element.name));
            let path = self.format_path(0)?;
            self.removed_fields.push(Value::String(&path));
            self.path.pop();
        }
        let remaining = document.iter_elements().skip(common_count);
        let remaining = remaining.map(|element| (previous_elements.get(element.name).copied(), element));
        for (previous, element) in pairs.take(common_count).map(|(left, right)| (Some(left), right)).chain(remaining) {
            self.compare_elements(previous, element, Component::Field(element.name), trees)?;
        }
        Ok(())
    }

    fn compare_arrays(&mut self, previous: Document<'a>, array: Document<'a>, trees: &[&PathTree<'_>]) -> Result<()> {
        let (mut previous_elements, mut element_count) = (previous.iter_elements(), 0);
        for element in array.iter_elements() {
            self.compare_elements(previous_elements.next(), element, Component::Index(element.name), trees)?;
            element_count += 1;
        }
        if previous_elements.next().is_some() {
            let path = self.format_path(0)?;
            let truncation =
                build_document! { "field" => Value::String(&path), "newSize" => Value::Int32(element_count) };
            self.truncated_arrays.push(truncation.as_value());
        }
        Ok(())
    }

    /// `trees` has those of the parent. There are several if an update has both positional and numeric components.
    fn compare_elements(
        &mut self,
        previous: Option<Element<'a>>,
        element: Element<'a>,
        component: Component<'a>,
        trees: &[&PathTree<'_>],
    ) -> Result<()> {
        self.environment.charge_work(20 + element.bytes.len() / 16)?;
        if previous.is_some_and(|previous| previous.bytes == element.bytes) {
            return Ok(());
        }
        let (is_element, has_parent_paths) = (matches!(component, Component::Index(_)), !trees.is_empty());
        let names = [Some(element.name), is_element.then_some(b"$")];
        let trees = trees.iter().flat_map(|tree| names.iter().flatten().filter_map(|name| tree.children.get(name)));
        let trees: Vec<_> = trees.collect();
        self.environment.charge_work(50 * trees.len())?;
        // Setting an element past the end of an array does not report the nulls before it.
        if is_element && has_parent_paths && trees.is_empty() && previous.is_none() {
            return Ok(());
        }
        let target = trees.iter().filter_map(|tree| tree.target).min_by_key(|target| *target != Target::Value);
        self.path.push(component);
        match (previous.map(Element::get_value), element.get_value(), target) {
            (Some(Value::Document(previous)), Value::Document(document), None) => {
                self.compare_documents(previous, document, &trees)?
            }
            (Some(Value::Array(previous)), Value::Array(array), None)
                if !has_several_matches(previous, array, &trees) =>
            {
                self.compare_arrays(previous, array, &trees)?
            }
            (Some(Value::Array(previous)), Value::Array(array), Some(Target::Append))
                if is_extension(previous, array) =>
            {
                self.compare_arrays(previous, array, &[])?
            }
            (_, value, _) => {
                let path = self.format_path(value.get_payload_bytes())?;
                self.updated_fields.append(path, value);
            }
        }
        self.path.pop();
        Ok(())
    }

    /// Returns the dotted path, and adds it to `disambiguated_paths` if a name contains a dot or resembles an index.
    fn format_path(&mut self, value_bytes: usize) -> Result<Vec<u8>> {
        let names: Vec<_> = self.path.iter().map(|(Component::Field(name) | Component::Index(name))| *name).collect();
        let path = names.join(&b'.');
        // Each entry repeats its whole path, so a description can be much larger than its document.
        self.environment.prepare_copy(3 * path.len() + value_bytes)?;
        self.environment
            .check_memory(2 * (self.get_size_bytes() + self.disambiguated_paths.get_size_bytes() + value_bytes))?;
        let is_ambiguous = |(depth, component): (usize, &Component<'_>)| matches!(component, Component::Field(name) if name.contains(&b'.') || (depth > 0 && parse_index(name).is_some()));
        if self.path.iter().enumerate().any(is_ambiguous) {
            let components = self.path.iter().map(|component| match *component {
                Component::Index(name) if let Some(index) = parse_index(name) => Value::Int32(index),
                Component::Field(name) | Component::Index(name) => Value::String(name),
            });
            self.disambiguated_paths.append(&path, components.collect::<OwnedValue>().as_value());
        }
        Ok(path)
    }
}

fn parse_index(name: &[u8]) -> Option<i32> {
    hearthdb_document::path::parse_array_index(name)?.try_into().ok()
}

/// A positional operator that changes several elements reports the whole array.
fn has_several_matches(previous: Document<'_>, array: Document<'_>, trees: &[&PathTree<'_>]) -> bool {
    let mut changes =
        previous.iter_elements().zip(array.iter_elements()).filter(|(left, right)| left.bytes != right.bytes);
    trees.iter().any(|tree| tree.children.contains_key(&b"$"[..])) && changes.nth(1).is_some()
}

fn is_extension(previous: Document<'_>, array: Document<'_>) -> bool {
    let get_elements = |array: Document<'_>| 4..array.as_bytes().len() - 1;
    !previous.is_empty()
        && array.as_bytes()[get_elements(array)].starts_with(&previous.as_bytes()[get_elements(previous)])
}
