# mypy: disable-error-code="arg-type, index, misc, union-attr"
"""Checks of power losses and clocks that found no bug. Needs `cc` on PATH, x86-64, and TMPDIR on a tmpfs.

Environment: SEED, DURATION_S, STORE_COUNT.
"""

import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from typing import Any

import pytest
from pymongo import IndexModel, ReturnDocument
from pymongo.client_session import ClientSession

from bootstrap import start_cluster_init
from faults.disk_faults import wait_until_ready
from faults.machines import Machine, build_shim, kill_machines, start_machines
from harness import REGIONS, Cluster, poll_until, require_condition
from outcomes import Failure, capture_outcome, capture_status
from scenarios.overrides import find_leader
from scenarios.power_losses import DURATION_S, GENERATOR


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--stores", os.environ.get("STORE_COUNT", "3"), "--store-threads", "2"))
@pytest.mark.own_process
def test_power_loss_during_first_start(small_cluster: Cluster) -> None:
    """A cluster that loses power during `hearthdb init` serves after the next start and another `init`."""
    machines, deadline, round_count = start_machines(small_cluster), time.monotonic() + DURATION_S, 0
    disk_machines = [machine for machine in machines if machine.data_directory]
    while time.monotonic() < deadline:
        round_count += 1
        kill_machines(machines)
        for machine in disk_machines:
            shutil.rmtree(machine.data_directory)
            machine.mark_all_durable()
        for _ in range(GENERATOR.randint(1, 3)):
            victim = GENERATOR.choice(disk_machines)
            victim.set_trigger(
                GENERATOR.choice(["before", "after"]), *GENERATOR.choice([(3, "*"), (5, "*.log"), (15, "*.log")])
            )
            for machine in machines:
                machine.start()
            init = start_cluster_init(small_cluster)
            # The victim must create its groups, which `hearthdb init` requests after it has listened for 2 s.
            poll_until(lambda victim=victim: victim.process.poll() is not None, 4.5, 0.0005)
            kill_machines(machines)
            init.kill()
            for machine in machines:
                machine.discard_unsynced_writes(GENERATOR)
        for machine in machines:
            machine.start()
        init = start_cluster_init(small_cluster)
        if not wait_until_ready(machines, 40):
            shutil.copytree(
                small_cluster.directory / "logs", os.environ.get("LOG_DIRECTORY", "logs"), dirs_exist_ok=True
            )
            pytest.fail(
                f"{round_count=}, "
                f"{[(node.name, node.process.poll(), node.fetch_endpoint('/ready')) for node in machines]}"
            )
        client = small_cluster.connect_client()
        for index in range(8):
            client.admin.command("createDatabase", f"user_{index}", region=REGIONS[0])
            client[f"user_{index}"].notes.insert_one({"_id": 0})
        client.close()
        init.kill()
    print(f"{round_count=}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.own_process
def test_clock_steps(small_cluster: Cluster) -> None:
    """Beside clock steps, moves and power losses, writes apply once, timestamps increase and revocations hold."""
    machines = start_machines(small_cluster)
    wait_until_ready(machines)
    small_cluster.create_named_database().counters.insert_one({"_id": 0, "count": 0})
    deadline, documents, counts = time.monotonic() + DURATION_S, [], Counter[Any]()
    update = {"$inc": {"count": 1}, "$currentDate": {"time": {"$type": "timestamp"}}}
    clients = [small_cluster.connect_client(region) for region in REGIONS]

    def increment_counter() -> None:
        client = GENERATOR.choice(clients)

        def run_update(session: ClientSession) -> object:
            return client.user_a.counters.find_one_and_update(
                {}, update, return_document=ReturnDocument.AFTER, session=session
            )

        with client.start_session() as session:
            arguments = GENERATOR.choice([(run_update, session), (session.with_transaction, run_update)])
            outcome = capture_outcome(*arguments)
        if isinstance(outcome, Failure):
            counts["unknown outcomes"] += 1
        else:
            documents.append(outcome)
        time.sleep(0.02)

    def step_clock() -> None:
        offsets_s = [0, 2, -2, 3600, -3600, 3e7, -3e7, 100 - time.time(), 2e9]
        GENERATOR.choice(machines).set_wall_clock_offset(GENERATOR.choice(offsets_s))
        counts["clock steps"] += 1
        time.sleep(0.05)

    def move_database() -> None:
        region = GENERATOR.choice(REGIONS)
        counts["moves"] += (
            capture_status(small_cluster.client.admin.command, "moveDatabase", "user_a", toRegion=region) == "ok"
        )
        time.sleep(2)

    def cycle_power() -> None:
        store = GENERATOR.choice([machine for machine in machines if machine.role == "store"])
        store.kill()
        store.discard_unsynced_writes(GENERATOR)
        store.set_uptime(GENERATOR.choice([0.2, 5, 3e7]))
        store.start()
        wait_until_ready([store])
        counts["power losses"] += 1
        time.sleep(0.5)

    def revoke_user() -> None:
        name = f"reader_{counts['revocations']}"
        counts["revocations"] += 1
        with small_cluster.create_user(name, "read", "user_a") as client:
            client.user_a.counters.find_one()
            small_cluster.client.admin.command("dropUser", name)
            counts["late revocations"] += not poll_until(
                lambda: capture_status(client.user_a.counters.find_one) != "ok", 10
            )

    def repeat_action(action: Callable[[], object]) -> None:
        while time.monotonic() < deadline:
            action()

    actions = [step_clock, move_database, cycle_power, revoke_user, *[increment_counter] * 8]
    threads = [threading.Thread(target=repeat_action, args=[action]) for action in actions]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    documents.sort(key=lambda document: document["count"])
    disorder_count = sum(a["count"] == b["count"] or a["time"] >= b["time"] for a, b in pairwise(documents))
    excess_count = small_cluster.client.user_a.counters.find_one()["count"] - len(documents)
    is_correct = (
        not disorder_count and 0 <= excess_count <= counts["unknown outcomes"] and not counts["late revocations"]
    )
    assert is_correct, f"{len(documents)} writes, {disorder_count=}, {excess_count=}, {dict(counts)}"


@pytest.mark.slow
@pytest.mark.own_process
def test_power_loss_during_backup(small_cluster: Cluster) -> None:
    """After a power loss, a backup file exists if the command succeeded, and is complete if it exists."""
    small_cluster.create_named_database().notes.insert_many({"body": os.urandom(10_000)} for _ in range(300))
    disk, outcomes = Machine(small_cluster, f"{REGIONS[0]}-store-0"), Counter[Any]()
    disk.data_directory = small_cluster.temporary_directory / "backups"
    environment = os.environ | {
        "LD_PRELOAD": build_shim(small_cluster, "disk"),
        "POWER_STATE_DIRECTORY": str(disk.state_directory),
    }
    for _ in range(30):
        disk.mark_all_durable()
        disk.set_trigger(GENERATOR.choice(["before", "after"]), 35, "*")
        path = disk.data_directory / "backup"
        command = [small_cluster.binary, "backup", "--all", "--output", path, "--dir", small_cluster.directory]
        exit_code = subprocess.run(command, env=environment, capture_output=True, check=False).returncode
        disk.discard_unsynced_writes(GENERATOR)
        status = (
            small_cluster.run_cli("restore", "--input", path, "--drop", check=False) if path.exists() else "missing"
        )
        outcomes[exit_code, status] += 1
        shutil.rmtree(disk.data_directory)
    assert set(outcomes) <= {(0, "ok"), (-9, "ok"), (-9, "missing")}, f"{dict(outcomes)}"


SHORT_RETENTION = ("--set", "storage.erasure_deadline_seconds=15")


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=SHORT_RETENTION)
@pytest.mark.parametrize("is_log_synced", [False, True], ids=["trigger", "control"])
def test_power_loss_after_snapshot_installation(small_cluster: Cluster, is_log_synced: bool) -> None:
    """A region that loses power and one disk just after another store has installed a snapshot serves once all are up.

    Control: a region that loses power and one disk after another store has caught up serves once all are up.
    """
    stores = start_machines(small_cluster, ["store"])
    require_condition(wait_until_ready(stores), "the stores are ready")
    _, failed_store, lagging_store = stores
    notes = small_cluster.create_named_database().notes
    lagging_store.kill()
    # Exceeds the log's retention, which is 70% of storage.erasure_deadline_seconds.
    for index in range(20):
        notes.insert_one({"_id": index})
        time.sleep(1)
    lagging_store.start()
    if is_log_synced:
        require_condition(wait_until_ready(stores), "the store has caught up")
    else:
        poll_until(lambda: lagging_store.find_log_lines("installed a snapshot"), 20, 0.0002)
    kill_machines([lagging_store, *stores])
    require_condition(lagging_store.find_log_lines("installed a snapshot"), "the store has installed a snapshot")
    for store in stores:
        store.discard_unsynced_writes(random.Random(), keep_probabilities=[0])
    shutil.rmtree(failed_store.data_directory)
    failed_store.mark_all_durable()
    for store in stores:
        store.start()
    is_ready = wait_until_ready(stores, 45)
    document_count = capture_outcome(notes.count_documents, {})
    discarded_count = len(lagging_store.find_log_lines("the log does not continue"))
    actual = f"{discarded_count=}, {document_count=}, ready={[store.fetch_endpoint('/ready') for store in stores]}"
    assert is_ready and document_count == 20, actual


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--set", "storage.erasure_deadline_seconds=4"))
@pytest.mark.own_process
def test_power_loss_during_log_rewrite(small_cluster: Cluster) -> None:
    """A store that loses power while it rewrites entries that cannot commit keeps its replicas."""
    stores = start_machines(small_cluster, ["store"])
    require_condition(wait_until_ready(stores), "the stores are ready")
    notes, round_count = small_cluster.create_named_database().notes, 8
    for index in range(round_count):
        notes.insert_one({"_id": index, "is_acknowledged": True})
        [leader] = [store for store in stores if store.name == find_leader(small_cluster)]
        followers = [store for store in stores if store is not leader]
        for follower in followers:
            assert follower.process
            follower.process.send_signal(signal.SIGSTOP)
        capture_outcome(notes.database.command, "insert", "notes", documents=[{}], maxTimeMS=500)
        # Segments expire after 2.8 s.
        time.sleep(1.5)
        leader.set_trigger(GENERATOR.choice(["before", "after"]), 20, "*")
        time.sleep(2)
        kill_machines([leader, *followers])
        leader.clear_trigger()
        for store in stores:
            store.discard_unsynced_writes(GENERATOR)
            store.start()
        if not wait_until_ready(stores, 45):
            pytest.fail(f"the stores are not ready after round {index}")
    document_count = notes.count_documents({"is_acknowledged": True})
    discarded_count = sum(len(store.find_log_lines("the log does not continue")) for store in stores)
    assert (document_count, discarded_count) == (round_count, 0), f"{document_count=}, {discarded_count=}"


