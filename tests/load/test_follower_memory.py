"""The memory of a follower whose checkpoints are slower than its log. Needs `cc` and 4 GB in TMPDIR."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.disk_faults import list_stores, wait_until_ready
from harness import Cluster, require_condition
from markers import with_trigger

BUDGET_MIB = 256
DATABASE_COUNT, WRITES_PER_DATABASE, DOCUMENT_BYTES = 96, 100, 100_000
CLUSTER_ARGUMENTS = (
    *("--set", f"storage.memory_budget_bytes={BUDGET_MIB << 20}"),
    *("--set", "placement.min_shard_count=16"),
)


def read_peak_rss_mib(process_id: int) -> int:
    with open(f"/proc/{process_id}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM:")) // 1024


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=CLUSTER_ARGUMENTS)
@with_trigger
def test_unapplied_entries_need_bounded_memory(small_cluster: Cluster, is_triggered: bool) -> None:
    """A store whose checkpoints stall stays below twice its budget while 960 MB are written, and then catches up.

    Control: the same without the stall.
    """
    store = list_stores(small_cluster, has_fault_shim=True)[2]
    store.kill()
    store.start()
    require_condition(wait_until_ready([store]) and store.process, "the store is ready")
    names = [f"user_{index}" for index in range(DATABASE_COUNT)]
    small_cluster.client.admin.command("createDatabases", names, region="us-east")
    if is_triggered:
        store.set_fault("sync", 0, ".segment")

    def write_document(index: int) -> None:
        entries = small_cluster.client[names[index % DATABASE_COUNT]].entries
        entries.replace_one({"_id": 0}, {"body": os.urandom(DOCUMENT_BYTES)}, upsert=True)

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(write_document, range(DATABASE_COUNT * WRITES_PER_DATABASE)))
    assert store.process
    peak_mib = read_peak_rss_mib(store.process.pid)
    store.clear_fault()
    small_cluster.wait_for_replicas("us-east")
    print(f"{peak_mib=}, and {read_peak_rss_mib(store.process.pid)} after the catch-up")
    assert peak_mib < 2 * BUDGET_MIB, f"{peak_mib=} with {BUDGET_MIB=}"
