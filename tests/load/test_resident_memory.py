"""A store returns the memory of a finished statement to the kernel."""

import re
from pathlib import Path

from harness import Cluster, wait_until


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
