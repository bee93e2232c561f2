//! Parses aggregation expressions and variable definitions.

use super::Node;
use super::numbers::fuse_operators;
use super::operator::{Operator, Signature};
use crate::path::{split_path, validate_field_path};
use crate::{Comparison, CowValue, Document, Result, Scope, Value, Variable, to_text};

/// Variables are found by linear search.
const MAX_VARIABLES_PER_DEFINITION: usize = 256;

/// The variables of `$let` or of `$lookup`.
#[derive(Clone, Default)]
pub struct VariableDefinitions<'a>(Vec<(&'a [u8], Node<'a>)>);

impl<'a> VariableDefinitions<'a> {
    pub fn parse(specification: Document<'a>, scope: &Scope<'_>) -> Result<Self> {
        check_variable_count(specification)?;
        let definitions =
            specification.iter().map(|(name, value)| Ok((check_variable_name(name)?, Node::parse(value, scope)?)));
        definitions.collect::<Result<_>>().map(Self)
    }

    /// Evaluates a command's `let` option, in which a variable can use the earlier ones. The values count toward the
    /// memory limit until the enclosing `Environment::run_scoped` returns.
    pub fn evaluate_option(specification: Document<'a>, scope: &Scope<'_>) -> Result<Vec<Variable<'a>>> {
        check_variable_count(specification)?;
        scope.environment.charge_work(specification.as_bytes().len() / 2)?;
        let mut variables = Vec::new();
        for (name, value) in specification.iter() {
            let scope = scope.with_variables(&variables);
            let value = match Node::parse(value, &scope)? {
                Node::Constant(value) => value.into(),
                node if node.reads_document() => {
                    fail!(4890500, "variable '{}' of the command's 'let' cannot refer to a field", to_text(name))
                }
                node => scope.environment.convert_to_owned(node.evaluate_transient(Document::EMPTY, &scope)?)?,
            };
            scope.environment.retain_memory(value.get_heap_bytes())?;
            variables.push((check_variable_name(name)?, value));
        }
        Ok(variables)
    }

    pub(super) fn iter_nodes(&self) -> impl Iterator<Item = &Node<'a>> {
        self.0.iter().map(|(_, node)| node)
    }

    /// Returns the variables without values, for parsing the expressions that refer to them.
    pub fn declare_variables(&self) -> Vec<Variable<'a>> {
        self.0.iter().map(|(name, _)| (*name, CowValue::MISSING)).collect()
    }

    /// The values count toward the memory limit until the enclosing `Environment::run_scoped` returns.
    pub fn evaluate_retained<'v>(&'v self, root: Document<'v>, scope: &Scope<'v>) -> Result<Vec<Variable<'v>>> {
        self.0.iter().map(|(name, node)| Ok((*name, node.evaluate(root, scope)?))).collect()
    }
}

fn check_variable_count(specification: Document<'_>) -> Result<()> {
    if specification.iter_elements().nth(MAX_VARIABLES_PER_DEFINITION).is_some() {
        fail!(BadValue, "at most {MAX_VARIABLES_PER_DEFINITION} variables can be defined at once");
    }
    Ok(())
}

fn check_variable_name(name: &[u8]) -> Result<&[u8]> {
    let is_valid = matches!(name, [b'a'..=b'z' | 0x80.., ..])
        && name.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'_' || byte >= 0x80);
    if !is_valid {
        fail!(FailedToParse, "the variable name '{}' is invalid or not supported", to_text(name));
    }
    Ok(name)
}

/// Returns the arguments in the order of `names`, of which the first `required_count` must be present.
pub fn parse_named_arguments<'a, const COUNT: usize>(
    operator: &str,
    operand: Value<'a>,
    names: [&str; COUNT],
    required_count: usize,
) -> Result<[Value<'a>; COUNT]> {
    let arguments = check_named_arguments(operator, operand, &names, required_count)?;
    Ok(names.map(|name| arguments.get(name)))
}

fn check_named_arguments<'a>(
    operator: &str,
    operand: Value<'a>,
    names: &[&str],
    required_count: usize,
) -> Result<Document<'a>> {
    let Value::Document(arguments) = operand else {
        fail!(FailedToParse, "{operator} needs an object of arguments, but got {operand}");
    };
    if let Some((name, _)) = arguments.iter_named().find(|(name, _)| !names.contains(name)) {
        fail!(FailedToParse, "argument '{name}' of {operator} is unknown or not supported");
    }
    if let Some(name) = names[..required_count].iter().find(|name| arguments.get(name).is_missing()) {
        fail!(FailedToParse, "{operator} needs the argument '{name}'");
    }
    Ok(arguments)
}

