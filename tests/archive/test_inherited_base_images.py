"""Base images that release 0.4.0 has uploaded for a lost activation. Needs `cc`, and that release in HEARTHDB_0_4_0."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from datetime import datetime
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, mark_time, restore_copy, wait_for_archive
from control import wait_for_moves
from faults.machines import Machine
from faults.network import PROXY_PORT_OFFSET, ProxiedNetwork
from harness import (
    BINARY_PATH,
    Cluster,
    assert_promise,
    open_cluster,
    require_condition,
    run_cluster,
    wait_until,
)
from markers import with_trigger
from outcomes import capture_outcome
from scenarios.archived_regions import HOME, OTHER_REGION, SMALL_CLUSTER, ArchiveDirectory
from scenarios.upgraded_clusters import finalize_upgrade

# With one move per interval, some are always between the target's seal and its activation.
DATABASE_COUNT, MOVE_INTERVAL_S = 100, 0.02
DATABASE_NAMES = [f"user_{index}" for index in range(DATABASE_COUNT)]
# A restore selects the newest image, so the lost one matters only if its time follows that of the next leader's.
CLOCK_OFFSET_S = 4


def restart_with_clock_shim(cluster: Cluster, network: ProxiedNetwork, name: str) -> Machine:
    def is_leader() -> bool:
        shards = cluster.client.admin.command("describeRegion", OTHER_REGION)["shards"][2:]
        return not any(shard.get("waitingFor") for shard in shards) and name in {shard["leader"] for shard in shards}

    store = Machine(cluster, name)
    network.processes[name].terminate()
    network.processes[name].wait()
    ports = network.peer_ports.items()
    store.start(*(f"--set=peer_addresses.{peer}=127.0.0.1:{port + PROXY_PORT_OFFSET}" for peer, port in ports))
    wait_until(store.is_ready, f"{name} is ready")
    wait_until(is_leader, f"{name} leads a data shard")
    return store


def open_released_cluster(tmp_path: Path) -> AbstractContextManager[Cluster]:
    arguments, binary = [*SMALL_CLUSTER, *FAST_UPLOADS, "--rtt-ms", "200-200"], os.environ["HEARTHDB_0_4_0"]
    return open_cluster(tmp_path / "cluster", [HOME, OTHER_REGION], arguments, None, True, binary)


def run_moves_and_failover(
    cluster: Cluster, network: ProxiedNetwork, archive: ArchiveDirectory, is_triggered: bool
) -> datetime:
    """Returns a time that follows all moves. Unless `is_triggered`, the moves end before the failover."""
    admin, names = cluster.client.admin, [store.name for store in cluster.list_nodes("store", OTHER_REGION)]
    store = restart_with_clock_shim(cluster, network, names[0])
    archive.configure_region(cluster, OTHER_REGION)
    databases = [cluster.client[name] for name in DATABASE_NAMES]
    admin.command("createDatabases", DATABASE_NAMES, region=HOME)

    def move_database(index: int) -> None:
        time.sleep(index * MOVE_INTERVAL_S)
        admin.command("moveDatabase", databases[index].name, toRegion=OTHER_REGION)

    with ThreadPoolExecutor(DATABASE_COUNT) as executor:
        list(executor.map(lambda database: database.entries.insert_one({"_id": 1}), databases))
        wait_for_archive(cluster.client[f"probe_{OTHER_REGION}"], mark_time())
        moves = [executor.submit(move_database, index) for index in range(DATABASE_COUNT)]
        for move in moves[:1] if is_triggered else moves:
            move.result()
        network.is_cut = lambda sender, receiver: store.name in (sender, receiver) and {sender, receiver} <= set(names)
        store.set_wall_clock_offset(CLOCK_OFFSET_S)
        time.sleep(2)
        store.kill()
        network.discard_held_bytes()
        network.heal_links()
        network.start_node(store.name)
        wait_for_moves(cluster.client)
        time.sleep(CLOCK_OFFSET_S)
        at_time = mark_time()
        regions = set(executor.map(lambda database: wait_for_archive(database, at_time)["region"], databases))
    require_condition(regions == {OTHER_REGION}, "all databases have moved")
    return at_time


def upgrade_and_check_restores(cluster: Cluster, network: ProxiedNetwork, at_time: datetime) -> None:
    cluster.binary = str(BINARY_PATH)
    for process in network.processes.values():
        process.kill()
        process.wait()
    for name in network.nodes:
        network.start_node(name)
    finalize_upgrade(cluster)
    client = cluster.connect_client(OTHER_REGION)

    def restore_ids(name: str) -> object:
        return capture_outcome(lambda: restore_copy(client[name], at_time).entries.distinct("_id"))

    with ThreadPoolExecutor(DATABASE_COUNT) as executor:
        failures = [outcome for outcome in executor.map(restore_ids, DATABASE_NAMES) if outcome != [1]]
    is_expected = all("is damaged" in getattr(failure, "message", "") for failure in failures)
    require_condition(is_expected, f"only damaged objects fail a restore, but {failures=}")
    assert_promise(not failures, f"{len(failures)} restores failed, such as {failures[:1]}")


def has_one_image_per_stream(archive: ArchiveDirectory) -> bool:
    stream_paths = [path.with_suffix("") for path in list_objects(archive.objects, "*.base-*-0")]
    return len(stream_paths) == len(set(stream_paths))


@pytest.mark.slow
@with_trigger
def test_restore_after_a_failover_during_arrivals_under_release_0_4_0(tmp_path: Path, is_triggered: bool) -> None:
    """After the upgrade, each moved database can be restored to a time that follows its move.

    One store of the target loses its links to the others, and its clock advances. Control: the moves have ended.
    """
    with open_released_cluster(tmp_path) as cluster:
        network = ProxiedNetwork(cluster)
        at_time = run_moves_and_failover(cluster, network, ArchiveDirectory(tmp_path), is_triggered)
        upgrade_and_check_restores(cluster, network, at_time)


@pytest.mark.slow
@pytest.mark.known_issue("Release 0.4.0 expires the intact base image of an arrival", is_deterministic=False)
@with_trigger
def test_restore_after_release_0_4_0_has_expired_the_intact_base_image(tmp_path: Path, is_triggered: bool) -> None:
    """Each moved database can be restored, although the retention has passed between the failover and the upgrade.

    Control: the moves end before the failover.
    """
    with open_released_cluster(tmp_path) as cluster:
        network, archive = ProxiedNetwork(cluster), ArchiveDirectory(tmp_path)
        run_moves_and_failover(cluster, network, archive, is_triggered)
        archive.configure_region(cluster, OTHER_REGION, retentionSeconds=10)
        # The segments that precede the newest images expire too.
        time.sleep(25)
        wait_until(lambda: has_one_image_per_stream(archive), "only the newest images remain")
        archive.configure_region(cluster, OTHER_REGION, retentionSeconds=3600)
        at_time = mark_time()
        for name in DATABASE_NAMES:
            wait_for_archive(cluster.client[name], at_time)
        upgrade_and_check_restores(cluster, network, at_time)


@pytest.mark.slow
@pytest.mark.parametrize("has_commit", [False, True])
def test_expiry_deletes_an_unreadable_base_image_only_if_it_has_no_commit(tmp_path: Path, has_commit: bool) -> None:
    """A restored database gets a second image that its key cannot open, like that of a lost activation."""
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as cluster:
        archive.configure_region(cluster)
        source = cluster.create_named_database()
        source.entries.insert_one({"_id": 1})
        wait_for_archive(source, mark_time())
        source_directory = list_objects(archive.objects, "*.key")[0].parent
        database = restore_copy(source, mark_time())
        if has_commit:
            database.entries.insert_one({"_id": 2})
        wait_for_archive(database, mark_time())
        first_path = [path for path in list_objects(archive.objects, "*.base-*") if path.parent != source_directory][-1]
        later_time = int(first_path.suffix.split("-")[1], 16) + 1
        second_path = first_path.with_suffix(f".base-{later_time:x}-0")
        second_path.write_bytes(first_path.read_bytes())
        archive.configure_region(cluster, retentionSeconds=10)
        wait_until(lambda: not (first_path.exists() and second_path.exists()), "one of the images is deleted")
        assert (first_path.exists(), second_path.exists()) == (not has_commit, has_commit)
        if not has_commit:
            time.sleep(25)
            assert restore_copy(database, mark_time()).entries.distinct("_id") == [1]
