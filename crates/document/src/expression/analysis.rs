//! What the pipeline optimizer and the planner need to know about an expression without evaluating it on a document.

use std::convert::Infallible;

use super::{Expression, Node, VariableDefinitions};
use crate::required_fields::PathVisitor;
use crate::{Comparison, CowValue, Document, Result, Scope};

/// A condition on one field that holds whenever an expression is true. It uses the order of values across types.
pub struct FieldComparison<'a> {
    pub path: &'a [u8],
    /// `None` means that the field equals an element of `value`.
    pub comparison: Option<Comparison>,
    pub value: CowValue<'a>,
}

impl<'a> Expression<'a> {
    pub(crate) fn reads_document(&self) -> bool {
        self.0.reads_document()
    }

    /// Returns true if the variables and the visited paths determine the result, and `visit` has accepted all of them.
    pub(crate) fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        self.0.visit_paths(visit, scope)
    }

    pub(crate) fn count_nodes(&self) -> usize {
        let mut node_count = 0;
        let Ok(_) = self.0.test_nodes::<Infallible>(&mut |_| {
            node_count += 1;
            Ok(true)
        });
        node_count
    }

    pub(crate) fn is_constant(&self) -> bool {
        matches!(self.0, Node::Constant(_))
    }

    /// Returns the path if the expression is a field reference.
    pub(crate) fn get_field_path(&self) -> Option<&'a [u8]> {
        if let Node::Field(path) = self.0 { Some(path) } else { None }
    }

    /// Returns the path that the field `name` of an object expression refers to.
    pub(crate) fn find_member_path(&self, name: &[u8]) -> Option<&'a [u8]> {
        let Node::Object(fields) = &self.0 else { return None };
        if let Node::Field(path) = fields.iter().find(|field| field.0 == name)?.1 { Some(path) } else { None }
    }

    /// Returns whether the evaluation fails for no document, within the statement's limits.
    pub(crate) fn is_infallible(&self) -> bool {
        self.0.has_only_nodes(|node| match node {
            Node::Call(operator, _) => matches!(operator.name, "$ne" | "$not" | "$cmp" | "$type" | "$isArray"),
            Node::Switch(_, default) => !matches!(**default, Node::Absent),
            _ => !matches!(node, Node::Map(..) | Node::Filter(..) | Node::Reduce(_)),
        })
    }

    /// Appends the comparisons of fields with values that do not depend on the document.
    pub fn collect_comparisons<'v>(
        &'v self,
        scope: &Scope<'v>,
        comparisons: &mut Vec<FieldComparison<'v>>,
    ) -> Result<()> {
        self.0.collect_comparisons(scope, comparisons)
    }
}

impl<'a> VariableDefinitions<'a> {
    /// See `Expression::visit_paths`.
    pub(crate) fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        crate::filter::try_all(self.iter_nodes(), |node| node.visit_paths(visit, scope))
    }
}

impl<'a> Node<'a> {
    /// Returns whether `test` accepts the node and all its descendants.
    fn test_nodes<E>(&self, test: &mut dyn FnMut(&Self) -> Result<bool, E>) -> Result<bool, E> {
        if !test(self)? {
            return Ok(false);
        }
        let mut test_children = |children: &mut dyn Iterator<Item = &Self>| {
            children.map(|child| child.test_nodes(test)).find(|result| !matches!(result, Ok(true))).unwrap_or(Ok(true))
        };
        match self {
            Self::Root | Self::Field(_) | Self::Constant(_) | Self::Absent | Self::Now | Self::Variable { .. } => {
                Ok(true)
            }
            Self::Fallback(node) => test_children(&mut std::iter::once(&**node)),
            Self::Object(fields) => test_children(&mut fields.iter().map(|field| &field.1)),
            Self::Array(nodes) | Self::Call(_, nodes) | Self::And(nodes) | Self::Or(nodes) | Self::IfNull(nodes) => {
                test_children(&mut nodes.iter())
            }
            Self::Compare(_, nodes) | Self::Map(_, nodes) => test_children(&mut nodes.iter()),
            Self::Filter(_, nodes) | Self::Reduce(nodes) => test_children(&mut nodes.iter()),
            Self::Switch(branches, default) => test_children(&mut branches.iter().flatten().chain([&**default])),
            Self::Let(definitions, body) => test_children(&mut definitions.iter_nodes().chain([&**body])),
        }
    }

    fn has_only_nodes(&self, is_accepted: impl Fn(&Self) -> bool) -> bool {
        let Ok(result) = self.test_nodes::<Infallible>(&mut |node| Ok(is_accepted(node)));
        result
    }

    pub(super) fn reads_document(&self) -> bool {
        !self.has_only_nodes(|node| !matches!(node, Self::Root | Self::Field(_)))
    }

    fn visit_paths(&self, visit: &mut PathVisitor<'_, 'a>, scope: &Scope<'_>) -> Result<bool> {
        self.test_nodes(&mut |node| {
            scope.environment.charge_work(20)?;
            match node {
                Self::Root => Ok(false),
                Self::Call(operator, _) => Ok(!matches!(operator.name, "$rand" | "$meta")),
                Self::Field(path) => scope.environment.charge_work(100 + 4 * path.len()).and_then(|()| visit(path)),
                _ => Ok(true),
            }
        })
    }

    fn collect_comparisons<'v>(&'v self, scope: &Scope<'v>, comparisons: &mut Vec<FieldComparison<'v>>) -> Result<()> {
        scope.environment.charge_work(20)?;
        let (path, comparison, operand) = match self {
            Self::And(operands) => {
                return operands.iter().try_for_each(|operand| operand.collect_comparisons(scope, comparisons));
            }
            Self::Compare(comparison, operands) => match &**operands {
                [Self::Field(path), operand] => (path, Some(*comparison), operand),
                [operand, Self::Field(path)] => (path, Some(comparison.swap_operands()), operand),
                _ => return Ok(()),
            },
            Self::Call(operator, operands)
                if let ("$in", [Self::Field(path), list]) = (operator.name, &operands[..]) =>
            {
                (path, None, list)
            }
            _ => return Ok(()),
        };
        // The filter reports an operand's error if it evaluates that operand.
        if operand.visit_paths(&mut |_| Ok(false), scope)?
            && let Ok(value) = operand.evaluate(Document::EMPTY, scope)
        {
            scope.environment.charge_syntax_node()?;
            comparisons.push(FieldComparison { path, comparison, value });
        }
        Ok(())
    }
}
