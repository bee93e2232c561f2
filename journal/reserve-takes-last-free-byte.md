# The disk reserve took the last free byte

- **Found by** a model-run test of the reserve (`returned_directory.start_on_shared_disk`). No release has the bug.
- **Symptom.** A local cluster started on a disk with 100 MiB free, left nothing, and exited because it could not write `cluster.json`.
- **Cause.** The reserve grew into all free space.
- **Fix.** It grows in steps, and only while three quarters of `min_free_disk_bytes` stay free. Below that it only takes back
  what it has released.
- **Cost.** A node that starts with less free space has no reserve until space returns.
- **Test.** `reserve_grows_only_while_the_disk_has_ample_free_space`.
