"""Change streams across moves, crashes and restores, and the bounds of the history."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, Database, run_cluster, run_hearthdb, wait_until


def find_leader(database: Database) -> str:
    admin = database.client.admin
    description = admin.command("describeDatabase", database.name)
    shards = admin.command("describeRegion", description["region"])["shards"]
    return str(next(shard["leader"] for shard in shards if shard["id"] == description["shard"]))


def test_deliver_each_commit_once_across_a_move_and_crashes(private_cluster: Cluster) -> None:
    database = private_cluster.create_database()
    database.counters.insert_one({"_id": 1, "count": 0})
    stream = private_cluster.connect_client("ap-south")[database.name].counters.watch()
    is_finished = threading.Event()
    counts: list[int] = []

    def increment_counter() -> None:
        while not is_finished.wait(0.005):
            with database.client.start_session() as session:
                session.with_transaction(
                    lambda session: database.counters.update_one({}, {"$inc": {"count": 1}}, session=session)
                )

    def read_counts() -> None:
        for event in stream:
            if event["operationType"] == "update":
                counts.append(event["updateDescription"]["updatedFields"]["count"])

    def wait_for_events() -> None:
        expected_count = len(counts) + 10
        wait_until(lambda: len(counts) >= expected_count or reader.done(), "the stream has advanced")

    with ThreadPoolExecutor() as executor:
        reader, writers = executor.submit(read_counts), [executor.submit(increment_counter) for _ in range(2)]
        try:
            wait_for_events()
            private_cluster.kill_nodes(find_leader(database))
            wait_for_events()
            database.client.admin.command("moveDatabase", database.name, toRegion="eu-west")
            for front in private_cluster.list_nodes("front", "ap-south"):
                wait_for_events()
                private_cluster.kill_nodes(front.name)
                wait_for_events()
                private_cluster.restart_node(front.name)
            is_finished.set()
            for writer in writers:
                writer.result()
            (counter,) = database.counters.find()
            wait_until(lambda: len(counts) >= counter["count"] or reader.done(), "the stream has caught up")
        finally:
            is_finished.set()
            database.counters.drop()
        reader.result()
    assert counts == list(range(1, counter["count"] + 1))


def test_bound_and_erase_the_history_and_invalidate_at_a_restore(tmp_path: Path) -> None:
    with run_cluster(["us-east"], ["--set", f"limits.max_database_bytes={4 << 20}"]) as cluster:
        database = cluster.create_database()
        stream = database.entries.watch(max_await_time_ms=10)

        def is_history_lost(token: object) -> bool:
            try:
                database.command("aggregate", 1, pipeline=[{"$changeStream": {"resumeAfter": token}}], cursor={})
            except OperationFailure as error:
                assert error.code == 286
                return True
            return False

        tokens = []
        for index in range(100):
            database.entries.replace_one({"_id": 1}, {"index": index, "text": "x" * 100_000}, upsert=True)
            assert stream.next()["fullDocument"]["index"] == index
            tokens.append(stream.resume_token)
        wait_until(lambda: is_history_lost(tokens[85]), "the history is trimmed to 1 MiB")
        assert not is_history_lost(tokens[92])

        database.command("compact", "entries")
        assert is_history_lost(tokens[98]) and stream.try_next() is None

        backup_path = tmp_path / "backup"
        lagging = database.entries.watch()
        database.entries.insert_one({})
        stream.next()
        run_hearthdb("backup", "--uri", cluster.get_uri(), "--output", backup_path, database.name)
        run_hearthdb("restore", "--uri", cluster.get_uri(), "--input", backup_path, "--drop")
        with pytest.raises(OperationFailure, match="replaced by a restore"):
            lagging.next()
        drop, invalidation = stream
        assert [drop["operationType"], invalidation["operationType"]] == ["drop", "invalidate"]
        with pytest.raises(OperationFailure, match="did not record its changes"):
            database.entries.watch(start_after=invalidation["_id"])
