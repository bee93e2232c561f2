"""Checks mongorestore into a schema with a TTL."""

import subprocess

import pytest

from faults.harness import Cluster, Verdict, define_case, get_time, require_condition, wait_until


def run_mongorestore_under_ttl(cluster: Cluster, schema_ttl_s: int) -> Verdict:
    events, directory = cluster.create_database().events, cluster.temporary_directory / "dump"
    events.create_index("at", expireAfterSeconds=86_400)
    events.insert_many([{"at": get_time(-7200)} for _ in range(100)])
    index = {"key": {"at": 1}, "name": "at_1", "expireAfterSeconds": schema_ttl_s}
    cluster.client.admin.command("applySchema", "app", collections={"events": {"indexes": [index]}})
    restored_events = cluster.create_database("user_b", schema="app").events

    def run_tool(*arguments: object) -> int:
        command = [*map(str, arguments), "--uri", cluster.get_uri()]
        return subprocess.run(command, capture_output=True, timeout=60, check=False).returncode

    require_condition(run_tool("mongodump", "--db", "user_a", "--out", directory) == 0, "mongodump succeeds")
    exit_code = run_tool("mongorestore", "--db", "user_b", "--dir", directory / "user_a")
    has_loss = wait_until(lambda: restored_events.count_documents({}) < 100, 4)
    return (
        exit_code != 0 or not has_loss,
        f"{exit_code=}; {restored_events.count_documents({})} of 100 documents remain",
    )


@pytest.mark.slow
@define_case()
def check_mongorestore_under_shorter_ttl(cluster: Cluster) -> Verdict:
    """A successful mongorestore keeps its documents, although the target's schema has a shorter TTL than the dump."""
    return run_mongorestore_under_ttl(cluster, schema_ttl_s=3600)


@pytest.mark.slow
@define_case()
def check_mongorestore_under_shorter_ttl_control(cluster: Cluster) -> Verdict:
    """The same with equal TTLs."""
    return run_mongorestore_under_ttl(cluster, schema_ttl_s=86_400)
