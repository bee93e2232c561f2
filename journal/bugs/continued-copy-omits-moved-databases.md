# A restore from a copy omitted moved databases once a successor archived there

- **Found by** a model-run test of the fixes of the archive.
- **Symptom.** A new cluster took over an earlier copy of the archives, and then restored every region from it. Each restore exited with 0, and a database
  that had moved after the copy was missing.
- **Cause.** A copy is recognized by not listing its own location. The listings of all clusters were joined, and the successor's had it.
- **Fix.** Each listing is judged alone. A region's copy that was only unavailable was also replaced by its original, and now counts as present.
- **Test.** `test_copy_keeps_a_database_that_has_moved_since`, cases `continued` and `unavailable`.
- **Cost.** None known.
