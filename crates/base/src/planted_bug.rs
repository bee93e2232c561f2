//! Deliberate bugs that show that the simulator and the promise check detect what they claim to.
//!
//! Without the `planted-bugs` feature, `is_planted` is the constant `false` and the bugs are not compiled in.

use std::cell::Cell;

macro_rules! define_planted_bugs {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum PlantedBug {
            $($(#[$documentation])* $name,)*
        }

        impl PlantedBug {
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

define_planted_bugs! {
    /// The log acknowledges entries without syncing them.
    NoFsync,
    /// A front accepts a leader's response without a quorum's confirmation of its term.
    NoTermProbe,
    /// A change stream reads the commits that are still being replicated.
    StreamOfPendingCommits,
    /// A scan records the keys that it read instead of its range.
    NoRangeCheck,
    /// The source of a move accepts writes after it has sent the last changes.
    NoMoveFence,
    /// A follower acknowledges the entry that names a move's segment although it lacks that file.
    AppendWithoutSegment,
    /// A replica reports a move's segment as stored without syncing its contents.
    NoSegmentSync,
    /// A commit stores no outcome record.
    NoOutcomeRecord,
    /// A restarted replica votes before it has caught up.
    RecoveringReplicaVotes,
    /// A leader suspends and resumes a voter in one membership change each, without excluding it in between.
    SingleStepSuspension,
    /// A catalog that has lost commits allocates their database and user ids again.
    ReusedCatalogIds,
    /// The consumers of the catalog's feeds do not compare its history id with their own.
    NoHistoryCheck,
    /// Votes, appends and probes are accepted from any incarnation of a node.
    NoIncarnationCheck,
    /// A shard serves after a quorum override without querying the catalog where its databases are homed.
    NoCatalogCheckAfterOverride,
    /// Each statement decides by its own clock which documents have expired, outside the serial order.
    ExpiryOutsideSerialOrder,
    /// A leader expires documents by its own wall clock, whatever those of the other voters read.
    ExpiryByLeaderClock,
    /// A request whose outcome record has expired is treated as new.
    OutcomeExpiryWithoutTrace,
    /// The session registry grants the claim of a transaction to every front.
    NoClaimConflict,
    /// A front reports the abort of a transaction while another front's lease still lets that commit it.
    NoLeaseWait,
    /// The end of a transaction's or a commit's priority wakes no task.
    NoWakeUp,
}

impl std::str::FromStr for PlantedBug {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let bug = Self::ALL.iter().find(|bug| format!("{bug:?}") == name);
        bug.copied().ok_or_else(|| format!("unknown planted bug {name:?}, expected one of {:?}", Self::ALL))
    }
}

thread_local! {
    static THREAD_BUG: Cell<Option<PlantedBug>> =
        Cell::new(std::env::var("HEARTHDB_PLANTED_BUG").ok().map(|name| name.parse().unwrap()));
}

/// Selects the bug of the current thread. The default is the one that `HEARTHDB_PLANTED_BUG` names.
pub fn set_planted_bug(bug: Option<PlantedBug>) {
    assert!(cfg!(feature = "planted-bugs") || bug.is_none(), "{bug:?} needs the planted-bugs feature");
    THREAD_BUG.set(bug);
}

#[inline]
pub fn is_planted(bug: PlantedBug) -> bool {
    cfg!(feature = "planted-bugs") && THREAD_BUG.get() == Some(bug)
}
