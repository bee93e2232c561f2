"""Replays rejected writes with the handshake of Go drivers that report success for a first error with a label.

Versions 1.11.0 to 2.8.0, 2.9.0 and 2.9.1 replace an error with `NoWritesPerformed` by that of the previous attempt.
"""

import asyncio
from typing import Any

import pytest
from bson import Int64

from faults.wire_client import Connection, Reply, create_session_id, get_code
from harness import PASSWORD, Cluster, require_condition
from outcomes import capture_status

VERSIONS = ("v1.11.0", "1.17.10", "2.8.0", "2.9.1")


async def send_insert(cluster: Cluster, version: str, fields: dict[str, Any]) -> Reply:
    connection = Connection(cluster.base_port, "app", PASSWORD)
    metadata = {"driver": {"name": "mongo-go-driver", "version": version}, "os": {"type": "linux"}}
    try:
        reply = await connection.run_command("admin", {"isMaster": 1, "client": metadata})
        require_condition(get_code(reply) == 0, f"the handshake succeeds, but {reply=}")
        command = {"insert": "entries", "documents": [{}], "lsid": create_session_id(), **fields}
        return await connection.run_command("user_a", command)
    finally:
        connection.close()


def assert_inserts(cluster: Cluster, role: str, isolates_home: bool) -> None:
    entries = cluster.create_named_database(region="eu-west").entries
    cluster.create_user("app", role, "user_*").user_a.entries.find_one()
    if isolates_home:
        cluster.run_cli("cluster", "isolate", "eu-west")
        require_condition(capture_status(entries.find_one) != "ok", "the front has detected the outage")
    fields_by_kind: dict[str, dict[str, Any]] = {
        "single": {},
        "retryable": {"txnNumber": Int64(1)},
        "transaction": {"txnNumber": Int64(1), "startTransaction": True, "autocommit": False},
    }
    expects_success, discarded_errors = role == "readWrite" and not isolates_home, []
    for version in VERSIONS:
        for kind, fields in fields_by_kind.items():
            reply = asyncio.run(send_insert(cluster, version, fields))
            code = get_code(reply)
            require_condition(code == 0 if expects_success else code > 0, f"{expects_success=}, but {reply=}")
            if "NoWritesPerformed" in reply.get("errorLabels", []):
                discarded_errors.append((version, kind, code))
    assert not discarded_errors, f"{discarded_errors=}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("isolates_home", [True, False], ids=["trigger", "control"])
def test_go_insert_during_outage(small_cluster: Cluster, isolates_home: bool) -> None:
    """A Go driver gets an error that it reports for an insert whose home region is unreachable.

    Control: with the role `readWrite` and a reachable home region, the inserts succeed.
    """
    assert_inserts(small_cluster, "readWrite", isolates_home)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_go_insert_without_role(small_cluster: Cluster) -> None:
    """A Go driver gets an error that it reports for an insert by a user with the role `read`."""
    assert_inserts(small_cluster, "read", isolates_home=False)
