//! The one version that gates the messages between nodes and the stored formats.
//!
//! A binary supports `SUPPORTED_VERSIONS`. It sends and stores only what the *active* version defines, so the previous
//! binary can return until `hearthdb upgrade finalize` raises that version. Code that writes a new message variant or format
//! checks `get_active_version`. Code that reads one, and above all code that applies a log entry, never does.
//!
//! # Invariants
//! - The active version of a process never falls, and is durable in its data directory before this module returns it.
//! - A node receives nothing of a version before that version is active on it: the sender's runtime announces it first.

use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::fmt;
use std::sync::atomic::{AtomicU16, Ordering};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterVersion(pub u16);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: ClusterVersion,
    pub max: ClusterVersion,
}

/// A release that changes a message or a stored format raises `max` by one, and sets `min` to the previous release's `max`.
pub const SUPPORTED_VERSIONS: VersionRange = VersionRange { min: ClusterVersion(4), max: ClusterVersion(5) };

static ACTIVE_VERSION: AtomicU16 = AtomicU16::new(SUPPORTED_VERSIONS.min.0);

thread_local! {
    static THREAD_VERSION: Cell<Option<ClusterVersion>> = const { Cell::new(None) };
}

pub fn get_active_version() -> ClusterVersion {
    THREAD_VERSION.get().unwrap_or_else(|| ClusterVersion(ACTIVE_VERSION.load(Ordering::Acquire)))
}

/// Returns whether this node may send and store what release 0.4.0 cannot read.
pub fn is_version_5_active() -> bool {
    get_active_version() >= ClusterVersion(5)
}

/// Overrides the active version on the current thread. For tests and the simulator, which run many clusters in one process.
pub fn set_thread_version(version: ClusterVersion) {
    THREAD_VERSION.set(Some(version));
}

/// Only the runtime calls this.
pub fn activate_version(version: ClusterVersion) {
    assert!(version <= SUPPORTED_VERSIONS.max, "cluster version {version} is not among {SUPPORTED_VERSIONS}");
    ACTIVE_VERSION.fetch_max(version.0, Ordering::AcqRel);
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.min == self.max { self.min.fmt(formatter) } else { write!(formatter, "{} to {}", self.min, self.max) }
    }
}
