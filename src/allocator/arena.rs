//! Configures jemalloc, and wraps the controls of its arenas. Arenas have separate locks and separate free pages.

#![allow(unsafe_code)]

use super::buffers::BUFFER_ARENA;
use super::pages::{CHUNK_BYTES, RESERVE_HOOKS};
use std::ffi::{CString, c_char, c_uint};
use tikv_jemalloc_sys::{extent_hooks_t, mallctl};

/// The environment variable `_RJEM_MALLOC_CONF` takes precedence.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &c_char = {
    // The job threads, of which there can be hundreds, share four arenas.
    let options = c"dirty_decay_ms:-1,narenas:4,thp:always,metadata_thp:auto";
    // SAFETY: The pointer refers to the first byte of a static string.
    unsafe { &*options.as_ptr() }
};

/// Returns the result of the control `name` for `input`, or `None` if there is no such control.
///
/// # Safety
/// The control must take an `I` and return an `O`, which is `()` if it returns nothing.
pub(super) unsafe fn exchange_control<I, O: Default>(name: &str, mut input: Option<I>) -> Option<O> {
    let (name, mut output, mut size) = (CString::new(name).ok()?, O::default(), size_of::<O>());
    let (input_pointer, input_size) =
        input.as_mut().map_or_else(Default::default, |input| (&raw mut *input, size_of::<I>()));
    let (output_pointer, output_size) = if size > 0 { (&raw mut output, &raw mut size) } else { Default::default() };
    // SAFETY: Each pointer is null, or valid for the size that accompanies it.
    let code = unsafe { mallctl(name.as_ptr(), output_pointer.cast(), output_size, input_pointer.cast(), input_size) };
    (code == 0).then_some(output)
}

/// # Safety
/// The control must return an `O`.
pub(super) unsafe fn read_control<O: Default>(name: &str) -> Option<O> {
    // SAFETY: The caller guarantees the type.
    unsafe { exchange_control(name, None::<()>) }
}

/// Gives the calling thread its own arena, so that it does not wait for a lock that a preempted job thread holds.
pub fn assign_private_arena() {
    let arena = Arena::create(&RESERVE_HOOKS);
    arena.connect_to_reserve();
    // SAFETY: The control has the type `unsigned`.
    unsafe { exchange_control::<_, c_uint>("thread.arena", Some(arena.0)) }.expect("cannot assign an arena");
}

/// For a process whose latency depends on threads without a private arena.
pub fn connect_shared_arenas_to_reserve() {
    // SAFETY: The control has the type `unsigned`.
    let shared_count = unsafe { read_control::<c_uint>("opt.narenas") }.expect("cannot count the arenas");
    (0..shared_count).for_each(|index| Arena(index).connect_to_reserve());
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct Arena(pub(super) c_uint);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ArenaKind {
    Shared,
    /// From `assign_private_arena`.
    Private,
    /// `BUFFER_ARENA`, and jemalloc's own arena for the allocations of 8 MiB and more that a shared one would get.
    Buffers,
}

pub struct ArenaUsage {
    pub arena: Arena,
    pub kind: ArenaKind,
    /// Pages that contain an allocation.
    pub used_bytes: usize,
    /// Free pages that are still resident.
    pub free_bytes: usize,
}

impl Arena {
    /// Returns the bytes that the process has allocated, and the usage of each arena that exists.
    pub fn read_usages() -> (usize, Vec<ArenaUsage>) {
        // SAFETY: `epoch`, whose update refreshes the statistics, has the type `uint64_t`.
        unsafe { exchange_control::<_, u64>("epoch", Some(1_u64)) }.expect("cannot refresh the allocator's statistics");
        // SAFETY: It is called only with controls of the type `size_t`.
        let read_size = |name: &str| unsafe { read_control::<usize>(name) };
        // SAFETY: It is called only with controls of the type `unsigned`.
        let read_count = |name| unsafe { read_control::<c_uint>(name) }.expect("cannot count the arenas");
        let page_bytes = read_size("arenas.page").expect("cannot read the page size");
        // The arena for oversized allocations follows the shared ones.
        let shared_count = read_count("opt.narenas");
        let usages = (0..read_count("arenas.narenas")).filter_map(|index| {
            Some(ArenaUsage {
                arena: Self(index),
                kind: match index {
                    _ if index == shared_count || Self(index) == *BUFFER_ARENA => ArenaKind::Buffers,
                    _ if index < shared_count => ArenaKind::Shared,
                    _ => ArenaKind::Private,
                },
                used_bytes: read_size(&format!("stats.arenas.{index}.pactive"))? * page_bytes,
                free_bytes: read_size(&format!("stats.arenas.{index}.pdirty"))? * page_bytes,
            })
        });
        (read_size("stats.allocated").expect("jemalloc was built without statistics"), usages.collect())
    }

    pub fn purge_free_pages(self) {
        // SAFETY: The control has no value.
        unsafe { read_control::<()>(&format!("arena.{}.purge", self.0)) }.expect("cannot purge an arena");
    }

    pub fn create(hooks: &'static extent_hooks_t) -> Self {
        // SAFETY: The control takes a pointer to hooks that outlive the arena, and returns an `unsigned`.
        Self(unsafe { exchange_control("arenas.create", Some(&raw const *hooks)) }.expect("cannot create an arena"))
    }

    /// Makes the arena grow in steps that the reserve can supply. This creates a shared arena that does not exist yet.
    fn connect_to_reserve(self) {
        // SAFETY: The first control is a pointer to hooks that outlive the arena, and the second a `size_t`.
        let result: Option<usize> = unsafe {
            let hooks = &raw const *RESERVE_HOOKS;
            exchange_control::<_, *const extent_hooks_t>(&format!("arena.{}.extent_hooks", self.0), Some(hooks))
                .and_then(|_| exchange_control(&format!("arena.{}.retain_grow_limit", self.0), Some(CHUNK_BYTES)))
        };
        result.expect("cannot configure an arena");
    }
}
