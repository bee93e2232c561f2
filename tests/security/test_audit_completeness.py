"""The audit log has every control command with its options."""

import json
import os
import signal
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from audit_log import list_audit_records
from harness import (
    Cluster,
    Document,
    assert_promise,
    generate_name,
    require_condition,
    run_small_cluster,
    wait_until,
)

CASES = ["trigger", "control"]


@pytest.mark.slow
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


def test_killed_front_has_logged_the_start_of_a_command(small_cluster: Cluster) -> None:
    database, (front,) = small_cluster.create_named_database(), small_cluster.list_nodes("front")
    for node in small_cluster.list_nodes("catalog"):
        small_cluster.pause_node(node.name)
    assert database.command({"dropDatabase": 1, "maxTimeMS": 200}, check=False)["code"] == 50
    small_cluster.kill_nodes(front.name)
    lines = Path(front.log_file).read_text().splitlines()
    (record,) = [json.loads(line) for line in lines if '"dropDatabase"' in line]
    assert (record["message"], record["user"], record["database"]) == ("command started", "root", database.name)


def test_audit_record_has_a_time_and_a_url_without_credentials(cluster: Cluster) -> None:
    at_time = datetime(2021, 2, 3, 4, 5, 6, tzinfo=UTC)
    for url in ("file:///missing", "s3://key:secret@bucket"):
        cluster.client.admin.command("restoreDatabase", "user_a", atTime=at_time, source={"url": url}, check=False)
    assert {record["arguments"] for record in list_audit_records(cluster, command="restoreDatabase")} == {
        f'{{restoreDatabase: "user_a", atTime: 2021-02-03T04:05:06Z, source: {{url: {url}}}}}'
        for url in ('"file:///missing"', "String")
    }


def test_password_in_place_of_a_name_or_role_is_not_logged(cluster: Cluster) -> None:
    user, secret = generate_name("operator"), generate_name("secret")
    admin = cluster.create_user(user, "root", "admin").admin
    commands: list[Document] = [
        {"createUser": "ada", "pwd": "read", "roles": [secret]},
        {"createUser": "ada", "pwd": "read", "roles": [{"role": secret, "db": "user_a"}]},
        {"createUser": f"ada:{secret}", "roles": []},
        {"createUsers": [{"user": secret, "roles": []}]},
        {"updateUser": secret, "pwd": "ada"},
        {"grantRolesToUser": secret, "roles": ["backup"]},
        {"dropUser": secret},
        {"usersInfo": [secret, "root"]},
    ]
    for command in commands:
        admin.command(command, check=False)
    records = list_audit_records(cluster, user=user)
    assert len(records) == len(commands)
    assert '{usersInfo: [String, "root"]}' in [record["arguments"] for record in records]
    assert not any(secret in Path(front.log_file).read_text() for front in cluster.list_nodes("front"))
