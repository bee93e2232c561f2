//! Projections: those of `find`, and the stages `$project`, `$addFields` and `$unset`.
//!
//! The paths form a tree, which is applied in one pass. Existing fields keep their order, and new fields follow in
//! the order of the specification.

use crate::filter::try_all;
use crate::path::{follow_path, set_nested_field, split_path, validate_field_path};
use crate::required_fields::PathVisitor;
use crate::{
    CowValue, Document, Expression, Filter, IndexName, OwnedValue, RequiredFields, Result, Scope, Value, Writer,
    to_text,
};

pub struct Projection<'a> {
    mode: Mode,
    root: Node<'a>,
    /// The path before `.$`.
    positional_path: Option<&'a [u8]>,
    /// Other fields of the input need not be copied to the output.
    output_fields: RequiredFields<'a>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Include,
    Exclude,
    AddFields,
}

#[derive(Default)]
struct Node<'a> {
    children: Vec<(&'a [u8], Action<'a>)>,
    has_computed_fields: bool,
}

enum Action<'a> {
    /// The top-level name in the specification, which is the field's path or an ancestor of it.
    Include(&'a [u8]),
    Exclude,
    Compute(Box<Expression<'a>>),
    /// `skip` counts from the end if it is negative.
    Slice {
        skip: i64,
        limit: usize,
    },
    ElementMatch(Box<Filter<'a>>),
    Nested(Node<'a>),
}

struct Parser<'a, 's> {
    is_find: bool,
    mode: Option<Mode>,
    /// The modes that `$slice` or `$elemMatch`, and that `_id`, suggest if no other field decides.
    default_modes: [Option<Mode>; 2],
    positional_path: Option<&'a [u8]>,
    /// The top-level name in the specification that is being parsed.
    current_path: &'a [u8],
    scope: &'s Scope<'s>,
}

impl<'a, 's> Parser<'a, 's> {
    fn parse(
        fields: impl Iterator<Item = (&'a [u8], Value<'a>)>,
        is_find: bool,
        mode: Option<Mode>,
        scope: &'s Scope<'s>,
    ) -> Result<Projection<'a>> {
        let mut parser =
            Self { is_find, mode, default_modes: [None; 2], positional_path: None, current_path: b"", scope };
        let mut root = Node::default();
        parser.add_fields(&mut root, fields, 0)?;
        let mode = parser.mode.unwrap_or(if parser.default_modes.contains(&Some(Mode::Include)) {
            Mode::Include
        } else {
            Mode::Exclude
        });
        if mode == Mode::Include && root.find_action(b"_id").is_none() {
            root.children.push((b"_id", Action::Include(b"_id")));
        }
        Ok(Projection { mode, root, positional_path: parser.positional_path, output_fields: RequiredFields::ALL })
    }

    fn add_fields(
        &mut self,
        node: &mut Node<'a>,
        fields: impl Iterator<Item = (&'a [u8], Value<'a>)>,
        depth: usize,
    ) -> Result<()> {
        for (mut path, value) in fields {
            if let Some(array_path) = path.strip_suffix(b".$").filter(|_| self.is_find && depth == 0) {
                if !value.require_flag(path).unwrap_or(false) {
                    fail!(31395, "the positional projection '{}' must be an inclusion", to_text(path));
                }
                if self.positional_path.replace(array_path).is_some() {
                    fail!(31276, "a projection can have only one positional operator");
                }
                path = array_path;
            }
            validate_field_path(path)?;
            if depth == 0 {
                self.current_path = path;
            }
            self.add_path(node, path, value, depth)?;
        }
        Ok(())
    }

    fn add_path(&mut self, node: &mut Node<'a>, path: &'a [u8], value: Value<'a>, depth: usize) -> Result<()> {
        self.scope.environment.charge_syntax_node()?;
        self.scope.environment.charge_work(node.children.len() * (3 + path.len() / 32))?;
        if depth >= crate::MAX_COMMAND_DEPTH {
            fail!(Overflow, "the projection exceeds the nesting depth limit of {depth} levels");
        }
        let (name, remaining_path) = split_path(path);
        let nested_fields = value.as_document().filter(|fields| !fields.is_empty() && !fields.starts_with_operator());
        let is_nested = remaining_path.is_some() || nested_fields.is_some();
        let index = match node.children.iter().position(|child| child.0 == name) {
            Some(index) if is_nested && matches!(node.children[index].1, Action::Nested(_)) => index,
            Some(_) => {
                let code = match self.mode {
                    Some(Mode::AddFields) => 40176,
                    _ if is_nested => 31249,
                    _ => 31250,
                };
                fail!((code), "Path collision at {}", to_text(path));
            }
            None => {
                let action =
                    if is_nested { Action::Nested(Node::default()) } else { self.parse_leaf(name, value, depth)? };
                node.has_computed_fields |= action.is_computed();
                node.children.push((name, action));
                node.children.len() - 1
            }
        };
        if let Action::Nested(child) = &mut node.children[index].1 {
            match remaining_path {
                Some(remaining_path) => self.add_path(child, remaining_path, value, depth + 1)?,
                None => self.add_fields(child, nested_fields.unwrap_or_default().iter(), depth + 1)?,
            }
            node.has_computed_fields |= child.has_computed_fields;
        }
        Ok(())
    }

    fn parse_leaf(&mut self, name: &'a [u8], value: Value<'a>, depth: usize) -> Result<Action<'a>> {
        let parse_expression = || Ok(Action::Compute(Box::new(Expression::parse(value, self.scope)?)));
        if self.mode == Some(Mode::AddFields) {
            return parse_expression();
        }
        let is_flag = value.is_number() || matches!(value, Value::Boolean(_));
        let action = match value.as_document().and_then(Document::get_only_field).filter(|_| self.is_find) {
            _ if is_flag && value.is_truthy() => Action::Include(self.current_path),
            _ if is_flag => Action::Exclude,
            Some(("$slice", operand)) if let Some(action) = parse_slice(operand) => action,
            // It is neither an inclusion nor an exclusion.
            Some(("$meta", _)) => return parse_expression(),
            Some(("$elemMatch", _)) if depth > 0 => fail!(31275, "Cannot use $elemMatch projection on a nested field"),
            Some(("$elemMatch", _)) => Action::ElementMatch(Box::new(Filter::parse_field(name, value, self.scope)?)),
            _ if value == Value::Document(Document::EMPTY) => {
                fail!(51270, "the projection of '{}' is empty", to_text(name))
            }
            _ => parse_expression()?,
        };
        let mode = if matches!(action, Action::Exclude) { Mode::Exclude } else { Mode::Include };
        if is_flag && depth == 0 && name == b"_id" {
            self.default_modes[1] = Some(mode);
        } else if matches!(action, Action::Slice { .. }) {
            self.default_modes[0] = Some(Mode::Exclude);
        } else if matches!(action, Action::ElementMatch(_)) {
            self.default_modes[0].get_or_insert(Mode::Include);
        } else if self.mode.replace(mode).is_some_and(|previous_mode| previous_mode != mode) {
            let code = match action {
                Action::Exclude => 31254,
                Action::Include(_) => 31253,
                _ if value.as_document().is_some() => 31252,
                _ => 31310,
            };
            fail!((code), "the projection mixes inclusion and exclusion at field '{}'", to_text(name));
        }
        Ok(action)
    }
}

fn parse_slice<'a>(operand: Value<'_>) -> Option<Action<'a>> {
    let Value::Array(bounds) = operand else {
        let count = operand.to_truncated_integer()?;
        return Some(Action::Slice { skip: count.min(0), limit: count.unsigned_abs() as usize });
    };
    match bounds.iter_values().take(3).map(Value::to_truncated_integer).collect::<Vec<_>>()[..] {
        [Some(skip), Some(limit @ 1..)] => Some(Action::Slice { skip, limit: limit as usize }),
        _ => None,
    }
}

