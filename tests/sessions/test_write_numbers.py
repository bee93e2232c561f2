"""A retryable write is told from an equal write of its session, and does not reach a recreated database."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.driver_info import DriverInfo

from control import PASSWORD, expect_error, send_command
from harness import Cluster, Database
from scenarios.session_commands import (
    INCREMENT,
    connect_asynchronous_driver,
    connect_named_driver,
    create_automatic_user,
    generate_write_fields,
    send_increments,
)


def test_write_after_consecutive_numbers_is_retried_beside_its_open_connection(
    cluster: Cluster, database: Database
) -> None:
    first, second = (connect_named_driver(cluster, "nodejs")[database.name] for _ in range(2))
    send_command(second, send_increments(first, [1, 2, 3]))
    assert database.entries.distinct("count") == [3]


@pytest.mark.parametrize(
    ("numbers", "is_disconnected"),
    [
        ([2], False),
        ([1, 3], True),
        ([2, 3], False),
        pytest.param(
            [2, 3],
            True,
            marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: equal to a retry"),
        ),
    ],
)
def test_late_equal_write_is_not_acknowledged(
    cluster: Cluster, database: Database, numbers: list[int], is_disconnected: bool
) -> None:
    # `close` would send `endSessions` to a random front, and a later request on the connection rules out a retry.
    first = cluster.connect_client(driver=DriverInfo("async"), maxIdleTimeMS=100 if is_disconnected else None)
    write = send_increments(first[database.name], numbers)
    time.sleep(2.5)
    with expect_error(6, "another write"):
        send_command(connect_asynchronous_driver(cluster, database), write)


@pytest.mark.parametrize("max_idle_time_ms", [None, 500])
def test_idle_disconnect_does_not_make_an_equal_write_a_retry(
    cluster: Cluster, database: Database, max_idle_time_ms: int | None
) -> None:
    first, second = (
        cluster.connect_client(driver=DriverInfo("async"), maxIdleTimeMS=timeout_ms)[database.name]
        for timeout_ms in (max_idle_time_ms, None)
    )
    second.command("ping")
    write = send_increments(first, [2, 3])
    with ThreadPoolExecutor(1) as executor, expect_error(6, "another write"):
        equal_write = executor.submit(send_command, second, write)
        time.sleep(1.7)
        first.client.close()
        equal_write.result()


@pytest.mark.parametrize("regions", [("us-east", "eu-west"), ("eu-west", "us-east"), ("eu-west", "ap-south")])
def test_retry_in_another_region_does_not_reach_a_recreated_database(
    cluster: Cluster, database: Database, regions: tuple[str, str]
) -> None:
    user, write = create_automatic_user(cluster), INCREMENT | generate_write_fields()
    first, second = (cluster.connect_client(region, username=user, password=PASSWORD) for region in regions)
    send_command(first[database.name], write)
    database.client.drop_database(database.name)
    database.client.admin.command("createDatabase", database.name, region="us-east")
    with expect_error(6, "dropped or replaced"):
        send_command(second[database.name], write)
    assert database.entries.count_documents({}) == 0
