"""A grant reaches no database that was dropped before it was given."""

from collections.abc import Iterator
from datetime import datetime
from typing import Any

import pytest

from archives import FAST_UPLOADS, mark_time
from control import expect_error
from harness import PASSWORD, Client, Cluster, Document, run_cluster
from scenarios.feed_consumers import read_events_until_idle

UNAUTHORIZED = 13


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east", "eu-west"], ["--archive", "--rtt-ms", "5-10", *FAST_UPLOADS]) as running_cluster:
        yield running_cluster


def grant_role(cluster: Cluster, user_name: str, role: str, pattern: str) -> None:
    cluster.client.admin.command("grantRolesToUser", user_name, roles=[{"role": role, "db": pattern}])


def write_and_drop(cluster: Cluster, name: str, text: str) -> datetime:
    """Returns a time at which the dropped database `name` had a document with the `_id` `text`."""
    database = cluster.create_named_database(name)
    database.entries.insert_one({"_id": text})
    at_time = mark_time()
    cluster.client.drop_database(name)
    return at_time


def restore_in_place(owner: Client, name: str, at_time: datetime) -> list[str]:
    owner.admin.command("restoreDatabase", name, atTime=at_time, replace=True)
    return owner[name].entries.distinct("_id")


@pytest.mark.parametrize("suffix", ["", "*"], ids=["name", "prefix"])
@pytest.mark.parametrize("is_new_user", [True, False], ids=["new_user", "new_grant"])
def test_new_owner_restores_only_its_own_databases(cluster: Cluster, suffix: str, is_new_user: bool) -> None:
    name = f"restored_{len(suffix)}_{is_new_user}"
    if not is_new_user:
        owner = cluster.create_user(name, "read", name)
    first_time = write_and_drop(cluster, name, "first owner")
    if is_new_user:
        owner = cluster.create_user(name, "dbOwner", name + suffix)
    else:
        grant_role(cluster, name, "dbOwner", name + suffix)
    with expect_error(UNAUTHORIZED, "before the user got the role dbOwner"):
        owner.admin.command("undropDatabase", name)
    second_time = write_and_drop(cluster, name, "second owner")
    grant_role(cluster, name, "read", "unrelated")
    owner.admin.command("undropDatabase", name)
    assert owner[name].entries.distinct("_id") == ["second owner"]
    with expect_error(UNAUTHORIZED, "before the user got the role dbOwner"):
        restore_in_place(owner, name, first_time)
    assert restore_in_place(owner, name, second_time) == ["second owner"]
    assert restore_in_place(cluster.client, name, first_time) == ["first owner"]


def test_new_owner_restores_the_past_of_the_live_database(cluster: Cluster) -> None:
    database = cluster.create_named_database("inherited")
    database.entries.insert_one({"_id": "before the grant"})
    at_time = mark_time()
    database.entries.delete_many({})
    owner = cluster.create_user("heir", "dbOwner", database.name)
    # The second restore reads the database that the first has replaced.
    assert [restore_in_place(owner, database.name, at_time) for _ in range(2)] == [["before the grant"]] * 2


def test_revoked_grant_starts_again(cluster: Cluster) -> None:
    name, admin = "regranted", cluster.client.admin
    cluster.create_user(name, "dbOwner", name)
    grant_role(cluster, name, "read", "unrelated")
    admin.command("revokeRolesFromUser", name, roles=[{"role": "dbOwner", "db": name}])
    write_and_drop(cluster, name, "another owner")
    grant_role(cluster, name, "dbOwner", name)
    with expect_error(UNAUTHORIZED, "before the user got the role dbOwner"):
        cluster.connect_client(username=name, password=PASSWORD).admin.command("undropDatabase", name)


def read_feed(client: Client, name: str, token: Any) -> list[str]:
    """Returns the `_id` of each insert into `name`, and `historyLost` for each such event."""
    with client.watch(max_await_time_ms=100, resume_after=token) as feed:
        events: list[Document] = [event for event in read_events_until_idle(feed, 1) if event["ns"]["db"] == name]
    kinds = [event.get("fullDocument", {}).get("_id", event["operationType"]) for event in events]
    return [kind for kind in kinds if kind != "dropDatabase"]


@pytest.mark.parametrize("suffix", ["", "*"], ids=["name", "prefix"])
@pytest.mark.parametrize("has_move", [False, True], ids=["dropped", "moved_and_dropped"])
def test_feed_has_a_dropped_database_only_for_earlier_grants(cluster: Cluster, suffix: str, has_move: bool) -> None:
    name = f"watched_{len(suffix)}_{has_move}"
    database = cluster.create_named_database(name)
    first_owner = cluster.create_user(f"{name}_first", "read", f"{name}*")
    with first_owner.watch(batch_size=0) as feed:
        token = feed.resume_token
    database.entries.insert_one({"_id": "first owner"})
    if has_move:
        cluster.client.admin.command("moveDatabase", name, toRegion="eu-west")
    cluster.client.drop_database(name)
    cluster.create_named_database(name).entries.insert_one({"_id": "second owner"})
    second_owner = cluster.create_user(f"{name}_second", "read", name + suffix)
    assert read_feed(second_owner, name, token) == ["historyLost", "second owner"]
    assert read_feed(first_owner, name, token) == ["first owner", "second owner"]
