"""A store returns free memory to the kernel, and keeps it returned."""

import ctypes
import os
import re
import time
from pathlib import Path

import pytest

from harness import Cluster, wait_until

BUDGET_MIB = 512
HUGE_PAGE_BYTES = 2 << 20
PROCESS_MADVISE = 440
MADV_COLLAPSE = 25


def read_memory_mib(process_id: int, field: str) -> int:
    return int(re.findall(rf"{field}:\s*(\d+) kB", Path(f"/proc/{process_id}/status").read_text())[0]) // 1024


def test_store_releases_memory_below_its_budget(cluster: Cluster) -> None:
    notes = cluster.create_database().notes
    notes.insert_one({"text": "x" * 2_000_000, "days": list(range(40))})
    pipeline: list[dict[str, object]] = [
        {"$unwind": "$days"},
        # Each document gets its own text, which the stage after the sort needs.
        {"$set": {"text": {"$concat": [{"$toString": "$days"}, "$text"]}}},
        {"$sort": {"days": -1}},
        {"$project": {"length": {"$strLenBytes": "$text"}}},
    ]
    assert len(list(notes.aggregate(pipeline))) == 40

    def has_released_memory() -> bool:
        process_ids = [node.pid for node in cluster.list_nodes("store")]
        return any(read_memory_mib(pid, "VmHWM") - read_memory_mib(pid, "VmRSS") > 40 for pid in process_ids)

    wait_until(has_released_memory, "the release of the sort's 80 MB", timeout_s=10)


def collapse_huge_pages(pid: int) -> int:
    """Does one pass of `khugepaged` at 25 times its rate, and returns the number of collapsed ranges.

    It collapses none before Linux 6.1, or without `CAP_SYS_NICE`.
    """
    libc, pidfd, collapsed_count = ctypes.CDLL(None, use_errno=True), os.pidfd_open(pid), 0
    mappings = re.findall(r"^(\w+)-(\w+) .*?^VmFlags:(.*?)$", Path(f"/proc/{pid}/smaps").read_text(), re.M | re.S)
    for start, end in ((int(start, 16), int(end, 16)) for start, end, flags in mappings if " hg" in flags):
        for address in range(start + -start % HUGE_PAGE_BYTES, end - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES):
            vector = (ctypes.c_size_t * 2)(address, HUGE_PAGE_BYTES)
            if libc.syscall(PROCESS_MADVISE, pidfd, vector, ctypes.c_size_t(1), MADV_COLLAPSE, 0) > 0:
                collapsed_count += 1
                time.sleep(0.05)
    os.close(pidfd)
    return collapsed_count


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--stores", 1, "--set", f"storage.memory_budget_bytes={BUDGET_MIB << 20}"))
def test_huge_pages_do_not_refill_returned_memory(small_cluster: Cluster) -> None:
    """An idle store grows by less than a quarter of its budget while the kernel collapses its fragmented heap."""
    small_cluster.run_cli("bench", "load", "--databases", 300)
    small_cluster.run_cli("bench", "run", "--seconds", 30, "--slow-rate", 200, "--family", "append")
    time.sleep(10)
    pid = small_cluster.list_nodes("store")[0].pid
    initial_rss_mib, collapsed_count = read_memory_mib(pid, "VmRSS"), collapse_huge_pages(pid)
    rss_mib = read_memory_mib(pid, "VmRSS")
    print(f"{initial_rss_mib=} {rss_mib=} {collapsed_count=}")
    assert rss_mib - initial_rss_mib < BUDGET_MIB // 4