/// Returns up to `limit` elements after `skip`, which counts from the end if it is negative.
fn slice_array(array: Document<'_>, skip: i64, limit: usize) -> impl Iterator<Item = Value<'_>> {
    let skip = usize::try_from(skip)
        .unwrap_or_else(|_| array.iter_elements().count().saturating_sub(skip.unsigned_abs() as usize));
    array.iter_values().skip(skip).take(limit)
}

impl<'a> Node<'a> {
    #[inline]
    fn find_action(&self, name: &[u8]) -> Option<&Action<'a>> {
        self.children.iter().find(|child| child.0 == name).map(|child| &child.1)
    }

    fn visit_expression_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        try_all(&self.children, |(_, action)| match action {
            Action::Compute(expression) => expression.visit_paths(visit, scope),
            Action::Nested(node) => node.visit_expression_paths(visit, scope),
            _ => scope.environment.charge_work(3).map(|()| true),
        })
    }
}

impl<'a> Action<'a> {
    /// `name` is the top-level field to which the action applies.
    fn visit_copied_paths(&self, name: &'a [u8], visit: &mut PathVisitor<'_, 'a>) -> Result<bool> {
        match self {
            Self::Include(path) => visit(path),
            Self::Nested(node) => try_all(&node.children, |child| child.1.visit_copied_paths(name, visit)),
            _ => visit(name),
        }
    }

