//! Regular expressions in PCRE syntax, with bounded compile time, match time and memory.
//!
//! Patterns without look-around and backreferences run on automata in linear time. The others backtrack, under a
//! series of growing limits, each of which is charged to the statement before it is tried.

use std::sync::{Arc, OnceLock};

use fancy_regex::{Error, Expr, RegexBuilder, RuntimeError};
use rustc_hash::FxHashMap;

use crate::{Environment, Result, to_text};

const MAX_PATTERN_BYTES: usize = 32_764;
const MAX_AUTOMATON_BYTES: usize = 1 << 20;
const MAX_STATE_CACHE_BYTES: usize = 256 << 10;
/// Each such construct can compile to an automaton of its own.
const MAX_BACKTRACKING_CONSTRUCTS: usize = 64;
const MAX_CACHED_REGEXES: usize = 64;
const BACKTRACK_LIMITS: [usize; 4] = [1 << 8, 1 << 12, 1 << 16, 1 << 20];

#[derive(Default)]
pub struct RegexCache {
    regexes: FxHashMap<(Vec<u8>, bool), Arc<Regex>>,
}

pub struct Regex {
    /// The pattern and the options, as in `Value::Regex`.
    source: Vec<u8>,
    translated_pattern: String,
    /// One program per entry of `BACKTRACK_LIMITS`, compiled on first use.
    programs: [OnceLock<fancy_regex::Regex>; BACKTRACK_LIMITS.len()],
    /// The number of character classes after expanding counted repetitions.
    class_count: usize,
    /// The number of classes that can span much of Unicode, which are far more expensive to compile.
    large_class_count: usize,
    backtracking_construct_count: usize,
}

/// Splits the payload of `Value::Regex` into the pattern and the options.
pub(crate) fn split_regex(source: &[u8]) -> (&[u8], &[u8]) {
    let mut parts = source.split(|&byte| byte == 0);
    (parts.next().unwrap_or_default(), parts.next().unwrap_or_default())
}

impl Regex {
    /// Without `needs_offsets`, a match of `$` may include the final newline, which avoids backtracking.
    pub(crate) fn compile(
        pattern: &[u8],
        options: &[u8],
        needs_offsets: bool,
        environment: &Environment<'_>,
    ) -> Result<Arc<Self>> {
        if pattern.len() > MAX_PATTERN_BYTES || pattern.contains(&0) {
            fail!(BadValue, "a regular expression must have at most {MAX_PATTERN_BYTES} bytes and no null byte");
        }
        if let Some(&option) = options.iter().find(|option| !b"imsxu".contains(option)) {
            fail!(51108, "invalid flag in regex options: {:?}", option as char);
        }
        let cache_key = ([pattern, b"\0", options, b"\0"].concat(), needs_offsets);
        if let Some(regex) = environment.regex_cache.borrow().regexes.get(&cache_key) {
            return Ok(regex.clone());
        }
        environment.charge_work(pattern.len() * 100)?;
        let translated_pattern = translate_pattern(to_text(pattern), to_text(options), needs_offsets);
        let tree = Expr::parse_tree(&translated_pattern).map_err(convert_error)?;
        let regex = Arc::new(Self {
            source: cache_key.0.clone(),
            translated_pattern,
            programs: Default::default(),
            class_count: count_classes(&tree.expr),
            large_class_count: count_nodes(&tree.expr, is_large_class),
            backtracking_construct_count: count_nodes(&tree.expr, needs_backtracking),
        });
        if regex.backtracking_construct_count > MAX_BACKTRACKING_CONSTRUCTS {
            fail!(
                51091,
                "a regular expression can have at most {MAX_BACKTRACKING_CONSTRUCTS} assertions and backreferences"
            );
        }
        regex.get_program(0, environment)?;
        let regexes = &mut environment.regex_cache.borrow_mut().regexes;
        if regexes.len() == MAX_CACHED_REGEXES {
            regexes.clear();
        }
        regexes.insert(cache_key, regex.clone());
        Ok(regex)
    }

