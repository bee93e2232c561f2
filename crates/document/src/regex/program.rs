//! Compiles and runs a pattern within the statement's accounts of work and memory.
//!
//! PCRE2's match limit applies to each start position, and does not count the characters that one step scans, so it
//! does not bound time. Instead a callout before each item of the pattern reports work, and can stop the match. What
//! runs between two callouts is at most one pass over the text, which is a blocking call if the text is long.

use std::ops::Range;

use pcre2_sys::*;

use super::memoization::{VisitedStates, is_memoizable};
use super::pcre::{CalloutDecision, Code, MATCH_LIMIT, Matcher, PcreError, Search};
use crate::{CommandError, Environment, Result, Value};

/// Compiling a longer pattern, or to larger code, is a blocking call.
const MAX_NONBLOCKING_PATTERN_BYTES: usize = 1024;
const MAX_NONBLOCKING_CODE_BYTES: usize = 8 << 10;
/// The longest that a match may run without a callout, even as a blocking call.
const MAX_UNINTERRUPTIBLE_NS: usize = 1 << 30;
/// A match starts with this heap limit, and starts again with a larger reservation each time that it reaches one.
const INITIAL_HEAP_BYTES: usize = 64 << 10;
const HEAP_GROWTH_FACTOR: usize = 4;
/// A match that backtracks more starts again with `VisitedStates`, if it can.
const MATCH_LIMIT_BEFORE_MEMOIZATION: u32 = 100_000;
const MIN_GROUP_CAPACITY: u32 = 16;
const MAX_PREFILTERED_TEXT_BYTES: usize = 1024;

pub(super) struct Program {
    code: Code,
    /// False for a pattern whose code exceeds PCRE2's size limit with callouts, which quadruple it.
    has_callouts: bool,
    /// The most that one item of the pattern spends on a byte of text.
    scan_ns_per_byte: usize,
    /// `\X` counts all preceding regional indicators at each one.
    has_grapheme_item: bool,
    /// If it matches anywhere in a line, it matches at the start of that line.
    matches_at_line_start: bool,
    /// The length of the pattern, if `VisitedStates` applies to it.
    memoizable_length: Option<usize>,
}

fn convert_options(options: &[u8]) -> Result<u32> {
    options.iter().try_fold(0, |flags, option| {
        Ok(flags
            | match option {
                b'i' => PCRE2_CASELESS,
                b'm' => PCRE2_MULTILINE,
                b's' => PCRE2_DOTALL,
                b'x' => PCRE2_EXTENDED,
                b'u' => 0,
                _ => fail!(51108, "invalid flag in regex options: {:?}", *option as char),
            })
    })
}

/// Returns at least the number of characters whose other cases the compiler looks up, one by one, for class ranges.
fn estimate_range_width(pattern: &str) -> usize {
    let measure_range = |(index, _): (usize, &str)| match pattern[index + 1..].chars().next() {
        Some('\\') if pattern[index + 2..].starts_with(['x', 'o', 'N', 'u', 'Q', 'E']) => {
            if pattern[index + 3..].starts_with(|next: char| next.is_ascii_hexdigit())
                && pattern.as_bytes()[index + 2] == b'x'
            {
                256
            } else {
                char::MAX as usize
            }
        }
        Some('\\') => pattern[index + 2..].chars().next().map_or(0, |end| end as usize),
        end => end.map_or(0, |end| end as usize),
    };
    pattern.match_indices('-').map(measure_range).sum()
}

/// Recognizes `(?=.*a)(?=.*b)`, the usual search for several words in any order. PCRE2 would try it at every start
/// position, in quadratic time.
fn is_conjunction_of_searches(pattern: &str) -> bool {
    let is_simple_search = |part: &str| {
        part.strip_suffix(')').is_some_and(|body| {
            !body.contains(['(', ')', '|', '['])
                && !body.ends_with('\\')
                && ![r"\Q", r"\c"].iter().any(|escape| body.contains(escape))
        })
    };
    let searches = pattern.strip_suffix(".*").unwrap_or(pattern).strip_prefix("(?=.*");
    searches.is_some_and(|searches| searches.split("(?=.*").all(is_simple_search))
}

