"""Checks transactions beside cut-off, stalled and dead stores. Needs `cc` and `unshare` on PATH."""

import asyncio
import itertools
import time
from collections import Counter
from collections.abc import Sequence
from typing import Any

import pytest

from faults.disk_faults import describe_region
from faults.fronts import list_front_ports, read_root_password
from faults.mixed_fault_load import DriverConnection, build_update
from faults.wire_client import build_transaction_fields, create_session_id, get_code
from harness import Cluster, poll_until, require_condition
from scenarios.mixed_faults import CLUSTER_ARGUMENTS, FaultInjector

DRIVER_NAMES = ("PyMongo", "PyMongo|async", "nodejs", "nodejs|Mongoose", "mongo-rust-driver", "mongo-java-driver")
NAMES = [f"user_{index}" for index in range(16)]
SEVEN_STORES = ("--stores", "7", "--set", "placement.replica_count=3")


async def run_transaction(cluster: Cluster, port: int, driver_name: str, database: str, timeout_s: float) -> str:
    """Repeat a transaction until `timeout_s`, in a new session if its claim has no majority.

    Return "ok" or the last error.
    """
    connection, session_id = DriverConnection(port, "root", read_root_password(cluster)), create_session_id()
    connection.driver_name, deadline, number = driver_name, time.monotonic() + timeout_s, 0
    update = build_update("rows", {"_id": str(session_id)}, {"$inc": {"count": 1}}, upsert=True)
    steps = [(database, {"find": "none"}), (database, update), ("admin", {"commitTransaction": 1})]
    while True:
        number += 1
        for index, (target, command) in enumerate(steps):
            fields = build_transaction_fields(session_id, number, index == 0)
            if get_code(reply := await connection.run_command(target, command | fields, timeout_s)):
                break
        if not get_code(reply) or time.monotonic() > deadline:
            connection.close()
            return f"{driver_name} {port=}: {reply['code']} {reply['errmsg'][:90]}" if get_code(reply) else "ok"
        if get_code(reply) == 133 and "this session's claims" in reply["errmsg"]:
            session_id = create_session_id()
        await asyncio.sleep(0.2)


def count_outcomes(cluster: Cluster, names: Sequence[str], timeout_s: float) -> Counter[str]:
    async def run_transactions() -> list[str]:
        combinations = itertools.product(list_front_ports(cluster)[:2], DRIVER_NAMES, names)
        return await asyncio.gather(*(run_transaction(cluster, *arguments, timeout_s) for arguments in combinations))

    return Counter(asyncio.run(run_transactions()))


def list_readable_names(cluster: Cluster) -> list[str]:
    async def read_databases() -> list[dict[Any, Any]]:
        port, password = list_front_ports(cluster)[0], read_root_password(cluster)
        reads = (DriverConnection(port, "root", password).run_command(name, {"find": "none"}, 4) for name in NAMES)
        return await asyncio.gather(*reads)

    return [name for name, reply in zip(NAMES, asyncio.run(read_databases()), strict=True) if reply["ok"]]


def run_system_shard_outage(cluster: Cluster, shard_index: int, dead_count: int) -> None:
    cluster.client.admin.command("createDatabases", NAMES, region="us-east")
    require_condition(set(count_outcomes(cluster, NAMES[:2], 10)) == {"ok"}, "all drivers commit before the fault")
    time.sleep(3)
    shard = describe_region(cluster)["shards"][shard_index]
    cluster.kill_running_nodes(*(replica["node"] for replica in shard["replicas"][:dead_count]))
    names = list_readable_names(cluster)
    require_condition(names, "some data shard keeps its quorum")
    outcomes = count_outcomes(cluster, names[:4], 15)
    assert set(outcomes) == {"ok"}, f"shard={shard['id']}, {dict(outcomes)}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SEVEN_STORES)
def test_commits_without_directory(small_cluster: Cluster) -> None:
    """While the directory has no quorum, every driver commits on the data shards that keep theirs."""
    run_system_shard_outage(small_cluster, 0, 2)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3, arguments=SEVEN_STORES)
def test_commits_without_placement(small_cluster: Cluster) -> None:
    """The same while the placement shard has no quorum."""
    run_system_shard_outage(small_cluster, 1, 2)


@pytest.mark.manual
@pytest.mark.cluster_settings(
    region_count=3, arguments=(*SEVEN_STORES, "--set", "placement.dead_store_timeout_ms=4000")
)
def test_successive_dead_stores(small_cluster: Cluster) -> None:
    """Spare stores take over from four stores that die one at a time, and every driver commits after each."""
    small_cluster.client.admin.command("createDatabases", NAMES, region="us-east")
    outcomes: Counter[str] = Counter()

    def is_repaired() -> bool:
        shards = describe_region(small_cluster)["shards"]
        return {tuple(replica["state"] for replica in shard["replicas"]) for shard in shards} == {("healthy",) * 3}

    for index in range(4):
        small_cluster.kill_running_nodes(f"us-east-store-{index}")
        outcomes += count_outcomes(small_cluster, NAMES[:6], 5)
        time.sleep(4)
        outcomes["ok" if poll_until(is_repaired, 40, 0.5) else f"no repair after {index=}"] += 1
        outcomes += count_outcomes(small_cluster, NAMES[:6], 5)
    print(dict(outcomes))
    assert set(outcomes) == {"ok"}


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=1, arguments=CLUSTER_ARGUMENTS)
def test_single_store_faults(small_cluster: Cluster) -> None:
    """A cut-off or stalled store causes no election in shards that it follows, and every driver commits within 5 s."""
    injector, outcomes = FaultInjector(small_cluster, (), 1), Counter[str]()
    small_cluster.client.admin.command("createDatabases", NAMES, region="us-east")

    def list_leaders() -> dict[str, str]:
        return {shard["id"]: shard["leader"] for shard in describe_region(small_cluster)["shards"]}

    for fault, store in zip(("out", "in", "both", "sync", "write"), itertools.cycle(injector.groups["us-east"])):
        time.sleep(10)
        leaders, links = list_leaders(), {(store, name) for name in injector.nodes}
        reversed_links = {link[::-1] for link in links}
        if fault in ("sync", "write"):
            injector.replicas[store].set_fault(fault, 0, "/")
        else:
            injector.cuts = [{"out": links, "in": reversed_links, "both": links | reversed_links}[fault]]
        outcomes += count_outcomes(small_cluster, NAMES, 5)
        time.sleep(3)
        for shard, leader in list_leaders().items():
            outcomes["ok" if leaders[shard] in (leader, store) else f"{fault=} changed the leader of {shard=}"] += 1
        injector.cuts = []
        injector.replicas[store].clear_fault()
    print(dict(outcomes))
    assert set(outcomes) == {"ok"}
