"""Checks restores and moves after an upgrade from release 0.4.0, in which one wrong clock has advanced commit times.

Needs `cc` on PATH, x86-64, TMPDIR on a tmpfs, and release 0.4.0 in HEARTHDB_0_4_0.
"""

import os
import time
from collections.abc import Iterator, Sequence

import pytest

from archives import mark_time, restore_copy
from faults.disk_faults import wait_until_ready
from faults.machines import Machine, start_machines
from harness import (
    BINARY_PATH,
    REGIONS,
    Cluster,
    Database,
    assert_promise,
    poll_until,
    require_condition,
    run_cluster,
    wait_until,
)
from markers import with_trigger
from outcomes import Failure, capture_outcome, capture_status, is_rejection
from scenarios.wrong_clocks import (
    DATABASE_COUNT,
    DAY_S,
    count_restored_entries,
    create_databases,
    restart_beside_dead_store,
)

pytestmark = pytest.mark.slow


@pytest.fixture
def old_cluster() -> Iterator[Cluster]:
    arguments = ["--archive", "--fronts", 1, "--rtt-ms", "2-4"]
    with run_cluster(REGIONS[:2], arguments, binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        yield cluster


def upgrade_nodes(cluster: Cluster, stores: Sequence[Machine]) -> None:
    for store in stores:
        store.kill()
        store.binary = str(BINARY_PATH)
        store.start()
        require_condition(wait_until_ready([store]), "the upgraded store is ready")
    for node in cluster.list_nodes():
        if node.role != "store":
            cluster.kill_running_nodes(node.name)
            cluster.restart_node(node.name, BINARY_PATH)
    cluster.binary = str(BINARY_PATH)
    for region in REGIONS[:2]:
        cluster.wait_for_replicas(region)


def finalize_upgrade(cluster: Cluster) -> None:
    wait_until(lambda: not isinstance(cluster.run_cli("upgrade", "finalize", check=False), Failure), "the finalization")


def upgrade_with_lead(cluster: Cluster, lead_s: int) -> tuple[list[Machine], Database, int]:
    """Returns the first region's stores, a database whose commit times lead, and the Unix time of the lead's end."""
    all_stores = start_machines(cluster, ["store"])
    require_condition(wait_until_ready([*all_stores]), "the stores are ready")
    stores = [store for store in all_stores if store.region == REGIONS[0]]
    with restart_beside_dead_store(cluster, stores, create_databases(cluster), lead_s) as (database, *_):
        commit_time = database.command("insert", "entries", documents=[{}])["operationTime"]
        require_condition(commit_time.time > time.time() + lead_s - 5, f"the commit time leads: {commit_time=}")
    upgrade_nodes(cluster, all_stores)
    return stores, database, commit_time.time + 2


def create_neighbours(cluster: Cluster) -> list[Database]:
    """Returns one new database per shard of the second region."""
    databases = [cluster.create_named_database(f"other_{index}", REGIONS[1]) for index in range(DATABASE_COUNT)]
    admin = cluster.client.admin
    return list(
        {admin.command("describeDatabase", database.name)["shard"]: database for database in databases}.values()
    )


def move_database(database: Database) -> str | Failure:
    return capture_status(database.client.admin.command, "moveDatabase", database.name, toRegion=REGIONS[1])


@with_trigger
def test_restore_after_a_lead_has_passed(old_cluster: Cluster, is_triggered: bool) -> None:
    """A refused time is not restored without its commits later. The trigger is a finalization after the lead's end."""
    _, database, lead_end_s = upgrade_with_lead(old_cluster, 40)
    if not is_triggered:
        finalize_upgrade(old_cluster)
    database.entries.insert_many({"is_recent": True} for _ in range(100))
    at_time = mark_time()
    outcome = capture_outcome(restore_copy, database, at_time)
    require_condition(is_rejection(outcome, "wrong clock"), f"the first restore is refused: {outcome=}")
    time.sleep(max(0, lead_end_s - time.time()))
    finalize_upgrade(old_cluster)
    copy = capture_outcome(restore_copy, database, at_time)
    document_count = None if isinstance(copy, Failure) else copy.entries.count_documents({"is_recent": True})
    assert_promise(document_count in (100, None), f"the copy has {document_count} of 100 earlier documents")


@pytest.mark.known_issue("A lead that has ended before the upgrade is not recorded")
def test_restore_of_a_lead_that_has_ended_before_the_upgrade(old_cluster: Cluster) -> None:
    """The control is `test_restore_after_a_lead_has_passed`."""
    all_stores = start_machines(old_cluster, ["store"])
    require_condition(wait_until_ready([*all_stores]), "the stores are ready")
    stores = [store for store in all_stores if store.region == REGIONS[0]]
    with restart_beside_dead_store(old_cluster, stores, create_databases(old_cluster), 40) as (database, *_):
        commit_time = database.command("insert", "entries", documents=[{}])["operationTime"]
    database.entries.insert_many({"is_recent": True} for _ in range(100))
    at_time = mark_time()
    require_condition(commit_time.time > time.time() + 1, f"the commit time leads: {commit_time=}")
    time.sleep(commit_time.time + 2 - time.time())
    upgrade_nodes(old_cluster, all_stores)
    finalize_upgrade(old_cluster)
    copy = capture_outcome(restore_copy, database, at_time)
    document_count = None if isinstance(copy, Failure) else copy.entries.count_documents({"is_recent": True})
    assert_promise(document_count in (100, None), f"the copy has {document_count} of 100 earlier documents")


@with_trigger
def test_restore_beside_a_repeated_move(old_cluster: Cluster, is_triggered: bool) -> None:
    """A refused move is repeated until it succeeds. The control repeats it only after the lead's end."""
    neighbours = create_neighbours(old_cluster)
    _, database, lead_end_s = upgrade_with_lead(old_cluster, 40)
    finalize_upgrade(old_cluster)
    require_condition(is_rejection(move_database(database), "wrong clock"), "the first move is refused")
    if not is_triggered:
        time.sleep(max(0, lead_end_s - time.time()))
    require_condition(poll_until(lambda: move_database(database) == "ok", 60, 1), "the move succeeds")
    restored_counts = [count_restored_entries(neighbour) for neighbour in neighbours]
    assert_promise(set(restored_counts) <= {100, None}, f"of 100 earlier documents, {restored_counts=}")


@with_trigger
def test_move_from_a_leading_shard_at_a_disputed_time(old_cluster: Cluster, is_triggered: bool) -> None:
    """The other region stays restorable. The trigger is that the clock is wrong again beside the dead store."""
    neighbours = create_neighbours(old_cluster)
    stores, database, _ = upgrade_with_lead(old_cluster, DAY_S)
    with restart_beside_dead_store(old_cluster, stores, [database], DAY_S * is_triggered):
        outcome = move_database(database)
    restored_counts = [count_restored_entries(neighbour) for neighbour in neighbours]
    assert_promise(set(restored_counts) == {100}, f"of 100 earlier documents, {restored_counts=}; move: {outcome=}")
