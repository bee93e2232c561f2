//! A safe interface to PCRE2's compiler and interpreter.
//!
//! The `pcre2` crate exposes neither the match limits nor callouts, so this module uses `pcre2-sys` directly. The JIT
//! is not used: it would turn tenants' input into machine code, and compiling with it costs more than most matches.

#![expect(unsafe_code, reason = "it calls a C library")]

use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::ptr::{NonNull, null_mut};

use pcre2_sys::*;

/// PCRE2's default, which MongoDB keeps. It limits both the steps and their depth at each start position.
pub(super) const MATCH_LIMIT: u32 = 10_000_000;

/// The start of `pcre2_callout_block`, which `pcre2-sys` does not declare either.
#[repr(C)]
struct CalloutBlock {
    _numbers: [u32; 4],
    _pointers: [*const c_void; 3],
    _subject_length: usize,
    _start_match: usize,
    current_position: usize,
    pattern_position: usize,
}

/// How a match proceeds after a callout.
#[repr(i32)]
pub(super) enum CalloutDecision {
    Continue = 0,
    Backtrack = 1,
    /// The match fails with `PCRE2_ERROR_CALLOUT`.
    Stop = PCRE2_ERROR_CALLOUT,
}

type CalloutFunction = unsafe extern "C" fn(block: *const CalloutBlock, data: *mut c_void) -> c_int;

// `pcre2-sys` links this function, but does not declare it.
unsafe extern "C" {
    fn pcre2_set_callout_8(
        context: *mut pcre2_match_context_8,
        callout: Option<CalloutFunction>,
        data: *mut c_void,
    ) -> c_int;
}

/// An error code of the compiler (positive) or of the interpreter (negative).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PcreError(pub i32);

impl std::fmt::Display for PcreError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let mut buffer = [0; 256];
        // SAFETY: the function writes at most `buffer.len()` bytes.
        let length = unsafe { pcre2_get_error_message_8(self.0, buffer.as_mut_ptr(), buffer.len()) };
        formatter.write_str(&String::from_utf8_lossy(&buffer[..length.max(0) as usize]))
    }
}

pub(super) struct Code {
    pointer: NonNull<pcre2_code_8>,
    /// The number of groups, including the whole match.
    pub group_count: u32,
    pub size_bytes: usize,
    /// The memory for each backtracking point.
    pub frame_bytes: usize,
    /// The first and the last literal byte of every match, if there is one. Either may match without regard to case.
    pub required_bytes: [Option<u8>; 2],
}

// SAFETY: PCRE2 never changes compiled code after `pcre2_compile`, unless the JIT is used.
unsafe impl Send for Code {}
// SAFETY: as above.
unsafe impl Sync for Code {}

impl Code {
    /// Compiles in UTF mode. Fails with the error and its offset in `pattern`.
    pub fn compile(pattern: &str, options: u32, max_code_bytes: usize) -> Result<Self, (PcreError, usize)> {
        // `\C` could leave a match inside a character, where the interpreter reads out of bounds.
        let options = options | PCRE2_UTF | PCRE2_NEVER_BACKSLASH_C;
        let (mut error_code, mut error_offset) = (0, 0);
        // SAFETY: the context is valid until it is freed, and the pattern is passed with its length.
        let pointer = unsafe {
            let context = NonNull::new(pcre2_compile_context_create_8(null_mut())).expect("out of memory").as_ptr();
            pcre2_set_max_pattern_compiled_length_8(context, max_code_bytes);
            let pointer = pcre2_compile_8(
                get_pointer(pattern),
                pattern.len(),
                options,
                &mut error_code,
                &mut error_offset,
                context,
            );
            pcre2_compile_context_free_8(context);
            pointer
        };
        let pointer = NonNull::new(pointer).ok_or((PcreError(error_code), error_offset))?;
        let (mut capture_count, mut size_bytes, mut frame_bytes) = (0u32, 0usize, 0usize);
        // SAFETY: each destination has the type that pcre2api documents for its item.
        unsafe {
            pcre2_pattern_info_8(pointer.as_ptr(), PCRE2_INFO_CAPTURECOUNT, (&raw mut capture_count).cast());
            pcre2_pattern_info_8(pointer.as_ptr(), PCRE2_INFO_SIZE, (&raw mut size_bytes).cast());
            pcre2_pattern_info_8(pointer.as_ptr(), PCRE2_INFO_FRAMESIZE, (&raw mut frame_bytes).cast());
        }
        let items =
            [(PCRE2_INFO_FIRSTCODETYPE, PCRE2_INFO_FIRSTCODEUNIT), (PCRE2_INFO_LASTCODETYPE, PCRE2_INFO_LASTCODEUNIT)];
        let required_bytes = items.map(|(type_item, unit_item)| {
            let (mut code_type, mut unit) = (0u32, 0u32);
            // SAFETY: pcre2api documents `uint32_t` for all four items.
            unsafe {
                pcre2_pattern_info_8(pointer.as_ptr(), type_item, (&raw mut code_type).cast());
                pcre2_pattern_info_8(pointer.as_ptr(), unit_item, (&raw mut unit).cast());
            }
            (code_type == 1).then_some(unit as u8)
        });
        Ok(Self { pointer, group_count: capture_count + 1, size_bytes, frame_bytes, required_bytes })
    }
}

