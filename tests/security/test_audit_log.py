"""The audit log has every item of a bulk command, and every rejected control command."""

import json
import re
from collections.abc import Iterator

import bson
import pytest
from bson.raw_bson import RawBSONDocument
from pymongo.errors import OperationFailure

from audit_log import list_audit_records
from control import PASSWORD, create_user, expect_error
from harness import Cluster, Document, generate_name, run_cluster


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


def test_every_item_of_a_large_bulk_command_is_logged_with_its_outcome(cluster: Cluster) -> None:
    admin = cluster.connect_client().admin
    credentials = admin.command("usersInfo", "root", showCredentials=True)["users"][0]["credentials"]
    names = [f"{index:0200}" for index in range(6000)]
    names[5990] = "root"
    users = [{"user": name, "credentials": credentials, "roles": [{"role": "read", "db": "a"}]} for name in names]
    assert admin.command("createUsers", users)["n"] == len(names) - 1

    records = list_audit_records(cluster, command="createUsers", outcome="ok")
    pattern = re.compile(r'\{user: "(\w+)", roles: \[\{role: "read", db: "a"\}\]\}')
    assert [name for record in records for name in pattern.findall(record["arguments"])] == names
    assert [index for record in records for index in json.loads(record.get("failed_items", "[]"))] == [5990]


@pytest.mark.parametrize(
    "fields",
    [
        {"readConcern": {"level": "snapshot"}},
        {"padding": "x" * (3 << 20)},
        {"txnNumber": bson.Int64(1)},
        {"maxTimeMS": "soon"},
        {"maxTimeMS": "soon", "padding": "x" * (1 << 20)},
        {"unknownOption": 1},
    ],
    ids=lambda fields: "+".join(fields),
)
def test_rejected_command_is_logged_once(cluster: Cluster, fields: Document) -> None:
    user = create_user(cluster.connect_client(), "dbOwner", "user_*")
    admin = cluster.connect_client(username=user, password=PASSWORD).admin
    with pytest.raises(OperationFailure) as failure:
        admin.command({"createDatabase": generate_name(), "region": "us-east", **fields})
    assert failure.value.details is not None
    records = [(record["command"], record["outcome"]) for record in list_audit_records(cluster, user=user)]
    assert records == [("createDatabase", failure.value.details["codeName"])]


def test_repeated_field_is_rejected(cluster: Cluster) -> None:
    elements = (
        bson.encode({"user": "repeated", "pwd": PASSWORD, "roles": []})[4:-1] + bson.encode({"roles": ["root"]})[4:]
    )
    user = RawBSONDocument((len(elements) + 4).to_bytes(4, "little") + elements)
    with expect_error(2, "occurs twice"):
        cluster.connect_client().admin.command("createUsers", [user])


@pytest.mark.parametrize("command_name", ["createUser", "createUsers", "updateUser", "dropUser"])
def test_password_in_a_malformed_command_is_not_logged(cluster: Cluster, command_name: str) -> None:
    user, secret = create_user(cluster.connect_client(), "root", "admin"), generate_name("secret")
    admin, pair = cluster.connect_client(username=user, password=PASSWORD).admin, ["ada", secret]
    values = [pair, [pair], [{"user": pair}], [{"user": "ada", "roles": secret}], {"user": pair}]
    commands: list[Document] = [{command_name: value} for value in values]
    commands += [{command_name: "ada", "roles": roles} for roles in (secret, [pair])]
    for command in commands:
        with pytest.raises(OperationFailure):
            admin.command(command)
    records = list_audit_records(cluster, user=user)
    assert len(records) == len(commands)
    assert secret not in str(records)