    fn is_computed(&self) -> bool {
        match self {
            Self::Nested(node) => node.has_computed_fields,
            _ => matches!(self, Self::Compute(_) | Self::ElementMatch(_)),
        }
    }
}

impl<'a> Projection<'a> {
    /// Returns `None` for an empty specification, which keeps all fields.
    pub fn parse_find(specification: Document<'a>, scope: &Scope<'_>) -> Result<Option<Self>> {
        (!specification.is_empty()).then(|| Parser::parse(specification.iter(), true, None, scope)).transpose()
    }

    pub(crate) fn parse_stage(fields: impl Iterator<Item = (&'a [u8], Value<'a>)>, scope: &Scope<'_>) -> Result<Self> {
        Parser::parse(fields, false, None, scope)
    }

    pub(crate) fn parse_added_fields(specification: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        Parser::parse(specification.iter(), false, Some(Mode::AddFields), scope)
    }

    pub fn is_positional(&self) -> bool {
        self.positional_path.is_some()
    }

    /// Returns `true` only if the output does not depend on the value of the top-level field `name`.
    pub fn ignores_field(&self, name: &[u8]) -> bool {
        !(self.is_positional() || self.root.has_computed_fields)
            && self.root.find_action(name).map_or(self.is_inclusion(), |action| matches!(action, Action::Exclude))
    }

    /// Returns whether the top-level field `name` is the same in the output as in the input.
    pub(crate) fn keeps_field(&self, name: &[u8], scope: &Scope<'_>) -> Result<bool> {
        scope.environment.charge_work(10 + 3 * self.root.children.len())?;
        let action = self.root.find_action(name);
        Ok(action.map_or(self.mode != Mode::Include, |action| matches!(action, Action::Include(_))))
    }

    /// Returns the top-level field of the input that becomes the top-level field `name`.
    pub(crate) fn find_renamed_field(&self, name: &[u8]) -> Option<&'a [u8]> {
        let Action::Compute(expression) = self.root.find_action(name)? else { return None };
        expression.get_field_path().filter(|path| !path.contains(&b'.'))
    }

    pub(crate) fn is_inclusion(&self) -> bool {
        self.mode == Mode::Include
    }

    /// Lets the output omit the large top-level fields that the projection does not name and `fields` does not need.
    pub(crate) fn restrict_output(&mut self, fields: RequiredFields<'a>) {
        self.output_fields = fields;
    }

    /// Extends `restrict_output` to the top-level `names`.
    pub(crate) fn omit_large_fields(&mut self, names: &[&[u8]]) {
        self.output_fields.remove_names(names);
    }

    /// Returns the top-level fields that the specification names, but for those that an inclusion computes as a whole.
    pub(crate) fn iter_names(&self) -> impl Iterator<Item = &'a [u8]> {
        let is_new = |action: &Action<'_>| self.is_inclusion() && matches!(action, Action::Compute(_));
        self.root.children.iter().filter(move |child| !is_new(&child.1)).map(|child| child.0)
    }

    /// Visits the paths that an inclusion copies, and those that expressions read. See `Expression::visit_paths`.
    pub(crate) fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        let is_copied =
            |action: &Action<'_>| self.is_inclusion() && !matches!(action, Action::Compute(_) | Action::Exclude);
        let copied_fields = self.root.children.iter().filter(|child| is_copied(&child.1));
        Ok(try_all(copied_fields, |(name, action)| action.visit_copied_paths(name, visit))?
            && self.root.visit_expression_paths(visit, scope)?)
    }

    /// Returns the fields of the input that determine the output.
    pub fn derive_required_fields(&self, scope: &Scope<'_>) -> Result<RequiredFields<'a>> {
        let mut fields = RequiredFields::NONE;
        fields
            .add_paths(|visit| Ok(self.is_inclusion() && !self.is_positional() && self.visit_paths(visit, scope)?))?;
        Ok(fields)
    }

    /// Appends the projected fields of `root`, which has matched `filter`, to `writer`.
    pub fn write_fields(
        &self,
        writer: &mut Writer,
        root: Document<'_>,
        filter: &Filter<'_>,
        scope: &Scope<'_>,
    ) -> Result<()> {
        scope.environment.prepare_copy(root.as_bytes().len())?;
        let mut projector = Projector {
            mode: self.mode,
            output_fields: &self.output_fields,
            root,
            scope,
            start_bytes: writer.get_size_bytes(),
            writer,
            is_in_nested_array: false,
        };
        let Some(path) = self.positional_path else { return projector.write_fields(&self.root, root) };
        let (value, remaining_path) = follow_path(root, path);
        let array_path = &path[..path.len() - remaining_path.map_or(0, |remaining_path| remaining_path.len() + 1)];
        let position = match value {
            Value::Array(array) => filter.find_matched_position(root, (array_path, array), scope)?,
            _ => filter.find_position_in_any_array(root, scope)?,
        };
        let Some(position) = position else {
            fail!(51246, "positional operator '.$' couldn't find a matching element in the array");
        };
        let Value::Array(array) = value else { return projector.write_fields(&self.root, root) };
        let Some(element) = array.iter_values().nth(position) else {
            fail!(
                51247,
                "positional operator '.$' matched element {position}, which '{}' does not have",
                to_text(path)
            );
        };
        let reduced = set_nested_field(root, array_path, OwnedValue::from_iter([element]).as_value());
        projector.write_fields(&self.root, Document::new(&reduced))
    }
}

