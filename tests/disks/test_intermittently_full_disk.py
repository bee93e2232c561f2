"""One store whose log and unwritten changes reach its disk's reserve between checkpoints. Needs `unshare` on PATH."""

import os
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.disk_faults import list_stores, mount_small_disk, wait_until_ready
from harness import Cluster, assert_promise, poll_until, require_condition
from markers import with_trigger
from outcomes import capture_status

CLUSTER_ARGUMENTS = ("--set", "storage.memory_budget_bytes=268435456", "--set", "placement.min_shard_count=16")
DATABASE_COUNT, WRITER_COUNT, DOCUMENT_BYTES = 96, 4, 200_000
LOAD_DURATION_S, MAX_HANDOVER_S = 45, 10


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=CLUSTER_ARGUMENTS)
@pytest.mark.known_issue("A store near its disk's reserve refuses writes repeatedly", is_deterministic=False)
@with_trigger
def test_one_nearly_full_store_refuses_writes_only_until_its_handover(
    small_cluster: Cluster, is_triggered: bool
) -> None:
    """One store has about 70 MiB above `min_free_disk_bytes` under load. Refusals end with its handover.

    Control: that store stays below `min_free_disk_bytes`.
    """
    store = list_stores(small_cluster)[2]
    store.kill()
    disk = mount_small_disk(small_cluster, store.name, 700)
    store.move_to_disk(disk)
    store.start()
    require_condition(wait_until_ready([store]), "the store restarts")
    names = [f"user_{index}" for index in range(DATABASE_COUNT)]
    small_cluster.client.admin.command("createDatabases", names, region="us-east")
    is_leading = poll_until(lambda: store.read_metric("hearthdb_store_leaders") >= 5, 60)
    require_condition(is_leading, "the store leads its shards again")
    deadline, refusal_times = time.monotonic() + LOAD_DURATION_S, list[float]()

    def write_documents(seed: int) -> None:
        generator = random.Random(seed)
        while time.monotonic() < deadline:
            entries, document = small_cluster.client[generator.choice(names)].entries, {"_id": generator.randrange(5)}
            status = capture_status(entries.replace_one, document, {"body": os.urandom(DOCUMENT_BYTES)}, upsert=True)
            if status != "ok":
                refusal_times.append(time.monotonic())
            time.sleep(0.02)

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        results = executor.map(write_documents, range(WRITER_COUNT))
        time.sleep(4)
        with (disk / "padding").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - ((330 if is_triggered else 150) << 20))
        list(results)
    duration_s = max(refusal_times, default=0) - min(refusal_times, default=0)
    assert_promise(duration_s < MAX_HANDOVER_S, f"{len(refusal_times)} writes were refused over {duration_s=:.0f}")
