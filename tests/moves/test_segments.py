"""Checks the files in which large moves reach the target's replicas, outside their logs.

Needs `cc` on PATH, x86-64, and TMPDIR on a tmpfs.
"""

import random
import shutil
import time

import pytest

from documents import count_files_with_marker
from faults.disk_faults import wait_until_ready
from faults.machines import Machine, kill_machines
from harness import REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_status

SOURCE_REGION, TARGET_REGION = REGIONS[:2]
DOCUMENT_COUNT, DOCUMENT_BYTES = 15, 100_000
ERASURE_DEADLINE_S = 20
# A tenth of the erasure deadline. The log keeps an entry for at least six times as long.
CHECKPOINT_DELAY_S = 10


def generate_documents(name: str) -> list[dict[str, object]]:
    generator = random.Random(name)
    return [{"_id": index, "body": generator.randbytes(DOCUMENT_BYTES)} for index in range(DOCUMENT_COUNT)]


def get_marker(name: str) -> bytes:
    return random.Random(name).randbytes(DOCUMENT_BYTES)[1000:1032]


def create_databases(cluster: Cluster, prefix: str, database_count: int) -> list[str]:
    names = [f"{prefix}_{index}" for index in range(database_count)]
    for name in names:
        cluster.create_named_database(name).entries.insert_many(generate_documents(name))
    return names


def move_databases(cluster: Cluster, names: list[str]) -> None:
    errors = cluster.client.admin.command("moveDatabases", names, toRegion=TARGET_REGION)["errors"]
    require_condition(not errors, f"the moves succeed, but {errors=}")


def list_incorrect_databases(cluster: Cluster, names: list[str]) -> list[str]:
    return [name for name in names if list(cluster.client[name].entries.find().sort("_id")) != generate_documents(name)]


def start_stores(stores: list[Machine]) -> None:
    for store in stores:
        store.start()
    require_condition(wait_until_ready(stores), "the stores are ready")


def start_target_machines(cluster: Cluster) -> list[Machine]:
    nodes = [node for node in cluster.list_nodes() if (node.role, node.region) == ("store", TARGET_REGION)]
    stores = [Machine(cluster, node.name) for node in nodes]
    cluster.kill_running_nodes(*[store.name for store in stores])
    start_stores(stores)
    return stores


def cut_power(stores: list[Machine]) -> None:
    """Nothing that was not synced survives."""
    kill_machines(stores)
    for store in stores:
        store.discard_unsynced_writes(random.Random(0), keep_probabilities=[0])


def erase_disk(store: Machine) -> None:
    shutil.rmtree(store.data_directory)
    store.mark_all_durable()


def sum_metric(stores: list[Machine], name: str) -> float:
    return sum(store.read_metric(f"hearthdb_{name}") for store in stores)


@pytest.mark.cluster_settings(region_count=2)
def test_power_loss_after_moves(small_cluster: Cluster) -> None:
    """Acknowledged moves, which are in no log, survive a power loss of all replicas and the loss of one disk."""
    stores, names = start_target_machines(small_cluster), create_databases(small_cluster, "user", 6)
    move_databases(small_cluster, names)
    cut_power(stores)
    log_directories = [path for store in stores for path in store.data_directory.glob("worker-*/log")]
    logged_count = sum(count_files_with_marker(path, get_marker(names[0])) for path in log_directories)
    require_condition(len(log_directories) >= len(stores) and not logged_count, "the moves bypass the logs")
    erase_disk(stores[0])
    start_stores(stores)
    incorrect_names = list_incorrect_databases(small_cluster, names)
    corruption_count = sum_metric(stores, "store_damaged_replicas_total")
    assert not incorrect_names and not corruption_count, f"{incorrect_names=}, {corruption_count=}"