    /// Compiles a pattern that a parsed specification retains, and counts it toward the statement's memory.
    pub(crate) fn compile_retained(pattern: &[u8], options: &[u8], environment: &Environment<'_>) -> Result<Arc<Self>> {
        let regex = Self::compile(pattern, options, false, environment)?;
        environment.retain_memory(regex.estimate_size_bytes())?;
        Ok(regex)
    }

    fn estimate_size_bytes(&self) -> usize {
        let class_bytes = if self.large_class_count > 0 { 32 << 10 } else { 512 };
        8192 + 64 * self.source.len() + MAX_AUTOMATON_BYTES.min(class_bytes * self.class_count)
    }

    pub fn get_source(&self) -> &[u8] {
        &self.source
    }

    /// Returns bytes that every matching string starts with.
    pub fn get_literal_prefix(&self) -> &[u8] {
        let (pattern, options) = split_regex(&self.source);
        let Some(pattern) = pattern.strip_prefix(b"^") else { return &[] };
        if pattern.contains(&b'|') || options.iter().any(|option| b"imx".contains(option)) {
            return &[];
        }
        let length = pattern.iter().take_while(|byte| !b"\\^$.[]()?*+{}".contains(byte)).count();
        match pattern[length..] {
            // A quantifier, possibly after a comment or an empty quotation, makes the last character optional.
            [b'?' | b'*' | b'{' | b'(' | b'\\', ..] => {
                &pattern[..to_text(pattern).floor_char_boundary(length.saturating_sub(1))]
            }
            _ => &pattern[..length],
        }
    }

    fn get_program(&self, level: usize, environment: &Environment<'_>) -> Result<&fancy_regex::Regex> {
        if let Some(program) = self.programs[level].get() {
            return Ok(program);
        }
        environment.charge_work(8 * self.estimate_size_bytes() + 2_000_000 * self.large_class_count)?;
        let program = RegexBuilder::new(&self.translated_pattern)
            .backtrack_limit(BACKTRACK_LIMITS[level])
            .delegate_size_limit(MAX_AUTOMATON_BYTES / (1 + self.backtracking_construct_count / 4))
            .delegate_dfa_size_limit(MAX_STATE_CACHE_BYTES)
            .build()
            .map_err(convert_error)?;
        Ok(self.programs[level].get_or_init(|| program))
    }

    fn run_search<T>(
        &self,
        text_bytes: usize,
        environment: &Environment<'_>,
        search: impl Fn(&fancy_regex::Regex) -> Result<T, Error>,
    ) -> Result<T> {
        environment.charge_work(50 + text_bytes * (1 + self.class_count) / 2)?;
        for (level, backtrack_limit) in BACKTRACK_LIMITS.into_iter().enumerate() {
            if self.backtracking_construct_count > 0 || level > 0 {
                // Each step can run an automaton over the remaining text.
                environment.charge_work(backtrack_limit * (5 + text_bytes / 128))?;
            }
            match search(self.get_program(level, environment)?) {
                Err(Error::RuntimeError(RuntimeError::BacktrackLimitExceeded)) => {}
                result => return result.map_err(convert_error),
            }
        }
        fail!(51156, "the regular expression exceeds the limit of {} backtracking steps", BACKTRACK_LIMITS[3]);
    }

    pub(crate) fn is_match(&self, text: &[u8], environment: &Environment<'_>) -> Result<bool> {
        self.run_search(text.len(), environment, |program| program.is_match(to_text(text)))
    }

    /// Returns the byte ranges of the first match at or after `offset`, and of its groups.
    pub(crate) fn find_groups(
        &self,
        text: &str,
        offset: usize,
        environment: &Environment<'_>,
    ) -> Result<Vec<Option<std::ops::Range<usize>>>> {
        let captures =
            self.run_search(text.len() - offset, environment, |program| program.captures_from_pos(text, offset))?;
        Ok(captures.iter().flat_map(|groups| groups.iter().map(|group| group.map(|group| group.range()))).collect())
    }
}

