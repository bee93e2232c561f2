# Two restores succeeded without their data

**Found by.** A model-run test of suspected bugs; the manual had noted both.

**Symptom.** (a) Without the newest base image, and after the earlier segments had expired, the copy had 0 of 100 documents. (b) A region
restore omitted a database that `restore --drop` had replaced just before the loss. (c) A database without its end object counted as live.

**Cause.** (a) Nothing distinguished an idle stream from one that had lost an image. (b) A replacement ended a stream like a drop. (c) One
object held the end.

**Fix.** (a) A later base image is followed by an empty receipt. It is written afterwards, or a failed upload would look like a loss. (b)
The end names the successor, and the restore reports a missing one. (c) The end has a second copy.

**Test.** `tests/archive/test_missing_objects.py`, `test_dropped_database_stays_dropped_without_its_end_object`.

**Cost.** One more object per later base image and per end. What 0.4.0 has uploaded lacks both, and nothing in it shows such a loss.
