# A region with full disks learned no new names

**Found by.** A model-run test of full disks.

**Symptom.** While the catalog or a former home was down, its fronts could not use the databases and users that were created or moved since the disks had filled.

**Cause.** The directory stops the `names` feed on a full disk, and still answered lookups from its own rows.

**Fix.** It then forwards them to the source that is furthest ahead, and answers itself if that fails. Continuing the feed would use up the reserve that drops need.

**Test.** `tests/disks/test_directory_on_full_disks.py`.

**Cost.** In such a region, a front's cache miss takes a round trip to another region, or 1.5 s if that has just failed.
