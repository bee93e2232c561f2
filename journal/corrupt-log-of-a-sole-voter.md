# A sole voter started without its later commits
A model-run test of durability found it. After `--lost-nodes` and one flipped bit in the first frame of the log, the store started
and served 846 of 990 acknowledged documents.

**Cause.** The start looked for sole voters only in the frames before the corruption.

**Fix.** It also reads the memberships of the checkpoints and of the intact frames after the corruption. A jump of the term there
shows an override whose membership is unreadable. A sole voter also refuses a log whose oldest needed segments are missing.
Damage in the last frame remains indistinguishable from a torn write.

The first version also refused a replica that had gained peers since its checkpoint, as a model-run test of the fix showed. Such a replica
now starts. If its surviving state names only itself, it becomes a tombstone that its peers refill.

**An interrupted repair.** A second model-run test made that start fail on a log write. The frames that showed the peers were gone and the
tombstone was not written, so the next start refused. An empty marker file now records the peers before any frame is removed.

**A missing newest segment.** The remaining log was well-formed, and a sole voter served it. Another marker now names the newest segment and
its length, before that segment's first frame is acknowledged. Without free space or descriptors the marker waits for a later frame, so that
a drop still commits. [The catalog nodes' record](old-disk-of-a-former-sole-voter.md) covers a log directory that is missing altogether.

**Cost.** After corruption, the start reads the rest of the log. One directory sync per segment delays a commit.

**Tests.** `lost_frame_tests.rs`, `tests/test_sole_voter_disks.py`, and the case `interrupted_repair_of_former_sole_voter`.
