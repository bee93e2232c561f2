"""Checks log corruption, slow and full disks, and the first start of a region.

Needs `cc` on PATH, and a build of f3f6b10 in HEARTHDB_0_1_0.
"""

import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from pymongo.collection import Collection

from faults.disk_faults import ManagedNode, list_stores, wait_until_ready
from harness import REGIONS, Cluster, Document, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status, is_rejection
from scenarios.journals import create_journals, list_log_frames, start_with_fault_shim
from scenarios.operations import create_databases, create_deployment, read_ids, replace_initial_stores, require_success

SMALL_MEMORY_BUDGET = ("--set", f"storage.memory_budget_bytes={64 << 20}")


@pytest.mark.slow
@pytest.mark.parametrize("was_sole_voter", [True, False], ids=["trigger", "control"])
def test_corrupt_log_of_former_sole_voter(small_cluster: Cluster, was_sole_voter: bool) -> None:
    """Two healthy peers repair the corrupt log of a store whose last checkpoint dates from its time as sole voter.

    Flip a bit in the log of one of three healthy stores. Remove its log only if its error message says so.

    Control: two healthy peers repair the corrupt log of a store that has never been a sole voter.
    """
    *other_stores, store = stores = list_stores(small_cluster)
    journals = create_journals(small_cluster, 4)
    time.sleep(1)
    small_cluster.kill_running_nodes(*(node.name for node in stores))
    if was_sole_voter:
        store.start_as_survivor(other_stores)
        require_condition(wait_until_ready([store]), "the survivor is ready")
        for journal in journals:
            journal.update_one({"_id": "first"}, {"$set": {"version": 2}})
        time.sleep(1)
        is_written = poll_until(lambda: not store.read_metric("hearthdb_storage_unwritten_bytes"), 60)
        require_condition(is_written, "the survivor has written its checkpoints")
        for node in other_stores:
            shutil.rmtree(node.data_directory)
    else:
        store.start()
    for node in other_stores:
        node.start()
    is_healthy = poll_until(lambda: small_cluster.run_cli("status", "--check", check=False) == "ok", 60, 0.3)
    require_condition(is_healthy and wait_until_ready(stores), "all three stores are healthy")
    for journal in journals * 20:
        journal.insert_one({})
    store.kill()
    path, offset = list_log_frames(store)[-3]
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset + 36)[0] ^ 1]), offset + 36)
    store.start()
    poll_until(lambda: small_cluster.processes[-1].poll() is not None or store.is_ready(), 30)
    is_ready, rejections = store.is_ready(), store.find_log_lines("remove worker-0/log")
    if rejections:
        shutil.rmtree(path.parent)
        store.start()
        time.sleep(5)
    document_counts = [capture_outcome(journal.count_documents, {}, maxTimeMS=5000) for journal in journals]
    peer_exit_codes = [node.process and node.process.poll() for node in other_stores]
    assert is_ready and document_counts == [21] * 4, (
        f"{is_ready=}, {rejections=}, 21 acknowledged inserts each, {document_counts=}, {peer_exit_codes=}"
    )


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("sync_delay_ms", [500, 0], ids=["trigger", "control"])
def test_moves_beside_slow_disk(small_cluster: Cluster, sync_delay_ms: int) -> None:
    """Moves of 4 MB into a busy region succeed although one of its three stores needs 500 ms for each log sync.

    Delay the log syncs of one store, write up to 5 MB/s to each of six databases, and move six others there.

    Control: Moves of 4 MB into a busy region without a slow disk succeed.
    """
    store = ManagedNode(small_cluster, f"{REGIONS[0]}-store-0", has_fault_shim=True)
    store.kill()
    store.start()
    require_condition(wait_until_ready([store]), "the store is ready")
    journals, names = create_journals(small_cluster, 6), [f"moved_{index}" for index in range(6)]
    for name in names:
        small_cluster.create_named_database(name, REGIONS[1]).journal.insert_many(
            {"body": os.urandom(10_000)} for _ in range(400)
        )
    if sync_delay_ms:
        store.set_fault("sync", -sync_delay_ms, ".log")
    stop_event = threading.Event()

    def replace_documents(journal: Collection[Document]) -> None:
        while not stop_event.wait(0.04):
            capture_status(journal.replace_one, {"_id": "first"}, {"body": os.urandom(200_000)})

    def move_database(name: str) -> str | Failure:
        with pymongo.timeout(40):
            return capture_status(small_cluster.client.admin.command, "moveDatabase", name, toRegion=REGIONS[0])

    with ThreadPoolExecutor(12) as executor:
        try:
            executor.map(replace_documents, journals)
            time.sleep(3)
            statuses = list(executor.map(move_database, names))
        finally:
            stop_event.set()
    failures = [status for status in statuses if status != "ok"]
    assert not failures, f"{len(failures)} of 6 moves failed: {failures[:1]}"


