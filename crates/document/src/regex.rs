//! Regular expressions, on PCRE2 with the options that MongoDB uses.

mod memoization;
mod pcre;
mod program;

use std::ops::Range;
use std::sync::Arc;

use memchr::memmem::Finder;
use rustc_hash::FxHashMap;

use crate::{Environment, ErrorCode, Result, to_text};
use program::Program;

const MAX_PATTERN_BYTES: usize = 32_764;
const MAX_CACHE_BYTES: usize = 1 << 20;
/// The memory of a cache entry besides its key and its code.
const ENTRY_OVERHEAD_BYTES: usize = 512;

/// Compiled patterns. It is emptied when it is full.
#[derive(Default)]
pub struct RegexCache {
    /// By `Regex::source`. The second map has the patterns of stored definitions, which may use a wider syntax.
    programs: [FxHashMap<Vec<u8>, Arc<Program>>; 2],
    size_bytes: usize,
    matcher: Option<pcre::Matcher>,
}

pub struct Regex {
    /// The pattern and the options, as in `Value::Regex`.
    source: Vec<u8>,
    literal_prefix: Vec<u8>,
    /// The text with which every match starts, if the pattern is not anchored. A search for it is far faster than PCRE2.
    leading_literal: Option<Box<LeadingLiteral>>,
    /// `None` in a stored definition. Its patterns are compiled when they are used, so that one which is expensive or
    /// invalid affects only the writes that it validates.
    program: Option<Arc<Program>>,
}

struct LeadingLiteral {
    finder: Finder<'static>,
    is_whole_pattern: bool,
}

/// Splits the payload of `Value::Regex` into the pattern and the options.
pub(crate) fn split_regex(source: &[u8]) -> (&[u8], &[u8]) {
    let mut parts = source.split(|&byte| byte == 0);
    (parts.next().unwrap_or_default(), parts.next().unwrap_or_default())
}

impl Regex {
    pub(crate) fn compile(pattern: &[u8], options: &[u8], environment: &Environment<'_>) -> Result<Self> {
        let is_stored = environment.is_parsing_stored_definitions();
        if !is_stored && (pattern.len().max(options.len()) > MAX_PATTERN_BYTES || pattern.contains(&0)) {
            fail!(BadValue, "a regular expression must have at most {MAX_PATTERN_BYTES} bytes and no null byte");
        }
        if options.contains(&0) {
            fail!(BadValue, "the options of a regular expression must not contain a null byte");
        }
        environment.charge_work(100 + 2 * pattern.len())?;
        let source = [pattern, b"\0", options, b"\0"].concat();
        let program = (!is_stored).then(|| load_program(&source, false, environment)).transpose()?;
        Ok(Self { source, literal_prefix: Vec::new(), leading_literal: None, program })
    }

    /// Compiles a pattern that a parsed specification retains, and counts it toward the statement's memory.
    pub(crate) fn compile_retained(pattern: &[u8], options: &[u8], environment: &Environment<'_>) -> Result<Arc<Self>> {
        let regex = Self::compile(pattern, options, environment)?;
        let program_bytes = regex.program.as_ref().map_or(0, |program| program.get_size_bytes());
        environment.retain_memory(2 * (ENTRY_OVERHEAD_BYTES + regex.source.len()) + program_bytes)?;
        let anchored_pattern = to_text(pattern).strip_prefix('^').or(to_text(pattern).strip_prefix(r"\A"));
        let (literal, is_whole_pattern) = find_leading_literal(anchored_pattern.unwrap_or(to_text(pattern)), options);
        Ok(Arc::new(match anchored_pattern {
            Some(_) if !options.contains(&b'm') => Self { literal_prefix: literal.into_bytes(), ..regex },
            None if !literal.is_empty() && regex.program.is_some() => {
                let finder = Finder::new(&literal).into_owned();
                Self { leading_literal: Some(Box::new(LeadingLiteral { finder, is_whole_pattern })), ..regex }
            }
            _ => regex,
        }))
    }

    pub fn get_source(&self) -> &[u8] {
        &self.source
    }

    /// Returns bytes that every matching string starts with.
    pub fn get_literal_prefix(&self) -> &[u8] {
        &self.literal_prefix
    }

    fn find_match(
        &self,
        position: (&str, usize),
        needs_groups: bool,
        environment: &Environment<'_>,
    ) -> Result<Option<Vec<Option<Range<usize>>>>> {
        match &self.program {
            Some(program) => program.find_match(position, needs_groups, environment),
            None => load_program(&self.source, true, environment)?.find_match(position, needs_groups, environment),
        }
    }

