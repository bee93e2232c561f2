# A restore filled the disks with concurrent copies

**Found.** A model-run test of the operator's procedures. `restore --drop` failed for 22 of 24 databases on disks with room for several.

**Cause.** It staged up to 256 copies at once, and the stores accepted them until they refused every database's writes. A refused
copy was not repeated, although the log and the replaced databases would have freed space.

**Fix.** Stores refuse inserts into a staged copy [where moves wait](moves-that-fill-the-target.md). The restore deletes such a copy,
repeats it alone, and then waits up to 5 minutes for space.

**Test.** `test_restore_replaces_more_databases_than_the_free_space_holds`.

**Cost.** A restore needs at least 256 MiB more on each store. One that cannot fit fails up to 5 minutes later.