impl Program {
    pub fn compile(pattern: &str, options: &[u8], environment: &Environment<'_>) -> Result<Self> {
        let flags = convert_options(options)?;
        environment.charge_work(2000 + 100 * pattern.len())?;
        let is_caseless = flags & PCRE2_CASELESS != 0 || pattern.contains("(?");
        if pattern.len() > MAX_NONBLOCKING_PATTERN_BYTES || (is_caseless && estimate_range_width(pattern) > 1 << 16) {
            environment.begin_blocking_call()?;
        }
        let compile = |callout_flag, max_bytes| Code::compile(pattern, flags | callout_flag, max_bytes);
        let has_failed_with = |result: &Result<Code, (PcreError, usize)>, error_code: u32| {
            result.as_ref().is_err_and(|(error, _)| error.0 == error_code as i32)
        };
        let mut result = compile(PCRE2_AUTO_CALLOUT, MAX_NONBLOCKING_CODE_BYTES);
        if has_failed_with(&result, PCRE2_ERROR_PATTERN_COMPILED_SIZE_TOO_BIG) {
            environment.begin_blocking_call()?;
            result = compile(PCRE2_AUTO_CALLOUT, usize::MAX);
        }
        let has_callouts = !has_failed_with(&result, PCRE2_ERROR_PATTERN_TOO_LARGE);
        // These constructs need to see the attempts at all start positions as one search.
        if !has_callouts && !pattern.contains(r"\G") && !pattern.contains("(*") {
            environment.begin_blocking_call()?;
            result = compile(0, usize::MAX);
        }
        let code = result.map_err(|(error, offset)| {
            let pattern = Value::from(pattern);
            build_error!(51091, "Regular expression {pattern} is invalid or not supported: {error}, at offset {offset}")
        })?;
        environment.charge_work(10 * code.size_bytes)?;
        // A class tests its Unicode properties one by one.
        let property_count = [r"\p", r"\P", "[:"].iter().map(|marker| pattern.matches(marker).count()).sum::<usize>();
        let has_grapheme_item = pattern.contains(r"\X");
        let scan_ns_per_byte = 2 + 2 * property_count + if has_grapheme_item { 16 } else { 0 };
        let matches_at_line_start = flags & PCRE2_EXTENDED == 0 && is_conjunction_of_searches(pattern);
        let memoizable_length =
            (has_callouts && flags & PCRE2_EXTENDED == 0 && is_memoizable(pattern)).then_some(pattern.len());
        Ok(Self { code, has_callouts, scan_ns_per_byte, has_grapheme_item, matches_at_line_start, memoizable_length })
    }

    pub fn get_size_bytes(&self) -> usize {
        self.code.size_bytes
    }

    /// Returns the longest time that one item of the pattern can take on `text`.
    fn estimate_scan_ns(&self, text: &str) -> usize {
        let is_indicator = |character: &char| ('\u{1F1E6}'..='\u{1F1FF}').contains(character);
        let indicator_count = if self.has_grapheme_item { text.chars().filter(is_indicator).count() } else { 0 };
        text.len() * self.scan_ns_per_byte + indicator_count * indicator_count
    }

    /// Repeats PCRE2's own first test, without the set-up of a match, which costs more than scanning a short text.
    #[inline]
    pub fn lacks_required_byte(&self, text: &[u8]) -> bool {
        // PCRE2 records no byte of a caseless character that has another case outside ASCII.
        let is_absent =
            |byte: &u8| memchr::memchr2(byte.to_ascii_lowercase(), byte.to_ascii_uppercase(), text).is_none();
        text.len() <= MAX_PREFILTERED_TEXT_BYTES
            && self.code.required_bytes.iter().flatten().filter(|byte| byte.is_ascii()).any(is_absent)
    }

