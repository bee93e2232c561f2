"""A request that has ended leaves no memory behind in its front."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from bson import Int64

from control import expect_error, generate_session_id, send_command
from harness import Cluster, run_cluster


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--fronts=1"]) as running_cluster:
        yield running_cluster


def read_resident_bytes(cluster: Cluster) -> int:
    [front] = cluster.list_nodes("front")
    return int(Path(f"/proc/{front.pid}/statm").read_text().split()[1]) * 4096


def test_rejected_transaction_does_not_keep_its_database_name(cluster: Cluster) -> None:
    database = cluster.connect_client()["x" * 60_000]
    initial_bytes = read_resident_bytes(cluster)
    for _ in range(3000):
        fields = {"lsid": generate_session_id(), "txnNumber": Int64(1), "autocommit": False, "startTransaction": True}
        with expect_error(73):
            send_command(database, {"find": "entries", **fields})
    assert read_resident_bytes(cluster) - initial_bytes < 90_000_000
