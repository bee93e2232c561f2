//! Deliberate bugs that show that the simulator and the promise check detect what they claim to.
//!
//! Without the `planted-bugs` feature, `is_planted` is the constant `false` and the bugs are not compiled in.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PlantedBug {
    NoFsync,
    NoTermProbe,
    NoRangeCheck,
    NoMoveFence,
    NoOutcomeRecord,
    RecoveringReplicaVotes,
}

/// Returns whether the environment variable `HEARTHDB_PLANTED_BUG` names `bug`, for example `NoFsync`.
#[inline]
pub fn is_planted(bug: PlantedBug) -> bool {
    static SELECTED_NAME: std::sync::LazyLock<Option<String>> =
        std::sync::LazyLock::new(|| std::env::var("HEARTHDB_PLANTED_BUG").ok());
    cfg!(feature = "planted-bugs") && SELECTED_NAME.as_ref().is_some_and(|name| *name == format!("{bug:?}"))
}