@pytest.mark.cluster_settings(region_count=2)
def test_follower_that_missed_segments(small_cluster: Cluster) -> None:
    """A follower that was down during moves fetches their files without a snapshot, and keeps them in a power loss."""
    stores, names = start_target_machines(small_cluster), create_databases(small_cluster, "user", 6)
    kill_machines(stores[:1])
    move_databases(small_cluster, names)
    # Its segment becomes obsolete, but the follower still needs it.
    small_cluster.client.drop_database(names.pop())
    start_stores(stores[:1])
    request_count = sum_metric(stores[:1], "store_requested_segments_total")
    snapshot_count = sum_metric(stores[:1], "store_snapshots_installed_total")
    cut_power(stores)
    missing_names = [name for name in names if not count_files_with_marker(stores[0].data_directory, get_marker(name))]
    erase_disk(stores[1])
    start_stores(stores)
    incorrect_names = list_incorrect_databases(small_cluster, names)
    is_correct = request_count > len(names) and not (snapshot_count or missing_names or incorrect_names)
    assert is_correct, f"{request_count=}, {snapshot_count=}, {missing_names=}, {incorrect_names=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(
    region_count=2, arguments=("--set", f"storage.erasure_deadline_seconds={10 * CHECKPOINT_DELAY_S}")
)
def test_snapshot_when_no_peer_has_a_segment(small_cluster: Cluster) -> None:
    """A follower gets a snapshot if the files that it has missed are gone, and later moves use files again."""
    stores, names = start_target_machines(small_cluster), create_databases(small_cluster, "user", 6)
    kill_machines(stores[:1])
    move_databases(small_cluster, names)
    dropped_marker = get_marker(names[-1])
    small_cluster.client.drop_database(names.pop())

    def has_peer_copy() -> bool:
        return any(count_files_with_marker(store.data_directory, dropped_marker) for store in stores[1:])

    # A restart ends the retention of a file that a checkpoint has replaced, while the log still has its entry.
    time.sleep(CHECKPOINT_DELAY_S + 2)
    for store in stores[1:]:
        kill_machines([store])
        start_stores([store])
    require_condition(poll_until(lambda: not has_peer_copy(), 25), "the peers have deleted the dropped database's file")
    start_stores(stores[:1])
    snapshot_count = sum_metric(stores[:1], "store_snapshots_installed_total")
    unavailable_count = sum_metric(stores[1:], "store_unavailable_segments_total")
    later_names = create_databases(small_cluster, "later", 6)
    move_databases(small_cluster, later_names)
    segment_count = sum_metric(stores, "store_replicated_segments_total")
    cut_power(stores)
    names += later_names
    missing_names = [name for name in names if not count_files_with_marker(stores[0].data_directory, get_marker(name))]
    erase_disk(stores[1])
    start_stores(stores)
    incorrect_names = list_incorrect_databases(small_cluster, names)
    is_correct = (
        snapshot_count > 0
        and unavailable_count > 0
        and segment_count >= len(later_names)
        and not (missing_names or incorrect_names)
    )
    counts = f"{snapshot_count=}, {unavailable_count=}, {segment_count=}"
    assert is_correct, f"{counts}, {missing_names=}, {incorrect_names=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_power_loss_at_segment_syncs(small_cluster: Cluster) -> None:
    """Moves finish with their documents if stores lose power right before or after the sync of a received file."""
    stores, names = start_target_machines(small_cluster), []
    for round_index, (action, store_count) in enumerate([("before", 1), ("after", 1), ("before", 3), ("after", 3)]):
        new_names = create_databases(small_cluster, f"user_{round_index}", 6)
        failing_stores = stores[:store_count]
        for store in failing_stores:
            store.set_trigger(action, 100, "*.partial")
        small_cluster.client.admin.command("moveDatabases", new_names, toRegion=TARGET_REGION, wait=False)
        has_crashed = poll_until(lambda: stores[0].process is not None and stores[0].process.poll() is not None, 20)
        require_condition(has_crashed, "a store has reached the sync of a received file")
        cut_power(failing_stores)
        start_stores(failing_stores)
        require_condition(
            poll_until(lambda: not small_cluster.client.admin.command("listMoves")["moves"], 60), "the moves end"
        )
        names += new_names
    regions = {small_cluster.client.admin.command("describeDatabase", name)["region"] for name in names}
    incorrect_names = list_incorrect_databases(small_cluster, names)
    assert regions == {TARGET_REGION} and not incorrect_names, f"{regions=}, {incorrect_names=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(
    region_count=2, arguments=("--set", f"storage.erasure_deadline_seconds={ERASURE_DEADLINE_S}")
)
def test_erasure_of_unreferenced_segments(small_cluster: Cluster) -> None:
    """The files of a move that is cancelled before any log entry names them are erased by the deadline."""
    stores, [name] = start_target_machines(small_cluster), create_databases(small_cluster, "user", 1)

    def count_copies() -> int:
        return sum(count_files_with_marker(store.data_directory, get_marker(name)) for store in stores)

    for store in stores[1:]:
        store.set_trigger("stall", 100, "*.partial")
    small_cluster.client.admin.command("moveDatabase", name, toRegion=TARGET_REGION, wait=False)
    require_condition(poll_until(lambda: count_copies() == len(stores), 10), "every replica has received the file")
    require_condition(
        capture_status(small_cluster.client.admin.command, "cancelMove", name) == "ok", "the move is cancelled"
    )
    start_time = time.monotonic()
    time.sleep(2)
    for store in stores:
        store.clear_trigger()
    is_erased = poll_until(lambda: not count_copies(), ERASURE_DEADLINE_S - (time.monotonic() - start_time))
    orphan_count = sum_metric(stores, "storage_orphaned_segments_total")
    incorrect_names = list_incorrect_databases(small_cluster, [name])
    assert is_erased and orphan_count == len(stores) and not incorrect_names, f"{is_erased=}, {orphan_count=}"