fn convert_error(error: Error) -> crate::CommandError {
    build_error!(51091, "Regular expression is invalid or too complex: {error}")
}

fn count_classes(expression: &Expr) -> usize {
    let child_count = expression.children_iter().map(count_classes).sum::<usize>();
    match *expression {
        Expr::Repeat { lo, hi, .. } => child_count.max(1).saturating_mul(if hi == usize::MAX { lo.max(1) } else { hi }),
        Expr::Any { .. } | Expr::Delegate { .. } => 1,
        Expr::Alt(_) => child_count + 1,
        _ => child_count,
    }
    .min(MAX_AUTOMATON_BYTES / 64)
}

fn count_nodes(expression: &Expr, is_counted: fn(&Expr) -> bool) -> usize {
    usize::from(is_counted(expression))
        + expression.children_iter().map(|child| count_nodes(child, is_counted)).sum::<usize>()
}

fn needs_backtracking(expression: &Expr) -> bool {
    matches!(expression, Expr::LookAround(..) | Expr::Backref { .. } | Expr::AtomicGroup(_))
}

fn is_large_class(expression: &Expr) -> bool {
    let Expr::Delegate { inner, .. } = expression else { return false };
    let contents = inner.strip_prefix('[').unwrap_or(inner);
    !contents.is_ascii()
        || [r"\p", r"\P", r"\u", r"\U", r"\x{", "[^", "[:^"].iter().any(|marker| contents.contains(marker))
}

/// Rewrites the constructs whose meaning differs in PCRE: ASCII-only classes, `\Q..\E`, `$`, and `[` inside a class.
fn translate_pattern(pattern: &str, options: &str, needs_offsets: bool) -> String {
    let flags: String = "imsx".chars().filter(|&flag| options.contains(flag)).collect();
    let mut output = if flags.is_empty() { String::new() } else { format!("(?{flags})") };
    let mut class_start = None;
    let mut rest = pattern;
    while let Some(character) = rest.chars().next() {
        let token_length = match character {
            '\\' => rest.ceil_char_boundary(2),
            '[' if class_start.is_some() && rest.starts_with("[:") => rest.find(":]").map_or(1, |index| index + 2),
            '[' if class_start.is_none() && rest.starts_with("[^") => 2,
            _ => character.len_utf8(),
        };
        let is_first_in_class = class_start == Some(rest.len());
        let token;
        (token, rest) = rest.split_at(token_length);
        match (token, class_start.is_some()) {
            (r"\Q", _) => {
                let literal;
                (literal, rest) = rest.split_once(r"\E").unwrap_or((rest, ""));
                output.push_str(&fancy_regex::escape(literal));
            }
            (r"\d", _) => output.push_str("[0-9]"),
            (r"\D", _) => output.push_str("[^0-9]"),
            (r"\w", _) => output.push_str("[0-9A-Za-z_]"),
            (r"\W", _) => output.push_str("[^0-9A-Za-z_]"),
            (r"\s", _) => output.push_str(r"[\t-\r\x20]"),
            (r"\S", _) => output.push_str(r"[^\t-\r\x20]"),
            (r"\<" | r"\>", _) => output.push_str(&token[1..]),
            ("$", false) => output.push_str(if needs_offsets { r"(?:$|(?=\n\z))" } else { r"(?:$|\n\z)" }),
            ("[" | "[^", false) => {
                class_start = Some(rest.len());
                output.push_str(token);
            }
            ("]", true) if !is_first_in_class => {
                class_start = None;
                output.push(']');
            }
            ("[" | "]" | "&" | "~", true) => output.extend(['\\', character]),
            _ => output.push_str(token),
        }
    }
    output
}