impl<'a> Node<'a> {
    pub(super) fn parse(specification: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        scope.environment.charge_syntax_node()?;
        Ok(match specification {
            Value::Missing => Self::Absent,
            Value::String([b'$', b'$', reference @ ..]) => Self::parse_variable(reference, scope)?,
            Value::String([b'$', path @ ..]) => validate_field_path(path).map(|()| Self::Field(path))?,
            Value::Array(elements) => Self::Array(Self::parse_all(elements.iter_values(), scope)?),
            Value::Document(document) if document.starts_with_operator() => match document.get_only_field() {
                Some((name, operand)) => Self::parse_operator(name, operand, scope)?,
                None => fail!(15983, "an operator expression must have exactly one field, but is {specification}"),
            },
            Value::Document(document) => {
                let fields = document.iter().map(|(name, value)| {
                    if name.contains(&b'.') {
                        fail!(16412, "field name '{}' in an object expression must not contain '.'", to_text(name));
                    }
                    validate_field_path(name)?;
                    Ok((name, Self::parse(value, scope)?))
                });
                Self::Object(fields.collect::<Result<_>>()?)
            }
            _ => Self::Constant(specification),
        })
    }

    fn parse_all(specifications: impl IntoIterator<Item = Value<'a>>, scope: &Scope<'_>) -> Result<Vec<Self>> {
        specifications.into_iter().map(|specification| Self::parse(specification, scope)).collect()
    }

    fn parse_variable(reference: &'a [u8], scope: &Scope<'_>) -> Result<Self> {
        let (name, path) = split_path(reference);
        path.map(validate_field_path).transpose()?;
        Ok(match (name, path) {
            (b"ROOT" | b"CURRENT", _) => path.map_or(Self::Root, Self::Field),
            (b"NOW", None) => {
                scope.environment.record_clock_dependency();
                Self::Now
            }
            (b"REMOVE" | b"NOW", _) => Self::Constant(Value::Missing),
            _ if scope.find_variable(name)?.is_some() => Self::Variable { name, path },
            (b"CLUSTER_TIME" | b"USER_ROLES" | b"SEARCH_META", _) => {
                fail!(17276, "the variable $${} is not supported", to_text(name))
            }
            _ => fail!(17276, "Use of undefined variable: {}", to_text(name)),
        })
    }

    fn parse_positional(
        name: &str,
        operand: Value<'a>,
        (minimum, maximum): (usize, usize),
        scope: &Scope<'_>,
    ) -> Result<Vec<Self>> {
        let operands = Self::parse_all(operand.iter_flattened(), scope)?;
        match operands.len() {
            count if (minimum..=maximum).contains(&count) => Ok(operands),
            count if minimum == maximum => fail!(16020, "{name} takes exactly {minimum} operands, but got {count}"),
            count if count < minimum => fail!(28667, "{name} takes at least {minimum} operands, but got {count}"),
            count => fail!(28667, "{name} takes at most {maximum} operands, but got {count}"),
        }
    }

    fn parse_exactly<const COUNT: usize>(name: &str, operand: Value<'a>, scope: &Scope<'_>) -> Result<[Self; COUNT]> {
        let mut operands = Self::parse_positional(name, operand, (COUNT, COUNT), scope)?.into_iter();
        Ok(std::array::from_fn(|_| operands.next().unwrap_or(Self::Absent)))
    }

    fn parse_operator(name: &str, operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        if let Some(comparison) = Comparison::from_operator(name.as_bytes()) {
            return Ok(Self::Compare(comparison, Box::new(Self::parse_exactly(name, operand, scope)?)));
        }
        match name {
            "$literal" | "$const" => Ok(Self::Constant(operand)),
            "$and" => Self::parse_all(operand.iter_flattened(), scope).map(Self::And),
            "$or" => Self::parse_all(operand.iter_flattened(), scope).map(Self::Or),
            "$ifNull" => Self::parse_positional(name, operand, (2, usize::MAX), scope).map(Self::IfNull),
            "$meta" => crate::text::check_metadata_name(operand).and_then(|()| Self::parse_call(name, operand, scope)),
            "$cond" | "$switch" => Self::parse_conditional(name, operand, scope),
            "$let" | "$map" | "$filter" | "$reduce" => Self::parse_binding_operator(name, operand, scope),
            _ => Self::parse_call(name, operand, scope),
        }
    }

