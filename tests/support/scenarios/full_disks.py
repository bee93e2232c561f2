"""The settings of clusters whose disks fill."""

DISK_MIB = 400
ARGUMENTS = (
    *("--set", "storage.memory_budget_bytes=134217728"),
    *("--set", "storage.min_free_disk_bytes=67108864"),
)
