# A lack of descriptors read as a full disk or as damage
A model-run test of durability found it. With a limit of 1,024, writes failed with "disk is full". With `EMFILE` injected, replicas
were marked as damaged.

**Cause.** The cache of open segments ignored the limit, every failed checkpoint counted as a full disk, and a failure to open the
directory after the manifest's rename counted as a failed sync.

**Fix.** The cache takes at most half of the limit, and a failed checkpoint empties it. Only a lack of space counts as a full disk.
The directory is opened before the rename.

**Cost.** None with the packaged limit.

**Test.** `checkpoint_without_descriptors_is_no_full_disk`.