    /// Searches from `offset` on. Returns the groups of the first match, or an empty list unless `needs_groups`.
    pub fn find_match(
        &self,
        (text, offset): (&str, usize),
        needs_groups: bool,
        environment: &Environment<'_>,
    ) -> Result<Option<Vec<Option<Range<usize>>>>> {
        // A search scans for its first character. Charging `text.len()` would make `$regexFindAll` look quadratic.
        environment.charge_work(50 + if offset == 0 || self.has_grapheme_item { text.len() } else { 0 })?;
        let scan_ns = self.estimate_scan_ns(text);
        if scan_ns > MAX_UNINTERRUPTIBLE_NS {
            fail!(51156, "this regular expression is not supported on a text of {} bytes", text.len());
        }
        environment.check_blocking_duration(if self.has_callouts { scan_ns } else { usize::MAX })?;
        let cached_matcher = environment.regex_cache.borrow_mut().matcher.take();
        let mut matcher = cached_matcher
            .filter(|matcher| matcher.group_capacity >= self.code.group_count)
            .unwrap_or_else(|| Matcher::new(self.code.group_count.max(MIN_GROUP_CAPACITY)));
        let step_ns = 10 + self.code.frame_bytes / 16;
        let fits = |&length: &usize| {
            VisitedStates::measure_bytes(length, text.len()) <= environment.get_available_memory_bytes() / 4
        };
        let memoizable_length = self.memoizable_length.filter(|_| !needs_groups).filter(fits);
        let match_limit = match self.has_callouts {
            true if memoizable_length.is_some() => MATCH_LIMIT_BEFORE_MEMOIZATION,
            true => MATCH_LIMIT,
            false => MATCH_LIMIT.min((MAX_UNINTERRUPTIBLE_NS / (step_ns + scan_ns + self.code.size_bytes / 64)) as u32),
        };
        let is_anchored = !self.has_callouts;
        let mut search = Search { text, offset, is_anchored, match_limit, max_heap_bytes: INITIAL_HEAP_BYTES };
        // Few steps scan the whole text, but if all do, a report is still due within a millisecond.
        let callout_ns = step_ns + (scan_ns / 32).min(crate::environment::WORK_REPORT_INTERVAL_NS);
        let mut meter_result = Ok(());
        let is_match = loop {
            let memoized_length = memoizable_length.filter(|_| search.match_limit == u32::MAX);
            let visited_states = memoized_length.map(|length| VisitedStates::new(length, text.len(), environment));
            let mut visited_states = visited_states.transpose()?;
            // The frames are copied to a block of twice the size when they grow. The cache owns the initial block.
            environment.check_memory((search.max_heap_bytes - INITIAL_HEAP_BYTES) / 2 * 3)?;
            let mut callout = |pattern_offset, text_offset| {
                if let Err(error) = environment.charge_work(callout_ns) {
                    meter_result = Err(error);
                    return CalloutDecision::Stop;
                }
                let is_inside_line = || text_offset > offset && text.as_bytes()[text_offset - 1] != b'\n';
                if self.matches_at_line_start && pattern_offset == 0 && is_inside_line() {
                    return CalloutDecision::Backtrack;
                }
                let is_new = visited_states.as_mut().is_none_or(|states| states.insert(pattern_offset, text_offset));
                if is_new { CalloutDecision::Continue } else { CalloutDecision::Backtrack }
            };
            match matcher.run_search(&self.code, search, &mut callout) {
                Ok(false) if is_anchored && search.offset < text.len() => {
                    environment.charge_work(crate::environment::WORK_REPORT_INTERVAL_NS)?;
                    search.offset = text.ceil_char_boundary(search.offset + 1);
                }
                Ok(is_match) => break is_match,
                Err(PcreError(PCRE2_ERROR_HEAPLIMIT)) => search.max_heap_bytes *= HEAP_GROWTH_FACTOR,
                Err(PcreError(PCRE2_ERROR_MATCHLIMIT))
                    if memoizable_length.is_some() && search.match_limit != u32::MAX =>
                {
                    search.match_limit = u32::MAX;
                }
                Err(error) => return meter_result.and(Err(convert_match_error(error))),
            }
        };
        let groups = is_match.then(|| if needs_groups { matcher.get_groups(&self.code) } else { Vec::new() });
        if search.max_heap_bytes == INITIAL_HEAP_BYTES {
            environment.regex_cache.borrow_mut().matcher = Some(matcher);
        }
        Ok(groups)
    }
}

/// MongoDB's filters treat these errors as no match, which is an incorrect result.
fn convert_match_error(error: PcreError) -> CommandError {
    build_error!(51156, "the regular expression is not supported on this text: {error}")
}
