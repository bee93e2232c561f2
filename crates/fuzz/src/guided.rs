//! Mutations that libFuzzer chooses by coverage. `FUZZ_ARGUMENTS` has its options, and the corpus directory last.

#![allow(unsafe_code)]

use libfuzzer_sys as _;
use std::cell::Cell;
use std::ffi::{CString, c_char, c_int};

type Target<'a> = &'a mut dyn FnMut(&[u8]) -> bool;

thread_local!(static TARGET: Cell<*mut ()> = Cell::default());

unsafe extern "C" {
    fn LLVMFuzzerRunDriver(
        argument_count: &mut c_int,
        arguments: &mut *mut *mut c_char,
        callback: extern "C" fn(*const u8, usize) -> c_int,
    ) -> c_int;
}

/// A panic aborts the process here, and libFuzzer then saves the input.
extern "C" fn run_input(data: *const u8, length: usize) -> c_int {
    // SAFETY: libFuzzer passes a valid buffer, on the thread of `run_mutations`, whose `decode` is alive.
    unsafe { (*TARGET.get().cast::<Target<'_>>())(std::slice::from_raw_parts(data, length)) };
    0
}

/// Ends the process.
pub fn run_mutations(seeds: &[Vec<u8>], mut decode: Target<'_>) {
    let command = format!("fuzz {}", std::env::var("FUZZ_ARGUMENTS").expect("scripts/fuzz sets FUZZ_ARGUMENTS"));
    let corpus_directory = command.split_whitespace().last().unwrap();
    for (index, seed) in seeds.iter().enumerate() {
        std::fs::write(format!("{corpus_directory}/seed-{index}"), seed).unwrap();
    }
    let mut arguments: Vec<_> = command.split_whitespace().map(|text| CString::new(text).unwrap().into_raw()).collect();
    TARGET.set((&raw mut decode).cast());
    // SAFETY: `arguments` holds that many C strings, and outlives the call.
    unsafe { LLVMFuzzerRunDriver(&mut (arguments.len() as c_int), &mut arguments.as_mut_ptr(), run_input) };
}
