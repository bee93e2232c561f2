# mypy: disable-error-code="assignment, attr-defined, no-any-return"
"""Checks that a region recovers after a burst of writes has filled its disks. Needs `unshare` on PATH."""

import os
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest

from harness import REGIONS, Cluster, require_condition
from outcomes import capture_status
from scenarios.administration import create_databases
from scenarios.operations import create_deployment
from scenarios.small_disks import move_to_small_disks

WRITER_COUNT = 16
CONFIGURATION = """
[storage]
min_free_disk_bytes = 30_000_000
erasure_deadline_seconds = 30
[raft_log]
max_segment_bytes = 1_048_576
checkpoint_log_bytes = 33_554_432
max_retained_log_bytes = 33_554_432
"""


@pytest.mark.slow
@pytest.mark.parametrize("write_interval_s", [0, 1], ids=["trigger", "control"])
def test_drops_after_write_burst(small_cluster: Cluster, write_interval_s: float) -> None:
    """After unthrottled inserts have filled all disks, every database can be dropped, and the region recovers.

    Control: the same holds for inserts of 8 MB a second.
    """
    deployment = create_deployment(small_cluster, extra_configuration=CONFIGURATION, choose_thread_count=lambda name: 2)
    disks = move_to_small_disks(small_cluster, deployment, deployment.initial_members[REGIONS[0]], 250)
    client, body = deployment.create_client(), os.urandom(500_000)
    names = create_databases(client, WRITER_COUNT)

    def write_until_error(name: str) -> int | None:
        status = "ok"
        while status == "ok":
            time.sleep(write_interval_s)
            with pymongo.timeout(8):
                status = capture_status(client[name].entries.insert_one, {"body": body})
        return status.code

    def drop_database(name: str) -> object:
        with pymongo.timeout(25):
            return getattr(capture_status(client.drop_database, name), "code", "ok")

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        require_condition(14031 in list(executor.map(write_until_error, names)), "the disks are full")
        time.sleep(10)
        outcomes = Counter(executor.map(drop_database, names))
    is_healthy = deployment.wait_until_healthy(60)
    free_mib = [shutil.disk_usage(disk).free >> 20 for disk in disks]
    assert is_healthy and set(outcomes) == {"ok"}, f"drops={dict(outcomes)} is_healthy={is_healthy} free_mib={free_mib}"
