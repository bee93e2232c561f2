# A sole voter started without its later commits
A model-run test of durability found it. After `--lost-nodes` and one flipped bit in the first frame of the log, the store started
and served 846 of 990 acknowledged documents.

**Cause.** The start looked for sole voters only in the frames before the corruption.

**Fix.** It also reads the memberships of the checkpoints and of the intact frames after the corruption. A jump of the term there
shows an override whose membership is unreadable. A sole voter also refuses a log whose oldest needed segments are missing.
Damage in the last frame remains indistinguishable from a torn write.

**Cost.** A replica that has gained peers since its last checkpoint refuses a corrupt log too.

**Tests.** The three `refuse_` tests in `lost_frame_tests.rs`.