@pytest.mark.parametrize(
    "port_error", [pytest.param(40, id="trigger"), pytest.param(0, id="control", marks=pytest.mark.slow)]
)
def test_added_region_with_corrected_address(small_cluster: Cluster, port_error: int) -> None:
    """A new region serves after add-region has succeeded with a wrong address, and again with the corrected one.

    Start the stores, and run add-region with one store's port off by `port_error`, then with the correct one.

    Control: a new region serves after add-region has succeeded twice with the correct addresses.
    """
    deployment = create_deployment(small_cluster)
    names = deployment.define_region(REGIONS[1])
    deployment.write_configuration()
    deployment.start_nodes(names)
    first_path, port = deployment.directory / "first.toml", deployment.ports[names[2]]
    first_path.write_text(deployment.configuration_path.read_text().replace(f":{port}", f":{port + port_error}"))
    deployment.run_cli("add-region", REGIONS[1], "--config", first_path, "--timeout-seconds", 5)
    require_success(deployment, "add-region", REGIONS[1], "--config", deployment.configuration_path)
    deployment.wait_until_ready(names[0], 20)
    with pymongo.timeout(15):
        status = capture_status(create_databases, deployment.create_client(), ["user_a"], REGIONS[1])
    description = f"{status=}, /ready={deployment.get_readiness(names[0])}"
    assert status == "ok", description


@pytest.mark.parametrize(
    "starts_initial_members",
    [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)],
)
def test_empty_initial_members_and_empty_catalog(small_cluster: Cluster, starts_initial_members: bool) -> None:
    """Empty initial members that start together with an empty catalog do not create their running region again.

    Replace the initial stores, and erase their disks and the catalog's while the new stores keep running.

    Control: an empty catalog recovers the databases of a region whose initial members have been replaced.
    """
    deployment, names = create_deployment(small_cluster), [f"user_{index}" for index in range(4)]
    create_databases(deployment.create_client(), names)
    initial_members = replace_initial_stores(deployment)
    catalog_nodes, fronts = deployment.list_nodes("catalog"), deployment.list_nodes("front")
    deployment.stop_nodes(catalog_nodes + fronts)
    deployment.erase_disks(initial_members + catalog_nodes)
    deployment.start_nodes((initial_members if starts_initial_members else []) + catalog_nodes + fronts)
    deployment.run_init("--catalog")
    deployment.wait_until_healthy(20)
    time.sleep(5)
    client = deployment.create_client()
    ids = [read_ids(client[name].entries) for name in names]
    errors = [line[:160] for name in deployment.processes for line in deployment.read_log(name) if "error: " in line]
    description = f"{ids=}, stores={deployment.get_store_states()}, {errors=}"
    assert ids == [[name] for name in names], description


@pytest.mark.slow
@pytest.mark.parametrize("role", ["catalog", "store"], ids=["trigger", "control"])
def test_status_with_full_catalog_disks(small_cluster: Cluster, role: str) -> None:
    """`status --check` fails while full disks of the catalog nodes make createDatabase fail.

    Control: `status --check` fails while full disks of the stores make inserts fail.
    """
    journal = create_journals(small_cluster, 1)[0]
    for node in [ManagedNode(small_cluster, node.name) for node in small_cluster.list_nodes() if node.role == role]:
        node.kill()
        node.start("--set", f"storage.min_free_disk_bytes={1 << 50}")
    time.sleep(6)
    with pymongo.timeout(20):
        if role == "catalog":
            write_status = capture_status(small_cluster.create_named_database, "user_new")
        else:
            write_status = capture_status(journal.insert_one, {})
    require_condition(is_rejection(write_status, "disk"), f"the write is refused for a full disk, but {write_status=}")
    check_status = small_cluster.run_cli("status", "--check", check=False)
    assert check_status != "ok", f"{write_status=}, {check_status=}"


