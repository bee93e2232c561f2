"""The audit log has every control command with its options."""

import os
import signal
import time
from datetime import UTC, datetime

import pytest
from pymongo.errors import OperationFailure

from audit_log import list_audit_records
from harness import (
    assert_promise,
    require_condition,
    run_small_cluster,
    wait_until,
)

CASES = ["trigger", "control"]


@pytest.mark.slow
@pytest.mark.known_issue("The audit log omits a restore's time")
@pytest.mark.parametrize("field_name", ["atTime", "as"], ids=CASES)
def test_audit_record_has_the_options_of_a_restore(field_name: str) -> None:
    with run_small_cluster() as cluster:
        at_time = datetime(2021, 2, 3, 4, 5, 6, tzinfo=UTC)
        with pytest.raises(OperationFailure):
            cluster.client.admin.command({"restoreDatabase": "user_a", "atTime": at_time, "as": "user_b"})
        (record,) = wait_until(lambda: list_audit_records(cluster, command="restoreDatabase"), "the record is logged")
        expected_texts = {"atTime": ["2021", str(int(at_time.timestamp()))], "as": ["user_b"]}[field_name]
        is_logged = any(text in record["arguments"] for text in expected_texts)
        assert_promise(is_logged, f"the record lacks the value of {field_name}: {record['arguments']}")


@pytest.mark.slow
@pytest.mark.known_issue("A stopping front loses the audit record of an abandoned command")
@pytest.mark.parametrize("stops_front", [True, False], ids=CASES)
def test_graceful_stop_loses_no_audit_record(stops_front: bool) -> None:
    """The catalog stalls for 4 s. `dropDatabase` exceeds its `maxTimeMS`, and the front then gets SIGTERM."""
    with run_small_cluster() as cluster:
        database = cluster.create_named_database()
        database.entries.insert_one({"_id": 1})
        (front,), catalog_nodes = cluster.list_nodes("front"), cluster.list_nodes("catalog")
        for node in catalog_nodes:
            cluster.pause_node(node.name)
        reply = database.command({"dropDatabase": 1, "maxTimeMS": 200}, check=False)
        require_condition(reply.get("code") == 50, f"dropDatabase exceeds maxTimeMS, but its reply is {reply}")
        cluster.close_clients()
        if stops_front:
            os.kill(front.pid, signal.SIGTERM)
        time.sleep(4)
        for node in catalog_nodes:
            cluster.resume_node(node.name)
        time.sleep(5)
        if stops_front:
            wait_until(lambda: cluster.get_node(front.name).state == "exited", "the front has exited")
            cluster.restart_node(front.name)
        is_dropped = database.name not in cluster.client.list_database_names()
        records = list_audit_records(cluster, command="dropDatabase")
        assert_promise(records, f"no audit record has dropDatabase, and is_dropped={is_dropped}")
