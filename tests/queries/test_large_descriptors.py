"""Checks a database whose list of tables exceeds 2 GiB.

The test needs a build of 6d89d5c in HEARTHDB_6D89D5C, which writes such a list for 1.1 GB of keys, and 16 GB of memory.
"""

import os
import signal
import time
import urllib.request

import pytest

from faults.deployment import Deployment
from harness import Cluster, poll_until, require_condition
from outcomes import capture_outcome
from scenarios.operations import create_databases, create_deployment, read_ids

CONFIGURATION = f"""
[limits]
max_database_bytes = {2 << 30}
[storage]
memory_budget_bytes = {8 << 30}
erasure_deadline_seconds = 60
[raft_log]
checkpoint_log_bytes = {2 << 30}
max_retained_log_bytes = {4 << 30}
"""
BYSTANDER_NAMES = [f"user_{index}" for index in range(6)]
DOCUMENT_COUNT, TAG_COUNT, TEXT_BYTES = 1120, 120, 8300


def insert_notes(deployment: Deployment, indexes: range) -> None:
    notes = deployment.create_client(socketTimeoutMS=120_000).indexed.notes
    for index in indexes:
        notes.insert_one({"_id": index, "text": f"{index:05}".ljust(TEXT_BYTES, "a"), "tags": list(range(TAG_COUNT))})


def wait_for_checkpoint(deployment: Deployment, store: str) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def read_unwritten_bytes() -> float:
        with opener.open(f"http://127.0.0.1:{deployment.ports[store] + 1}/metrics", timeout=30) as response:
            lines = response.read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith("hearthdb_storage_unwritten_bytes"))

    time.sleep(2)
    return poll_until(lambda: deployment.processes[store].poll() is not None or read_unwritten_bytes() == 0, 90, 1)


def list_problems(deployment: Deployment, store: str, expected_count: int) -> list[str]:
    """Wait for a checkpoint, and read every database and the whole index."""
    problems = [] if wait_for_checkpoint(deployment, store) else ["no checkpoint"]
    client = deployment.create_client()
    problems += [f"{name}: {ids}" for name in BYSTANDER_NAMES if (ids := read_ids(client[name].entries)) != [name]]
    count = capture_outcome(client.indexed.notes.count_documents, {"text": {"$gte": ""}}, hint="text_1_tags_1")
    problems += [] if count == expected_count else [f"{count=}, {expected_count=}"]
    return problems + [line for line in deployment.read_log(store) if "damaged" in line][:1]


def create_large_index(cluster: Cluster, upgrades_first: bool) -> tuple[Deployment, str]:
    require_condition("HEARTHDB_6D89D5C" in os.environ, "HEARTHDB_6D89D5C names a build of 6d89d5c")
    binary = os.path.abspath(os.environ["HEARTHDB_6D89D5C"])
    deployment = create_deployment(cluster, binary=binary, store_count=1, extra_configuration=CONFIGURATION)
    if upgrades_first:
        deployment.stop_nodes()
        deployment.binary = cluster.binary
        deployment.start_nodes()
        require_condition(all(map(deployment.wait_until_ready, deployment.processes)), "the upgraded nodes are ready")
    [store], client = deployment.list_nodes("store"), deployment.create_client()
    create_databases(client, [*BYSTANDER_NAMES, "indexed"])
    client.indexed.notes.create_index([("text", 1), ("tags", 1)])
    insert_notes(deployment, range(DOCUMENT_COUNT))
    return deployment, store


@pytest.mark.manual
def test_descriptor_above_2_gib(small_cluster: Cluster) -> None:
    """A store reads, rewrites and reopens a descriptor of more than 2 GiB that 6d89d5c has written."""
    deployment, store = create_large_index(small_cluster, upgrades_first=False)
    problems = list_problems(deployment, store, DOCUMENT_COUNT)
    print(f"6d89d5c after the first checkpoint: {problems}", flush=True)
    require_condition(any("damaged" in problem for problem in problems), "6d89d5c rejects its own descriptor")
    deployment.binary, problems = small_cluster.binary, []
    for count in range(DOCUMENT_COUNT, DOCUMENT_COUNT + 2):
        deployment.stop_nodes(signal_number=signal.SIGKILL)
        (deployment.directory / f"{store}.log").unlink()
        deployment.start_nodes()
        if not all(deployment.wait_until_ready(name, 120) for name in [store, *deployment.list_nodes("front")]):
            pytest.fail(f"/ready={deployment.get_readiness(store)}")
        problems += list_problems(deployment, store, count)
        insert_notes(deployment, range(count, count + 1))
        problems += list_problems(deployment, store, count + 1)
        print(f"after a restart and a checkpoint: {problems}", flush=True)
    print(f"{problems=}")
    assert not problems


@pytest.mark.manual
def test_descriptor_above_2_gib_control(small_cluster: Cluster) -> None:
    """The same keys damage nothing if the tested binary writes them."""
    problems = list_problems(*create_large_index(small_cluster, upgrades_first=True), DOCUMENT_COUNT)
    print(f"{problems=}")
    assert not problems
