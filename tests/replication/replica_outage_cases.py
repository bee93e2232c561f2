"""Checks transactions beside cut-off, stalled and dead stores. Needs `cc` and `unshare` on PATH."""

import asyncio
import itertools
import time
from collections import Counter
from collections.abc import Sequence

import pytest

from faults.disk_faults import describe_region
from faults.fronts import list_front_ports, read_root_password
from faults.harness import Cluster, Verdict, define_case, require_condition, wait_until
from faults.mixed_fault_load import DriverConnection, build_update
from faults.wire_client import build_transaction_fields, create_session_id, get_code
from histories.mixed_fault_cases import CLUSTER_ARGUMENTS, FaultInjector

DRIVER_NAMES = ("PyMongo", "PyMongo|async", "nodejs", "nodejs|Mongoose", "mongo-rust-driver", "mongo-java-driver")
NAMES = [f"user_{index}" for index in range(16)]
SEVEN_STORES = ("--stores", "7", "--set", "placement.replica_count=3")


async def run_transaction(cluster: Cluster, port: int, driver_name: str, database: str, timeout_s: float) -> str:
    """Repeat a transaction until `timeout_s`. Return "ok" or the last error."""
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
        await asyncio.sleep(0.2)


def count_outcomes(cluster: Cluster, names: Sequence[str], timeout_s: float) -> Counter[str]:
    async def run_transactions() -> list[str]:
        combinations = itertools.product(list_front_ports(cluster)[:2], DRIVER_NAMES, names)
        return await asyncio.gather(*(run_transaction(cluster, *arguments, timeout_s) for arguments in combinations))

    return Counter(asyncio.run(run_transactions()))


def list_readable_names(cluster: Cluster) -> list[str]:
    async def read_databases() -> list[dict]:
        port, password = list_front_ports(cluster)[0], read_root_password(cluster)
        reads = (DriverConnection(port, "root", password).run_command(name, {"find": "none"}, 4) for name in NAMES)
        return await asyncio.gather(*reads)

    return [name for name, reply in zip(NAMES, asyncio.run(read_databases()), strict=True) if reply["ok"]]


def run_system_shard_outage(cluster: Cluster, shard_index: int, dead_count: int) -> Verdict:
    cluster.client.admin.command("createDatabases", NAMES, region="us-east")
    require_condition(set(count_outcomes(cluster, NAMES[:2], 10)) == {"ok"}, "all drivers commit before the fault")
    time.sleep(3)
    shard = describe_region(cluster)["shards"][shard_index]
    cluster.kill_nodes(*(replica["node"] for replica in shard["replicas"][:dead_count]))
    names = list_readable_names(cluster)
    require_condition(names, "some data shard keeps its quorum")
    outcomes = count_outcomes(cluster, names[:4], 15)
    return set(outcomes) == {"ok"}, f"shard={shard['id']}, {dict(outcomes)}"


@pytest.mark.slow
@define_case(3, SEVEN_STORES)
def check_commits_without_directory(cluster: Cluster) -> Verdict:
    """While the directory has no quorum, every driver commits on the data shards that keep theirs."""
    return run_system_shard_outage(cluster, 0, 2)


@pytest.mark.slow
@define_case(3, SEVEN_STORES)
def check_commits_without_placement(cluster: Cluster) -> Verdict:
    """The same while the placement shard has no quorum."""
    return run_system_shard_outage(cluster, 1, 2)


@pytest.mark.manual
@define_case(3, (*SEVEN_STORES, "--set", "placement.dead_store_timeout_ms=4000"))
def check_successive_dead_stores(cluster: Cluster) -> Verdict:
    """Spare stores take over from four stores that die one at a time, and every driver commits after each."""
    cluster.client.admin.command("createDatabases", NAMES, region="us-east")
    outcomes: Counter[str] = Counter()

    def is_repaired() -> bool:
        shards = describe_region(cluster)["shards"]
        return {tuple(replica["state"] for replica in shard["replicas"]) for shard in shards} == {("healthy",) * 3}

    for index in range(4):
        cluster.kill_nodes(f"us-east-store-{index}")
        outcomes += count_outcomes(cluster, NAMES[:6], 5)
        time.sleep(4)
        outcomes["ok" if wait_until(is_repaired, 40, 0.5) else f"no repair after {index=}"] += 1
        outcomes += count_outcomes(cluster, NAMES[:6], 5)
    return set(outcomes) == {"ok"}, str(dict(outcomes))


@pytest.mark.manual
@define_case(1, CLUSTER_ARGUMENTS)
def check_single_store_faults(cluster: Cluster) -> Verdict:
    """A cut-off or stalled store causes no election in shards that it follows, and every driver commits within 5 s."""
    injector, outcomes = FaultInjector(cluster, (), 1), Counter[str]()
    cluster.client.admin.command("createDatabases", NAMES, region="us-east")

    def list_leaders() -> dict[str, str]:
        return {shard["id"]: shard["leader"] for shard in describe_region(cluster)["shards"]}

    for fault, store in zip(("out", "in", "both", "sync", "write"), itertools.cycle(injector.groups["us-east"])):
        time.sleep(10)
        leaders, links = list_leaders(), {(store, name) for name in injector.nodes}
        reversed_links = {link[::-1] for link in links}
        if fault in ("sync", "write"):
            injector.replicas[store].set_fault(fault, 0, "/")
        else:
            injector.cuts = [{"out": links, "in": reversed_links, "both": links | reversed_links}[fault]]
        outcomes += count_outcomes(cluster, NAMES, 5)
        time.sleep(3)
        for shard, leader in list_leaders().items():
            outcomes["ok" if leaders[shard] in (leader, store) else f"{fault=} changed the leader of {shard=}"] += 1
        injector.cuts = []
        injector.replicas[store].clear_fault()
    return set(outcomes) == {"ok"}, str(dict(outcomes))
