"""Checks mongorestore into a schema with a TTL."""

import subprocess

import pytest

from documents import get_time
from harness import Cluster, poll_until, require_condition


@pytest.mark.slow
@pytest.mark.parametrize("schema_ttl_s", [3600, 86_400], ids=["trigger", "control"])
def test_mongorestore_under_shorter_ttl(small_cluster: Cluster, schema_ttl_s: int) -> None:
    """A successful mongorestore keeps its documents, although the target's schema has a shorter TTL than the dump.

    Control: the same with equal TTLs.
    """
    events, directory = small_cluster.create_named_database().events, small_cluster.temporary_directory / "dump"
    events.create_index("at", expireAfterSeconds=86_400)
    events.insert_many([{"at": get_time(-7200)} for _ in range(100)])
    index = {"key": {"at": 1}, "name": "at_1", "expireAfterSeconds": schema_ttl_s}
    small_cluster.client.admin.command("applySchema", "app", collections={"events": {"indexes": [index]}})
    restored_events = small_cluster.create_named_database("user_b", schema="app").events

    def run_tool(*arguments: object) -> int:
        command = [*map(str, arguments), "--uri", small_cluster.get_uri()]
        return subprocess.run(command, capture_output=True, timeout=60, check=False).returncode

    require_condition(run_tool("mongodump", "--db", "user_a", "--out", directory) == 0, "mongodump succeeds")
    exit_code = run_tool("mongorestore", "--db", "user_b", "--dir", directory / "user_a")
    has_loss = poll_until(lambda: restored_events.count_documents({}) < 100, 4)
    description = f"{exit_code=}; {restored_events.count_documents({})} of 100 documents remain"
    assert exit_code != 0 or not has_loss, description