@pytest.mark.slow
@pytest.mark.parametrize("keeps_flag", [True, False], ids=["trigger", "control"])
def test_upgrade_with_stale_lost_nodes(small_cluster: Cluster, keeps_flag: bool) -> None:
    """A --lost-nodes that 0.1.0 has carried out loses no commit at the first start after the upgrade.

    On 0.1.0, override and rebuild two stores. For the upgrade, the survivor stops first and starts first.

    Control: the same upgrade without --lost-nodes loses no commit.
    """
    require_condition("HEARTHDB_0_1_0" in os.environ, "HEARTHDB_0_1_0 names a build of f3f6b10")
    deployment = create_deployment(small_cluster, binary=os.path.abspath(os.environ["HEARTHDB_0_1_0"]))
    *lost_stores, survivor = stores = deployment.initial_members[REGIONS[0]]
    time.sleep(2)
    deployment.stop_nodes(stores)
    deployment.erase_disks(lost_stores)
    deployment.start_survivor(survivor, lost_stores)
    require_condition(deployment.wait_until_ready(survivor), "the survivor is ready")
    deployment.start_nodes(lost_stores)
    time.sleep(5)
    require_condition(all(map(deployment.wait_until_ready, stores)), "the lost stores are rebuilt")
    client, names = deployment.create_client(), [f"user_{index}" for index in range(12)]
    create_databases(client, names)
    deployment.stop_nodes([survivor], signal.SIGTERM)
    for name in names:
        client[name].entries.insert_one({"_id": "last"})
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = small_cluster.binary
    deployment.start_nodes([name for name in deployment.arguments if name not in stores])
    if keeps_flag:
        deployment.start_with_removed_flag(survivor, lost_stores)
    else:
        deployment.start_node(survivor)
    time.sleep(10)
    deployment.start_nodes(lost_stores)
    require_condition(deployment.wait_until_healthy(), "the upgraded cluster is healthy")
    client = deployment.create_client()
    missing_count = sum(client[name].entries.find_one({"_id": "last"}) is None for name in names)
    assert missing_count == 0, f"{missing_count} of 12 acknowledged inserts are missing"


@pytest.mark.cluster_settings(arguments=SMALL_MEMORY_BUDGET)
@pytest.mark.parametrize(
    "path_substring",
    [pytest.param("/engine", id="trigger"), pytest.param("worker-", id="control", marks=pytest.mark.slow)],
)
def test_stalled_checkpoints(small_cluster: Cluster, path_substring: str) -> None:
    """All databases stay writable while the syncs of one store's checkpoints block and those of its log complete.

    Block one store's syncs of `path_substring`. Count the databases that accept a write 12 to 20 s later.

    Control: all databases stay writable while all syncs of one store block.
    """
    store = start_with_fault_shim(small_cluster)[0]
    journals = create_journals(small_cluster, 12)
    store.set_fault("sync", 0, path_substring)
    start_time = time.monotonic()

    def is_writable(journal: Collection[Document]) -> bool:
        success_time = start_time
        while time.monotonic() < start_time + 20:
            with pymongo.timeout(3):
                if capture_status(journal.replace_one, {"_id": "first"}, {"body": os.urandom(100_000)}) == "ok":
                    success_time = time.monotonic()
            time.sleep(0.05)
        return success_time > start_time + 12

    with ThreadPoolExecutor(len(journals)) as executor:
        writable_count = sum(executor.map(is_writable, journals))
    check_status = small_cluster.run_cli("status", "--check", check=False)
    description = f"{writable_count=} of 12, is_ready={store.is_ready()}, {check_status=}"
    assert writable_count == len(journals), description
