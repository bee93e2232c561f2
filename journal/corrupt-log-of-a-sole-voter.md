# A sole voter started without its later commits
A model-run test of durability found it. After `--lost-nodes` and one flipped bit in the first frame of the log, the store started
and served 846 of 990 acknowledged documents.

**Cause.** The start looked for sole voters only in the frames before the corruption.

**Fix.** It also reads the memberships of the checkpoints and of the intact frames after the corruption. A jump of the term there
shows an override whose membership is unreadable. A sole voter also refuses a log whose oldest needed segments are missing.
Damage in the last frame remains indistinguishable from a torn write.

The first version also refused a replica that had gained peers since its checkpoint, as a model-run test of the fix showed. Such a replica
now starts. If its surviving state names only itself, it becomes a tombstone that its peers refill.

**Cost.** After corruption, the start reads the rest of the log.

**Tests.** The tests of corrupt frames in `lost_frame_tests.rs`.
