"""Retries of commits and writes whose first attempt precedes an upgrade from 0.4.0, which HEARTHDB_0_4_0 names."""

import os

import pytest
from bson import Int64
from pymongo.client_session import ClientSession

from harness import BINARY_PATH, Database, Document, run_cluster, run_hearthdb, wait_until

pytestmark = [pytest.mark.slow, pytest.mark.timeout(600)]
SESSION_COUNT = 40
MODIFICATION: Document = {"findAndModify": "counters", "query": {"_id": 0}, "update": {"$inc": {"count": 1}}}
INCREMENT: Document = {"update": "counters", "updates": [{"q": {"_id": 0}, "u": {"$inc": {"count": 1}}}]}


def repeat_request(database: Database, command: Document, session: ClientSession) -> Document:
    """Sends `command` until the restarted nodes answer it, and returns the fields of its result."""

    def try_request() -> Document | None:
        reply = database.command(dict(command), session=session, check=False)
        return reply if reply["ok"] or reply["code"] not in {6, 91, 133, 189, 262, 10107, 11602} else None

    reply = wait_until(try_request, f"{command} is answered")
    return {name: reply.get(name) for name in ["ok", "code", "n", "value"]}


def test_answer_retries_across_the_finalization_and_a_move() -> None:
    old_binary = os.environ["HEARTHDB_0_4_0"]
    with run_cluster(["us-east", "eu-west"], binary=old_binary) as cluster:
        created = cluster.create_database()
        created.counters.insert_one({"_id": 0, "count": 0, "text": "x" * 200})
        # Raw commands are not pinned to the front of their transaction.
        client = cluster.connect_client(front_index=0)
        database, admin = client[created.name], client.admin
        sessions = [client.start_session() for _ in range(SESSION_COUNT)]
        latest_requests: dict[int, tuple[Database, Document, Document]] = {}
        request_count = 0

        def run_stage(number: int, step: int) -> None:
            """Repeats each session's latest request, and then sends a new one in every `step`th session."""
            nonlocal request_count
            for index, (target, command, expected) in latest_requests.items():
                assert repeat_request(target, command, sessions[index]) == expected, f"{number=} {command=}"
            for index in range(0, SESSION_COUNT, step):
                target, command = database, {**[MODIFICATION, INCREMENT][index // 12 % 2], "txnNumber": Int64(number)}
                if (index + number) % 3 == 0:
                    fields = {"txnNumber": Int64(number), "autocommit": False}
                    reply = database.command({**command, **fields, "startTransaction": True}, session=sessions[index])
                    target, command = admin, {"commitTransaction": 1, **fields, "recoveryToken": reply["recoveryToken"]}
                latest_requests[index] = (target, command, repeat_request(target, command, sessions[index]))
                assert latest_requests[index][2]["ok"], latest_requests[index]
                request_count += 1
            assert database.counters.distinct("count") == [request_count]

        def restart_nodes() -> None:
            for node in cluster.list_nodes():
                cluster.restart_node(node.name, BINARY_PATH)
                cluster.get_node(node.name).fetch_endpoint("/ready")
            database.counters.find_one()

        run_stage(1, step=1)
        restart_nodes()
        run_stage(2, step=2)
        assert run_hearthdb("upgrade", "finalize", "--dir", cluster.directory).stdout == "clusterVersion: 5\n"
        wait_until(
            lambda: {node["clusterVersion"] for node in admin.command("describeNodes")["nodes"]} == {5},
            "all nodes have the new version",
        )
        run_stage(3, step=3)
        admin.command("moveDatabase", database.name, toRegion="eu-west")
        run_stage(5, step=4)
        restart_nodes()
        run_stage(6, step=5)
