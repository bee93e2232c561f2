# mypy: disable-error-code="union-attr"
"""Adds faults of whole machines to the load of test_mixed_faults.py: clock steps, half-open connections, slow links,
second
instances of a node, and damage that only the scrub finds. Needs `cc` and `unshare` on PATH, and x86-64.

The random tests run only when named, and read the environment variables of test_mixed_faults.py.
"""

import os
import signal
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import pytest

from documents import get_time
from faults.disk_faults import wait_until_ready
from faults.machines import Machine
from harness import Cluster, require_condition
from scenarios.catalog_nodes import ADDED_REGIONS
from scenarios.journal_schema import apply_indexes, build_ttl_index
from scenarios.machine_faults import MachineFaultInjector
from scenarios.mixed_faults import ALL_FAULTS, CLUSTER_ARGUMENTS, NETWORK_FAULTS, PROCESS_FAULTS, WORKLOADS, run_history

pytestmark = pytest.mark.own_process

MACHINE_FAULTS = ("crash_machines", "limit_bandwidth", "start_second_instance")
# The check of the TTL workload assumes one wall clock.
CLOCK_WORKLOADS = tuple(name for name in WORKLOADS if name != "ttls")


def run_machine_history(
    cluster: Cluster, fault_names: Sequence[str], concurrent_fault_count: int, workloads: Sequence[str] = WORKLOADS
) -> None:
    run_history(cluster, fault_names, concurrent_fault_count, workloads, injector_class=MachineFaultInjector)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=CLUSTER_ARGUMENTS)
def test_clock_steps(small_cluster: Cluster) -> None:
    """Three regions keep their promises while their nodes' wall clocks step by up to 30 days, and machines crash."""
    faults = ("step_clocks", "step_clocks", "crash_machines", "kill_node", "pause_node")
    run_machine_history(small_cluster, faults, 2, CLOCK_WORKLOADS)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=CLUSTER_ARGUMENTS)
def test_half_open_connections(small_cluster: Cluster) -> None:
    """Three regions keep their promises if machines lose power without closing their connections."""
    run_machine_history(small_cluster, ("crash_machines",) * 9 + ("cut_power",), 1)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=(*CLUSTER_ARGUMENTS, "--stores", "5"))
def test_second_instances(small_cluster: Cluster) -> None:
    """Two regions of five stores keep their promises if replaced nodes resume during elections."""
    faults = ("start_second_instance",) * 8 + MACHINE_FAULTS + PROCESS_FAULTS + NETWORK_FAULTS
    run_machine_history(small_cluster, faults, 3)


@pytest.mark.manual
@pytest.mark.cluster_settings(
    region_count=2, arguments=(*CLUSTER_ARGUMENTS, "--stores", "7", "--set", "placement.dead_store_timeout_ms=4000")
)
def test_seven_stores(small_cluster: Cluster) -> None:
    """Two regions of seven stores keep their promises while replicas move and replaced nodes resume."""
    faults = MACHINE_FAULTS * 4 + ALL_FAULTS + ("change_membership",) * 4
    run_machine_history(small_cluster, faults, 3, [name for name in WORKLOADS if name != "probes"])


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=CLUSTER_ARGUMENTS)
def test_corruption_without_restart(small_cluster: Cluster) -> None:
    """Two regions keep their data if files of a minority of running nodes are corrupt."""
    faults = ("corrupt_running_replica",) * 3 + ("pause_node", "kill_node", "limit_bandwidth")
    run_machine_history(small_cluster, faults, 2, [name for name in WORKLOADS if name != "probes"])


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=CLUSTER_ARGUMENTS)
def test_machines_of_five_regions(small_cluster: Cluster) -> None:
    """Five regions keep their promises if cuts between regions overlap with faults of machines."""
    for region in ADDED_REGIONS:
        small_cluster.run_cli("cluster", "add-region", region)
    faults = (*MACHINE_FAULTS, "step_clocks") + ("cut_region", "cut_region_pairs") * 2
    run_machine_history(small_cluster, faults, 3, CLOCK_WORKLOADS)


@pytest.mark.cluster_settings(region_count=3, arguments=("--rtt-ms", "60-150"))
@pytest.mark.parametrize(
    "front_offset_s", [pytest.param(30, id="trigger"), pytest.param(0, id="control", marks=pytest.mark.slow)]
)
def test_raised_ttl_with_front_clock_ahead(small_cluster: Cluster, front_offset_s: float) -> None:
    """A read that waits at a paused store applies no TTL that was raised meanwhile, if its front is 30 s ahead.

    Control: the same with equal clocks.
    """
    front = Machine(small_cluster, "eu-west-front-0")
    small_cluster.kill_running_nodes(front.name)
    front.set_wall_clock_offset(front_offset_s)
    front.start()
    require_condition(wait_until_ready([front]), "the front is ready")
    apply_indexes(small_cluster, build_ttl_index(3600))
    names = [f"user_{index}" for index in range(12)]
    small_cluster.client.admin.command("createDatabases", names, region="eu-west", schema="journal")
    client, due_time = small_cluster.connect_client("eu-west"), time.monotonic() + 20
    for name in names:
        client[name].entries.insert_many(
            [{"created_at": get_time(due_time - time.monotonic() - 3600)} for _ in range(10)]
        )
    pids = [small_cluster.get_node(f"eu-west-store-{index}").pid for index in range(3)]
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    with ThreadPoolExecutor(len(names)) as executor:
        for name in names:
            executor.submit(client[name].entries.find_one)
        time.sleep(0.3)
        front.process.send_signal(signal.SIGSTOP)
        apply_indexes(small_cluster, build_ttl_index(365 * 86_400))
        require_condition(due_time - time.monotonic() > 11, "applySchema returns 11 s before the old expiry")
        time.sleep(due_time + 1 - time.monotonic())
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        time.sleep(2)
        front.process.send_signal(signal.SIGCONT)
    time.sleep(3)
    exit_code = front.process.poll()
    require_condition(exit_code is None, f"the front runs, but {exit_code=}: {front.log_path.read_text()[-1000:]}")
    counts = [client[name].entries.count_documents({}) for name in names]
    assert set(counts) == {10}, f"of 10 documents each, the databases have {counts}"
