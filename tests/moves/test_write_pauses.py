"""Checks what the clients of a moving database see at the switch."""

import functools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.driver_info import DriverInfo

from harness import REGIONS, Cluster, assert_promise, wait_until
from loops import run_loops
from outcomes import Failure, capture_outcome, capture_status

MAPPER_COUNT = 6
# A tenth of the 1 s for which a move waits for a transaction that has written.
COMMIT_DELAY_S = 0.1
MAX_JUDGED_DURATION_S = 0.5
# With the loop's interval of 20 ms, about 4 MB/s.
ATTACHMENT_BYTES = 100_000
MOVE_COUNT = 3
MAX_WRITE_PAUSE_S = 3
# The builds take several seconds and write no entries, so that the move can switch while they run.
ENTRY_COUNT, INDEX_COUNT = 400_000, 50
# The move's drain must begin within the 1 s for which the update waits for the adoption at the source.
MOVE_DELAYS_S = (0.55, 0.45, 0.6, 0.35, 0.5, 0.2, 0.65, 0.0, 0.4)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("attachment_bytes", [ATTACHMENT_BYTES, 10], ids=["trigger", "control"])
def test_short_mapper_transactions_beside_a_slow_one(small_cluster: Cluster, attachment_bytes: int) -> None:
    """A move aborts no mapper transaction that commits 0.1 s after its write, while one slow transaction is open.

    Control: the inserts outside transactions are small.
    """
    client, mapper_client = small_cluster.client, small_cluster.connect_client(driver=DriverInfo("beanie"))
    failures = []

    def run_mapper_transaction(name: str, index: int) -> None:
        with mapper_client.start_session() as session:
            session.start_transaction()
            update = ({"_id": index}, {"$inc": {"count": 1}})
            if isinstance(capture_outcome(mapper_client[name].habits.update_one, *update, session=session), Failure):
                return
            write_time = time.monotonic()
            time.sleep(COMMIT_DELAY_S + index * 0.01)
            duration_s = time.monotonic() - write_time
            status = capture_status(session.commit_transaction)
            if status != "ok" and duration_s < MAX_JUDGED_DURATION_S:
                failures.append((name, round(duration_s, 2), status))

    def insert_attachment(name: str) -> None:
        client[name].attachments.insert_one({"data": os.urandom(attachment_bytes)})

    for name in (f"user_{index}" for index in range(MOVE_COUNT)):
        database = small_cluster.create_named_database(name)
        database.habits.insert_many({"_id": index} for index in range(MAPPER_COUNT))
        database.drafts.insert_one({})
        insert_attachment(name)
        functions = [functools.partial(run_mapper_transaction, name, index) for index in range(MAPPER_COUNT)]
        with (
            client.start_session() as slow_session,
            run_loops([*functions, functools.partial(insert_attachment, name)]),
        ):
            slow_session.start_transaction()
            database.drafts.insert_one({}, session=slow_session)
            client.admin.command("moveDatabase", name, toRegion=REGIONS[2])
    assert_promise(not failures, f"{len(failures)} transactions failed in {MOVE_COUNT} moves, such as {failures[:2]}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_schema_change", [True, False], ids=["trigger", "control"])
def test_write_pause_during_a_schema_change(small_cluster: Cluster, has_schema_change: bool) -> None:
    """Without a fault, no write is held for over 3 s by a move of a database that is building a schema's indexes.

    Another transaction that has written stays open. Control: the schema does not change.
    """
    client, admin = small_cluster.client, small_cluster.client.admin
    admin.command("applySchema", "journal", collections={"entries": {}})
    database = small_cluster.create_named_database(schema="journal")
    database.entries.insert_many({"_id": index, "day": index % 365} for index in range(ENTRY_COUNT))
    database.habits.insert_one({"_id": 1})
    database.drafts.insert_one({})

    def move_database(region: str, delay_s: float = 0) -> None:
        time.sleep(delay_s)
        admin.command("moveDatabase", database.name, toRegion=region)

    def has_adopted_version(version: int) -> bool:
        database.habits.find_one()
        return bool(admin.command("describeDatabase", database.name).get("schemaVersion") == version)

    # These moves open the connections and widen the windows of the source's stores.
    for region in [REGIONS[2], REGIONS[0]] * 3:
        move_database(region)
    durations_s, version = [], 1
    for round_index, move_delay_s in enumerate(MOVE_DELAYS_S if has_schema_change else MOVE_DELAYS_S[:3]):
        move_database(REGIONS[0])
        with (
            client.start_session() as slow_session,
            client.start_session() as session,
            ThreadPoolExecutor() as executor,
        ):
            slow_session.start_transaction()
            database.drafts.insert_one({}, session=slow_session)
            if has_schema_change:
                indexes = [{"key": {f"field_{round_index}_{index}": 1}, "sparse": True} for index in range(INDEX_COUNT)]
                version = admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})[
                    "version"
                ]
            move = executor.submit(move_database, REGIONS[2], move_delay_s)
            time.sleep(0 if has_schema_change else move_delay_s + 0.5)
            session.start_transaction()
            start_time = time.monotonic()
            capture_status(database.habits.update_one, {"_id": 1}, {"$inc": {"count": 1}}, session=session)
            durations_s.append(round(time.monotonic() - start_time, 2))
            move.result()
        if durations_s[-1] > MAX_WRITE_PAUSE_S:
            break
        wait_until(functools.partial(has_adopted_version, version), "the database has adopted the schema")
    assert_promise(max(durations_s) <= MAX_WRITE_PAUSE_S, f"one update was held for durations_s={durations_s}")
