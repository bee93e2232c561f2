# A region restore returned a database whose name had passed to another region

- **Found by** a model-run test of the operator's tools.
- **Symptom.** A region was lost and its databases were restored into another, or a name was dropped during an outage of its archive and created in another region.
  A later restore of the first region into a new cluster exited with 0 and the stale databases, also one that had been dropped since. If the other region was restored
  first, the message advised dropping the newer database. A moved database whose later key was damaged also returned in its earlier state, with exit code 0.
- **Cause.** The reader searched the other regions' archives only for later epochs of the same id, and treated an unreadable name as absent.
- **Fix.** Without `--at`, it omits a database if the same cluster has written a later one of the name in another region. It reports one whose name has an unreadable
  stream of a higher epoch there, which the listing shows.
- **Rejected.** Omitting it in the cluster that has written the archive too: there the operator drops a new database of the name in order to restore the lost one.
  Failing whenever another region's archive is unreachable: a region must be restorable from its own archive.
- **Test.** `tests/archive/test_region_restore_stale_copies.py`.
- **Cost.** One read per log of the other regions, for its owner. A log that only 0.4.0 has written has none, so its databases return as before.
- **Open.** A database that is dropped after the loss of its shard, and whose name gets no other, returns in a later region restore. The drop is also the first step of the
  procedure that restores it, so the archive cannot tell whether it is final. `eraseDatabase` removes it. The same file has an expected failure.
- **Also open.** A database that has left after its shard's last upload returns in its earlier state, with exit code 0, if the other region's archive is unreachable.
  Its own archive then has the same objects as without the move, so the only alternative is the rejected failure of every such restore.
  `test_omit_a_moved_database_while_its_archive_is_unreachable` is an expected failure.
- **Review by a second model.** Neither open case has to be silent. Left to try: archive the catalog's record of a drop on a lost shard, so that a restore into another cluster
  reports that database, and report a listed archive that `RegionReader::open` cannot read, while still restoring every database.
- **Second fix: an unreadable archive.** Without `--at`, the reader compares the archives that it could not open, list or reach with the newest listing of the cluster
  that has written each database. The command restores everything, users included, then reports those databases and exits with 1, unless it has `--accept-stale`. So a region
  is still restorable from its own archive. Refusing the databases was rejected for that reason, and reusing `--omit-departed` because that option never returns a stale copy.
  The test above now passes. **Cost:** a sound restore also exits with 1 while a listed archive is unreadable. **Still open:** an archive of 0.4.0, or a region without an archive, is in no listing.
  A repetition that skips them all prints the report and exits with 0: failing it too broke `test_restore_two_regions_with_a_moved_database`.
  A damaged key of a new database of the name counts only if its epoch is higher.
- **Third fix: a drop after the loss of a shard.** Archiving the catalog's record of the drop needs a new object, and was not tried. The existing objects show the loss: the cluster has a later log
  for each of its shards, and has started a log or uploaded its number of shards since. A restore into another cluster reports the databases of such a log like those above.
  `test_omit_a_database_that_was_dropped_after_the_loss_of_its_shard` now passes. **Cost:** it also reports those that were never dropped.
  **Still open:** a restore into the cluster that has lost the shard, where a final drop and the first step of the procedure are the same command; a log of 0.4.0; and a
  drop before every current shard has uploaded, which is like any drop after the last upload.
