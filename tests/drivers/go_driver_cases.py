"""Replays refused writes with the handshake of Go drivers that report success for a first error with a label.

Versions 1.11.0 to 2.8.0, 2.9.0 and 2.9.1 replace an error with `NoWritesPerformed` by that of the previous attempt.
"""

import asyncio
from typing import Any

import pytest
from bson import Int64

from faults.harness import PASSWORD, Cluster, Verdict, capture_status, define_case, require_condition
from faults.wire_client import Connection, Reply, create_session_id, get_code

VERSIONS = ("v1.11.0", "1.17.10", "2.8.0", "2.9.1")


async def send_insert(cluster: Cluster, version: str, fields: dict[str, Any]) -> Reply:
    connection = Connection(cluster.options.base_port, "app", PASSWORD)
    metadata = {"driver": {"name": "mongo-go-driver", "version": version}, "os": {"type": "linux"}}
    try:
        reply = await connection.run_command("admin", {"isMaster": 1, "client": metadata})
        require_condition(get_code(reply) == 0, f"the handshake succeeds, but {reply=}")
        command = {"insert": "entries", "documents": [{}], "lsid": create_session_id(), **fields}
        return await connection.run_command("user_a", command)
    finally:
        connection.close()


def judge_inserts(cluster: Cluster, role: str, isolates_home: bool) -> Verdict:
    entries = cluster.create_database(region="eu-west").entries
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
    return not discarded_errors, f"{discarded_errors=}"


@pytest.mark.slow
@define_case(region_count=2)
def check_go_insert_during_outage(cluster: Cluster) -> Verdict:
    """A Go driver gets an error that it reports for an insert whose home region is unreachable."""
    return judge_inserts(cluster, "readWrite", isolates_home=True)


@pytest.mark.slow
@define_case(region_count=2)
def check_go_insert_without_role(cluster: Cluster) -> Verdict:
    """A Go driver gets an error that it reports for an insert by a user with the role `read`."""
    return judge_inserts(cluster, "read", isolates_home=False)


@pytest.mark.slow
@define_case(region_count=2)
def check_go_insert_during_outage_control(cluster: Cluster) -> Verdict:
    """With the role `readWrite` and a reachable home region, the inserts succeed."""
    return judge_inserts(cluster, "readWrite", isolates_home=False)
