"""Helpers for tests of control commands."""

import contextlib
import uuid
from collections.abc import Iterator
from unittest import mock

import pytest
from bson import Binary
from pymongo.errors import OperationFailure

from harness import Client, Cluster, Database, Document, generate_name, wait_until

PASSWORD = "initial password"


@contextlib.contextmanager
def expect_error(code: int, message_pattern: str | None = None) -> Iterator[None]:
    with pytest.raises(OperationFailure, match=message_pattern) as failure:
        yield
    assert failure.value.code == code, failure.value


def generate_session_id() -> Document:
    return {"id": Binary.from_uuid(uuid.uuid4())}


def send_command(database: Database, command: Document) -> Document:
    """Sends `command` under its own `lsid`, as a driver does when it retries through another front."""
    with database.client.start_session() as session:
        assert isinstance(session.session_id, dict)
        with mock.patch.dict(session.session_id, command["lsid"]):
            return database.command(dict(command), session=session)


def connect_regions(cluster: Cluster) -> list[Client]:
    """Returns a root client for each region."""
    return [cluster.connect_client(region) for region in cluster.regions]


def create_user(client: Client, role: str, database_pattern: str) -> str:
    """Creates a user with a new name and `PASSWORD`, and returns the name."""
    name = generate_name("app")
    client.admin.command("createUser", name, pwd=PASSWORD, roles=[{"role": role, "db": database_pattern}])
    return name


def wait_for_moves(client: Client) -> None:
    """Waits until every move has ended, and the shards have confirmed the deletion of every unused copy."""

    def is_idle() -> bool:
        status = client.admin.command("describeCatalog")
        return not any(status[field] for field in ("queuedMoveCount", "runningMoveCount", "pendingCleanupCount"))

    wait_until(is_idle, "all moves have ended")


def find_catalog_leader(cluster: Cluster) -> str:
    """Returns the node's name. The cluster must have one running catalog node per region."""

    def list_leaders() -> list[str]:
        nodes = cluster.list_nodes("catalog")
        return [node.name for node in nodes if cluster.sum_metric("hearthdb_catalog_users", "catalog", node.region)]

    return wait_until(lambda: leaders[0] if len(leaders := list_leaders()) == 1 else None, "the catalog has one leader")