impl Drop for Code {
    fn drop(&mut self) {
        // SAFETY: `self` owns the code.
        unsafe { pcre2_code_free_8(self.pointer.as_ptr()) }
    }
}

/// The pointer of an empty string may dangle, and PCRE2 compares pointers just before and after the text.
fn get_pointer(text: &str) -> *const u8 {
    if text.is_empty() { c"".as_ptr().cast() } else { text.as_ptr() }
}

#[derive(Clone, Copy)]
pub(super) struct Search<'a> {
    pub text: &'a str,
    pub offset: usize,
    /// Tries only the start position `offset`.
    pub is_anchored: bool,
    pub match_limit: u32,
    pub max_heap_bytes: usize,
}

/// The interpreter's memory, which is reused between matches.
pub(super) struct Matcher {
    data: NonNull<pcre2_match_data_8>,
    context: NonNull<pcre2_match_context_8>,
    pub group_capacity: u32,
}

// SAFETY: both blocks are plain heap memory that only `self` refers to.
unsafe impl Send for Matcher {}

impl Matcher {
    pub fn new(group_capacity: u32) -> Self {
        // SAFETY: a null context selects the default allocator.
        let (data, context) = unsafe {
            (pcre2_match_data_create_8(group_capacity, null_mut()), pcre2_match_context_create_8(null_mut()))
        };
        let (data, context) = NonNull::new(data).zip(NonNull::new(context)).expect("out of memory");
        Self { data, context, group_capacity }
    }

    /// Returns whether `code` matches. `callout` receives the offsets of the next item and of the next character.
    pub fn run_search<F: FnMut(usize, usize) -> CalloutDecision>(
        &mut self,
        code: &Code,
        search: Search<'_>,
        callout: &mut F,
    ) -> Result<bool, PcreError> {
        unsafe extern "C" fn run_callout<F: FnMut(usize, usize) -> CalloutDecision>(
            block: *const CalloutBlock,
            data: *mut c_void,
        ) -> c_int {
            // SAFETY: PCRE2 passes a valid block, and `data` is `callout`, which is borrowed for the whole match.
            unsafe { (*data.cast::<F>())((*block).pattern_position, (*block).current_position) as c_int }
        }
        let Search { text, offset, is_anchored, match_limit, max_heap_bytes } = search;
        assert!(text.is_char_boundary(offset) && code.group_count <= self.group_capacity);
        let options = PCRE2_NO_UTF_CHECK | if is_anchored { PCRE2_ANCHORED } else { 0 };
        let (data, context) = (self.data.as_ptr(), self.context.as_ptr());
        // SAFETY: `text` is valid UTF-8 and `offset` starts a character, as `PCRE2_NO_UTF_CHECK` requires. Every
        // match sets the callout first, so the pointer to `callout` is never used after this call.
        let status = unsafe {
            pcre2_set_match_limit_8(context, match_limit);
            pcre2_set_depth_limit_8(context, match_limit);
            pcre2_set_heap_limit_8(context, u32::try_from(max_heap_bytes >> 10).unwrap_or(u32::MAX));
            pcre2_set_callout_8(context, Some(run_callout::<F>), std::ptr::from_mut(callout).cast());
            pcre2_match_8(code.pointer.as_ptr(), get_pointer(text), text.len(), offset, options, data, context)
        };
        match status {
            0.. => Ok(true),
            PCRE2_ERROR_NOMATCH => Ok(false),
            _ => Err(PcreError(status)),
        }
    }

    /// Returns the byte range of each group of `code`, which must be the code that has just matched.
    pub fn get_groups(&self, code: &Code) -> Vec<Option<Range<usize>>> {
        assert!(code.group_count <= self.group_capacity);
        // SAFETY: the vector has `group_capacity` pairs, and a successful match has set those of all its groups.
        let offsets = unsafe {
            std::slice::from_raw_parts(pcre2_get_ovector_pointer_8(self.data.as_ptr()), 2 * code.group_count as usize)
        };
        offsets.chunks(2).map(|pair| (pair[0] != PCRE2_UNSET).then(|| pair[0]..pair[1])).collect()
    }
}

impl Drop for Matcher {
    fn drop(&mut self) {
        // SAFETY: `self` owns both blocks.
        unsafe {
            pcre2_match_data_free_8(self.data.as_ptr());
            pcre2_match_context_free_8(self.context.as_ptr());
        }
    }
}
