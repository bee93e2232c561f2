# An erased database stayed decryptable in a directory archive

**Found by.** A model-run test of the backup tools.

**Symptom.** After a store was killed during an upload, files `STREAM.key#1` outlasted `eraseDatabase` and the retention.

**Cause.** `LocalFileSystem` writes `NAME#N` first, and neither lists nor deletes such files.

**Fix.** `ObjectStore::delete_partial_uploads` walks the directory. An erasure deletes those of its name, except those of an open stream and
those no larger than a tombstone, which a concurrent erasure may be writing. Expiry deletes those without a write for an hour, or for the
retention if that is shorter, which also covers the files that 0.4.0 has left. Rejected: deleting regardless of age, after which a second
writer can take the name, and the first publishes the second's incomplete file.

**Test.** `tests/archive/test_leftover_objects.py`.

**Cost.** One more directory walk per partition and pass, and one of `logs` per pass. Nothing for S3.