@pytest.mark.slow
@pytest.mark.own_process
def test_clock_steps_during_index_builds(small_cluster: Cluster) -> None:
    """Indexes and counts match the documents if clock steps restart index builds and statistics beside writes."""
    stores = start_machines(small_cluster, ["store"])
    wait_until_ready(stores)
    notes, deadline, counts = small_cluster.create_named_database().notes, time.monotonic() + DURATION_S, Counter[Any]()
    notes.insert_many({"_id": index, "a": index, "b": [index, -1]} for index in range(40_000))

    def write_notes(stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            index = random.randrange(40_000)
            notes.replace_one({"_id": index}, {"a": index + random.random(), "b": [random.random(), -1]}, upsert=True)
            notes.delete_one({"_id": random.randrange(40_000)})
            notes.estimated_document_count()

    def step_clocks() -> None:
        for _ in range(GENERATOR.randint(1, 8)):
            time.sleep(GENERATOR.uniform(0, 0.1))
            offset_s = GENERATOR.uniform(-1e6, 1e6)
            for store in stores:
                store.set_wall_clock_offset(offset_s)

    while time.monotonic() < deadline:
        stop_event = threading.Event()
        threads = [threading.Thread(target=write_notes, args=[stop_event]) for _ in range(2)]
        threads.append(threading.Thread(target=step_clocks))
        for thread in threads:
            thread.start()
        status = capture_status(notes.create_indexes, [IndexModel("a", unique=True), IndexModel("b")])
        stop_event.set()
        for thread in threads:
            thread.join()
        expected = sorted(document["a"] for document in notes.find().hint("_id_"))
        actual = [document["a"] for document in notes.find({"a": {"$gte": 0}}, {"_id": 0, "a": 1}).sort("a")]
        sizes = {len(expected), notes.count_documents({"b": -1}), notes.estimated_document_count()}
        if status != "ok" or actual != expected or len(sizes) > 1:
            pytest.fail(f"{status=}, {len(actual)=}, {sizes=}, {dict(counts)}")
        notes.drop_indexes()
        counts["builds"] += 1
    print(f"{dict(counts)}")