struct Projector<'a> {
    mode: Mode,
    output_fields: &'a RequiredFields<'a>,
    root: Document<'a>,
    scope: &'a Scope<'a>,
    writer: &'a mut Writer,
    /// The writer's size before this document.
    start_bytes: usize,
    /// An enclosing array is directly inside another. `$slice` has no effect there.
    is_in_nested_array: bool,
}

impl Projector<'_> {
    fn write_fields(&mut self, node: &Node<'_>, document: Document<'_>) -> Result<()> {
        let is_root = std::ptr::eq(document.as_bytes(), self.root.as_bytes());
        for element in document.iter_elements() {
            self.scope.environment.charge_work(10 + node.children.len() * (2 + element.name.len() / 32))?;
            match node.find_action(element.name) {
                None | Some(Action::Compute(_)) if self.mode == Mode::Include => {}
                Some(Action::ElementMatch(_)) if self.mode == Mode::Include => {}
                None if is_root && self.output_fields.can_omit_field(element, self.scope)? => {}
                None | Some(Action::Include(_)) => self.writer.append_element(element),
                Some(Action::Exclude) => {}
                Some(action) => self.write_field(element.name, element.get_value(), action)?,
            }
        }
        if node.has_computed_fields {
            self.scope.environment.charge_work(2 * node.children.len())?;
            for (name, action) in node.children.iter().filter(|child| child.1.is_computed()) {
                self.scope.environment.charge_work(10 + (document.as_bytes().len() + name.len()) / 16)?;
                let current = document.get(name);
                if current.is_missing() || (self.mode == Mode::Include && !matches!(action, Action::Nested(_))) {
                    self.write_field(name, current, action)?;
                }
            }
        }
        Ok(())
    }

    fn write_field(&mut self, name: &[u8], current: Value<'_>, action: &Action<'_>) -> Result<()> {
        match (action, current) {
            (Action::Compute(expression), _) => {
                // The output so far stays allocated while the expression is evaluated.
                let mut memory = self.scope.environment.create_reservation();
                memory.grow(self.writer.get_size_bytes() - self.start_bytes)?;
                let value: CowValue<'_> = expression.evaluate(self.root, self.scope)?;
                self.scope.environment.prepare_copy(value.as_value().get_payload_bytes() + value.get_heap_bytes())?;
                self.writer.append(name, value.as_value());
            }
            (Action::Slice { skip, limit }, Value::Array(array)) if !self.is_in_nested_array => {
                self.scope.environment.charge_work(array.as_bytes().len())?;
                self.writer.append_array(name, slice_array(array, *skip, *limit));
            }
            (Action::ElementMatch(filter), _) => {
                if let (Filter::Field(_, predicate), Value::Array(array)) = (&**filter, current)
                    && let Some(index) = predicate.find_element(array, self.scope)?
                {
                    self.writer.append_array(name, array.iter_values().nth(index));
                }
            }
            (Action::Nested(node), Value::Array(array)) => {
                let keeps_scalars = self.mode != Mode::Include || node.has_computed_fields;
                let start = self.writer.begin_array(name);
                let elements = array.iter_values().filter(|element| keeps_scalars || element.as_container().is_some());
                let was_in_nested_array = self.is_in_nested_array;
                for (index, element) in elements.enumerate() {
                    self.is_in_nested_array = was_in_nested_array || element.as_array().is_some();
                    self.scope.environment.charge_work(20)?;
                    self.write_field(IndexName::new(index).as_ref(), element, action)?;
                }
                self.is_in_nested_array = was_in_nested_array;
                self.writer.end_container(start);
            }
            (Action::Nested(node), _) if node.has_computed_fields || current.as_document().is_some() => {
                let start = self.writer.begin_document(name);
                self.write_fields(node, current.as_document().unwrap_or_default())?;
                self.writer.end_container(start);
            }
            (Action::Nested(_), _) if self.mode == Mode::Include => {}
            _ => self.writer.append(name, current),
        }
        self.scope.environment.check_memory(self.writer.get_size_bytes() - self.start_bytes)
    }
}