    pub(crate) fn is_match(&self, text: &[u8], environment: &Environment<'_>) -> Result<bool> {
        if let Some(literal) = &self.leading_literal {
            environment.charge_work(20 + text.len() / 2)?;
            let has_literal = literal.finder.find(text).is_some();
            if !has_literal || literal.is_whole_pattern {
                return Ok(has_literal);
            }
        } else if self.program.as_ref().is_some_and(|program| program.lacks_required_byte(text)) {
            return environment.charge_work(20 + text.len() / 16).map(|()| false);
        }
        // `memcmp` on the dangling pointer of an empty vector is slower than most matches.
        let has_prefix = self.literal_prefix.is_empty() || text.starts_with(&self.literal_prefix);
        Ok(has_prefix && self.find_match((to_text(text), 0), false, environment)?.is_some())
    }

    /// Returns the byte ranges of the first match at or after `offset`, and of its groups.
    pub(crate) fn find_groups(
        &self,
        text: &str,
        offset: usize,
        environment: &Environment<'_>,
    ) -> Result<Vec<Option<Range<usize>>>> {
        Ok(self.find_match((text, offset), true, environment)?.unwrap_or_default())
    }
}

fn load_program(source: &[u8], is_stored: bool, environment: &Environment<'_>) -> Result<Arc<Program>> {
    environment.charge_work(30 + source.len() / 4)?;
    if let Some(program) = environment.regex_cache.borrow().programs[usize::from(is_stored)].get(source) {
        return Ok(program.clone());
    }
    let (pattern, options) = split_regex(source);
    let program = Arc::new(match Program::compile(to_text(pattern), options, environment) {
        Err(error) if is_stored && error.code == ErrorCode::from_number(51091) => {
            compile_javascript_syntax(to_text(pattern), options, environment).map_err(|_| error)?
        }
        result => result?,
    });
    let size_bytes = ENTRY_OVERHEAD_BYTES + source.len() + program.get_size_bytes();
    let mut cache = environment.regex_cache.borrow_mut();
    if cache.size_bytes + size_bytes > MAX_CACHE_BYTES {
        *cache = RegexCache::default();
    }
    cache.size_bytes += size_bytes;
    cache.programs[usize::from(is_stored)].insert(source.to_vec(), program.clone());
    Ok(program)
}

/// Validators in format version 1 can have `\u00e9` and `[\w-.]`, which PCRE2 and MongoDB reject.
fn compile_javascript_syntax(pattern: &str, options: &[u8], environment: &Environment<'_>) -> Result<Program> {
    let mut escaped = String::new();
    let (mut characters, mut follows_class) = (pattern.chars().peekable(), false);
    while let Some(character) = characters.next() {
        let is_class_name = |name: &char| "dDsSwW".contains(*name);
        let precedes_class =
            characters.peek() == Some(&'\\') && characters.clone().nth(1).as_ref().is_some_and(is_class_name);
        escaped.extend((character == '-' && (follows_class || precedes_class)).then_some('\\'));
        let escaped_character = if character == '\\' { characters.next() } else { None };
        follows_class = escaped_character.as_ref().is_some_and(is_class_name);
        // `PCRE2_EXTRA_ALT_BSUX` would accept `\u`, but no longer `\x{e9}`.
        match escaped_character {
            Some('u' | 'U') if characters.peek() == Some(&'{') => escaped.push_str(r"\x"),
            Some(name @ ('u' | 'U')) => {
                let digits: String = characters.by_ref().take(if name == 'u' { 4 } else { 8 }).collect();
                escaped.extend([r"\x{", &digits, "}"]);
            }
            _ => escaped.extend([character].into_iter().chain(escaped_character)),
        }
    }
    Program::compile(&escaped, options, environment)
}

/// Returns the text with which every match of `pattern` starts, and whether the pattern has nothing else.
fn find_leading_literal(pattern: &str, options: &[u8]) -> (String, bool) {
    let (mut prefix, mut rest) = (String::new(), pattern);
    if rest.contains('|') || options.iter().any(|option| b"ix".contains(option)) {
        return (prefix, false);
    }
    loop {
        let mut characters = rest.chars();
        match (characters.next(), characters.clone().next()) {
            (Some('\\'), Some('Q')) => {
                let quoted;
                (quoted, rest) = rest[2..].split_once(r"\E").unwrap_or((&rest[2..], ""));
                prefix.push_str(quoted);
                continue;
            }
            (Some('\\'), Some(escaped)) if escaped.is_ascii_punctuation() || escaped == ' ' => {
                prefix.extend(characters.next())
            }
            // A quantifier, possibly after a comment or `\E`, can make the last character optional.
            (Some('?' | '*' | '{' | '('), _) | (Some('\\'), Some('E')) => {
                prefix.pop();
                return (prefix, false);
            }
            (Some('\\' | '^' | '$' | '.' | '[' | ')' | '+'), _) => return (prefix, false),
            (None, _) => return (prefix, true),
            (Some(literal), _) => prefix.push(literal),
        }
        rest = characters.as_str();
    }
}
