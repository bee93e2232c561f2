"""An equal write of a session is told from a retry, also without an unused `txnNumber` and on a stale route."""

import time
from contextlib import nullcontext

import pytest
from bson import Int64

from control import expect_error, send_command
from harness import Cluster, Database
from scenarios.session_commands import (
    ASYNC_PYMONGO,
    connect_named_driver,
    connect_single_front,
    disconnect_client,
    send_increments,
)


@pytest.mark.parametrize("numbers", [[1], [1, 2]])
@pytest.mark.parametrize(
    ("driver_name", "second_region"),
    [(ASYNC_PYMONGO, "us-east"), (ASYNC_PYMONGO, "eu-west"), ("PyMongo|c|Motor", "us-east")],
)
@pytest.mark.parametrize("is_retry", [False, True])
def test_python_write_after_consecutive_numbers_is_a_retry_only_after_a_disconnect(
    cluster: Cluster, database: Database, numbers: list[int], driver_name: str, second_region: str, is_retry: bool
) -> None:
    first, second = (
        connect_named_driver(cluster, driver_name, region)[database.name] for region in ("us-east", second_region)
    )
    write = send_increments(first, numbers)
    if is_retry:
        disconnect_client(first)
    with nullcontext() if is_retry else expect_error(6, "another write"):
        send_command(second, write)
    assert database.entries.distinct("count") == [len(numbers)]


def test_python_retry_succeeds_after_the_crash_of_a_front(private_cluster: Cluster) -> None:
    database = private_cluster.create_database()
    first, second = (
        connect_named_driver(private_cluster, ASYNC_PYMONGO, region)[database.name] for region in ("eu-west", "us-east")
    )
    second.command("ping")
    write = send_increments(first, [1])
    private_cluster.kill_nodes(*(node.name for node in private_cluster.list_nodes("front", "eu-west")))
    send_command(second, write)
    assert database.entries.distinct("count") == [1]


@pytest.mark.parametrize("regions", [("us-east", "eu-west"), ("eu-west", "us-east"), ("ap-south", "eu-west")])
@pytest.mark.parametrize("is_retry", [False, True])
def test_redirected_write_is_registered_at_the_new_home(
    cluster: Cluster, database: Database, regions: tuple[str, str], is_retry: bool
) -> None:
    targets = {region: connect_single_front(cluster, database, region) for region in regions}
    cluster.connect_client(front_index=1).admin.command("moveDatabase", database.name, toRegion="eu-west")
    targets["eu-west"].entries.find_one()
    first, second = targets.values()
    write = send_increments(first, [1 if is_retry else 2])
    if is_retry:
        disconnect_client(first)
    with nullcontext() if is_retry else expect_error(6, "another write"):
        send_command(second, write)
    assert database.entries.distinct("count") == [1]


def test_redirected_write_finds_an_equal_write_at_the_former_home(cluster: Cluster, database: Database) -> None:
    first, second = (connect_single_front(cluster, database, region) for region in ("us-east", "ap-south"))
    write = send_increments(first, [2])
    database.client.admin.command("moveDatabase", database.name, toRegion="eu-west")
    with expect_error(6, "another write"):
        send_command(second, write)


def test_write_at_the_new_home_finds_an_equal_write_from_before_the_move(cluster: Cluster, database: Database) -> None:
    write = send_increments(connect_single_front(cluster, database, "us-east"), [2])
    database.client.admin.command("moveDatabase", database.name, toRegion="eu-west")
    with expect_error(6, "another write"):
        send_command(connect_single_front(cluster, database, "eu-west"), write)


def test_retry_overtakes_the_disconnect_of_a_timeout(cluster: Cluster, database: Database) -> None:
    first, second = (connect_single_front(cluster, database, region) for region in ("ap-south", "us-east"))
    write = send_increments(first, [1])
    # The first attempt counts as answered after 2 s, and its disconnect takes longer to reach the home than the retry.
    time.sleep(2.5)
    disconnect_client(first)
    send_command(second, write)
    assert database.entries.distinct("count") == [1]


@pytest.mark.parametrize(
    ("driver_name", "sibling_numbers", "number", "is_disconnected", "is_rejected"),
    [
        ("nodejs", [2], 2, False, True),
        ("nodejs", [3], 3, True, True),
        (ASYNC_PYMONGO, [2], 2, True, True),
        (ASYNC_PYMONGO, [2, 3], 2, True, True),
        # Two writes that begin together leave a gap.
        ("nodejs", [3], 3, False, False),
        (ASYNC_PYMONGO, [2], 2, False, False),
        # A sequential session may repeat a write after a disconnect.
        ("nodejs", [], 2, True, False),
        ("nodejs", [2], 3, True, False),
    ],
)
def test_retry_with_the_number_of_a_write_to_another_database_is_rejected(
    cluster: Cluster,
    database: Database,
    driver_name: str,
    sibling_numbers: list[int],
    number: int,
    is_disconnected: bool,
    is_rejected: bool,
) -> None:
    other_name = cluster.create_database().name
    first, sibling, second = (connect_named_driver(cluster, driver_name, front_index=index) for index in (0, 1, 0))
    write = send_increments(first[database.name], [1])
    if is_disconnected:
        disconnect_client(first[database.name])
        time.sleep(0.3)
    for sibling_number in sibling_numbers:
        send_command(sibling[other_name], write | {"txnNumber": Int64(sibling_number)})
    with expect_error(6, "another write") if is_rejected else nullcontext():
        send_command(second[database.name], write | {"txnNumber": Int64(number)})
    assert database.entries.distinct("count") == [1 if is_rejected else 2]
