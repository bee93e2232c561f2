# A sole voter started without its later commits
A model-run test of durability found it. After `--lost-nodes` and one flipped bit in the first frame of the log, the store started
and served 846 of 990 acknowledged documents.

**Cause.** The start looked for sole voters only in the frames before the corruption.

**Fix.** It also reads the memberships of the checkpoints and of the intact frames after the corruption. A jump of the term there
shows an override whose membership is unreadable. A sole voter also refuses a log whose oldest needed segments are missing.
Damage in the last frame remains indistinguishable from a torn write.

The first version also refused a replica that had gained peers since its checkpoint, as a model-run test of the fix showed. Such a replica
now starts. If its surviving state names only itself, it becomes a tombstone that its peers refill.

**Open: an interrupted repair.** A second model-run test made that start fail on a log write, and the next start refused with "its
oldest segments are missing". An empty data directory repairs it from the peers. The error now gives that advice first, because removing
only the log would let the old checkpoint elect itself. The case is `interrupted_repair_of_former_sole_voter`. No fix has been tried.

**Open: a missing newest segment.** A sole voter starts without it, and lacks the acknowledged commits in it. The remaining log is
well-formed, and nothing else records where it ends. A fix needs a synced record of each new segment outside that segment, which
changes the stored format, and has not been tried. `tests/test_sole_voter_disks.py` shows it as an expected failure.

**Cost.** After corruption, the start reads the rest of the log.

**Tests.** The tests of corrupt frames in `lost_frame_tests.rs`.
