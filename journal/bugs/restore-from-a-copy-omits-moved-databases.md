# A restore from an earlier copy of the archives omitted the databases that had moved since

- **Found by** a model-run test that copied the archives under a load of moves, and restored every region from each copy.
- **Symptom.** Five to seven of eight databases were missing from each of 14 copies, without an error. With the original deleted, none was.
- **Cause.** The restore read the other regions at the URLs that the archive lists. Their later streams showed that a database had left, so it was left to the
  restore of a region whose copy lacks it.
- **Fix.** An archive that does not list its own location prefers `--other-archive`, and then the other regions' archives at its own URL, to the listed ones.
- **Test.** `test_copy_keeps_a_database_that_has_moved_since`.
- **Cost.** None known. Copies at different URLs need `--other-archive`; without it the originals still decide.