    #[inline(never)]
    fn parse_conditional(name: &str, operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let parse = |specification| Self::parse(specification, scope);
        if name == "$switch" {
            let [branches, default] = parse_named_arguments(name, operand, ["branches", "default"], 1)?;
            let branches = branches.require_array("branches")?.iter_values().map(|branch| {
                let [condition, result] = parse_named_arguments(name, branch, ["case", "then"], 2)?;
                Ok([parse(condition)?, parse(result)?])
            });
            return Ok(Self::Switch(branches.collect::<Result<_>>()?, Box::new(parse(default)?)));
        }
        let [condition, result, default] = match operand {
            Value::Document(_) => {
                let [condition, result, default] = parse_named_arguments(name, operand, ["if", "then", "else"], 3)?;
                [parse(condition)?, parse(result)?, parse(default)?]
            }
            _ => Self::parse_exactly(name, operand, scope)?,
        };
        Ok(Self::Switch(vec![[condition, result]], Box::new(default)))
    }

    #[inline(never)]
    fn parse_binding_operator(name: &str, operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        let parse = |specification| Self::parse(specification, scope);
        let parse_body = |body, names: &[&[u8]]| {
            let variables: Vec<_> = names.iter().map(|name| (*name, CowValue::MISSING)).collect();
            Self::parse(body, &scope.with_variables(&variables))
        };
        let parse_name =
            |name: Value<'a>| check_variable_name(name.replace_missing("this".into()).require_str("as")?.as_bytes());
        Ok(match name {
            "$let" => {
                let [definitions, body] = parse_named_arguments(name, operand, ["vars", "in"], 2)?;
                let definitions = VariableDefinitions::parse(definitions.require_document("vars")?, scope)?;
                let body = Self::parse(body, &scope.with_variables(&definitions.declare_variables()))?;
                Self::Let(definitions, Box::new(body))
            }
            "$map" => {
                let [input, body, variable] = parse_named_arguments(name, operand, ["input", "in", "as"], 2)?;
                let variable = parse_name(variable)?;
                Self::Map(variable, Box::new([parse(input)?, parse_body(body, &[variable])?]))
            }
            "$filter" => {
                let [input, condition, variable, limit] =
                    parse_named_arguments(name, operand, ["input", "cond", "as", "limit"], 2)?;
                let variable = parse_name(variable)?;
                Self::Filter(variable, Box::new([parse(input)?, parse_body(condition, &[variable])?, parse(limit)?]))
            }
            _ => {
                let [input, initial_value, body] =
                    parse_named_arguments(name, operand, ["input", "initialValue", "in"], 3)?;
                Self::Reduce(Box::new([parse(input)?, parse(initial_value)?, parse_body(body, &[b"value", b"this"])?]))
            }
        })
    }

    #[inline(never)]
    fn parse_call(name: &str, operand: Value<'a>, scope: &Scope<'_>) -> Result<Self> {
        scope.environment.charge_work(300)?;
        let Some(operator) = Operator::find_by_name(name) else {
            fail!(InvalidPipelineOperator, "expression operator '{name}' is unknown or not supported");
        };
        let parse_named = |names: &[&str], required_count| {
            let arguments = check_named_arguments(name, operand, names, required_count)?;
            let operands = names.iter().map(|&name| match name {
                "sortBy" | "method" => Ok(Self::Constant(arguments.get(name))),
                "onError" | "onNull" if !arguments.get(name).is_missing() => {
                    Ok(Self::Fallback(Box::new(Self::parse(arguments.get(name), scope)?)))
                }
                _ => Self::parse(arguments.get(name), scope),
            });
            operands.collect::<Result<Vec<_>>>()
        };
        let has_names = operand.as_document().is_some_and(|document| !document.starts_with_operator());
        let mut operands = match operator.signature {
            Signature::Positional(minimum, maximum) | Signature::ArrayAccess(minimum, maximum) => {
                Self::parse_positional(name, operand, (minimum, maximum), scope)?
            }
            Signature::UntilNull => Self::parse_all(operand.iter_flattened(), scope)?,
            Signature::Named(..) if name == "$getField" && !has_names => vec![Self::parse(operand, scope)?, Self::Root],
            Signature::Named([], _) if operand == Value::Array(Document::EMPTY) => Vec::new(),
            Signature::Named(names, required_count) => parse_named(names, required_count)?,
            Signature::DatePart if has_names => parse_named(&["date", "timezone"], 1)?,
            Signature::DatePart => Self::parse_positional(name, operand, (1, 1), scope)?,
        };
        if let [Self::Call(inner, inner_operands)] = &mut operands[..]
            && let Some(fused) = fuse_operators(operator, inner)
        {
            return Ok(Self::Call(fused, std::mem::take(inner_operands)));
        }
        Ok(Self::Call(operator, operands))
    }
}
