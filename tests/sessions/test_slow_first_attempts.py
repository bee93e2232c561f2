"""An equal write is told from a retry while the front of the first attempt stops or pauses."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.driver_info import DriverInfo
from pymongo.errors import NetworkTimeout

from control import expect_error, send_command
from harness import Cluster, Database
from scenarios.session_commands import (
    ASYNC_PYMONGO,
    INCREMENT,
    connect_named_driver,
    connect_single_front,
    generate_write_fields,
    send_increments,
)


def get_front_name(cluster: Cluster, region: str) -> str:
    return cluster.list_nodes("front", region)[0].name


@pytest.mark.parametrize("first_region", ["us-east", "eu-west"])
def test_equal_write_is_rejected_after_a_graceful_restart(private_cluster: Cluster, first_region: str) -> None:
    database = private_cluster.create_database()
    second = connect_named_driver(private_cluster, ASYNC_PYMONGO, front_index=1)[database.name]
    write = send_increments(connect_single_front(private_cluster, database, first_region), [1])
    private_cluster._signal_node(get_front_name(private_cluster, first_region), signal.SIGTERM)
    with expect_error(6, "another write"):
        send_command(second, write)


@pytest.mark.parametrize(
    "delay_s",
    [
        1.5,
        pytest.param(
            0,
            marks=pytest.mark.xfail(
                strict=False,
                raises=pytest.fail.Exception,
                reason="known issue: equal to a retry after a crash that lost the reply",
            ),
        ),
    ],
)
def test_equal_write_is_rejected_after_a_pause_that_follows_the_reply(private_cluster: Cluster, delay_s: float) -> None:
    database = private_cluster.create_database()
    first, second = (connect_single_front(private_cluster, database, region) for region in ("eu-west", "us-east"))
    write = send_increments(first, [1])
    time.sleep(delay_s)
    private_cluster.pause_node(get_front_name(private_cluster, "eu-west"))
    with expect_error(6, "another write"):
        send_command(second, write)


def pause_front_before_reply(cluster: Cluster, database: Database) -> None:
    """The reply to an increment of `database` is still on its way to ap-south when that region's front pauses."""
    deadline = time.monotonic() + 10
    while database.entries.distinct("count") != [2]:
        assert time.monotonic() < deadline
    cluster.pause_node(get_front_name(cluster, "ap-south"))


def test_paused_write_is_rejected_after_an_equal_write_was_acknowledged(private_cluster: Cluster) -> None:
    database, write = private_cluster.create_database(), INCREMENT | generate_write_fields()
    first, second = (
        connect_named_driver(private_cluster, ASYNC_PYMONGO, front_index=index)[database.name] for index in range(2)
    )
    send_increments(first, [1])
    admin, front_name = second.client.admin, get_front_name(private_cluster, "us-east")
    shard_id = admin.command("describeDatabase", database.name)["shard"]
    shards = admin.command("describeRegion", "us-east")["shards"]
    leader_name = next(shard["leader"] for shard in shards if shard["id"] == shard_id)
    # The paused leader delays the reply until the front has paused, and the other stores register the attempt.
    private_cluster.pause_node(leader_name)
    with ThreadPoolExecutor(1) as executor:
        first_reply = executor.submit(send_command, first, write)
        time.sleep(0.15)
        private_cluster.pause_node(front_name)
        private_cluster.resume_node(leader_name)
        try:
            send_command(second, write)
        finally:
            private_cluster.resume_node(front_name)
        with expect_error(6, "another write"):
            first_reply.result()
    assert database.entries.distinct("count") == [2]


def test_retry_succeeds_if_the_paused_front_resumes_during_it(private_cluster: Cluster) -> None:
    database, write = private_cluster.create_database(), INCREMENT | generate_write_fields()
    first = private_cluster.connect_client("ap-south", 0, driver=DriverInfo("async"), socketTimeoutMS=3000)[
        database.name
    ]
    second = connect_single_front(private_cluster, database, "us-east")
    send_increments(first, [1])
    with ThreadPoolExecutor(2) as executor:
        pause = executor.submit(pause_front_before_reply, private_cluster, database)
        try:
            send_command(first, write)
        except NetworkTimeout:
            pause.result()
            retry = executor.submit(send_command, second, write)
            time.sleep(0.8)
        else:
            pytest.skip("the reply has preceded the pause")
        finally:
            pause.result()
            private_cluster.resume_node(get_front_name(private_cluster, "ap-south"))
        retry.result()
    assert database.entries.distinct("count") == [2]


def test_equal_write_is_rejected_after_a_crash_that_follows_a_held_reply(private_cluster: Cluster) -> None:
    database, write = private_cluster.create_database(), INCREMENT | generate_write_fields()
    first = connect_single_front(private_cluster, database, "ap-south")
    second, third = (
        connect_named_driver(private_cluster, ASYNC_PYMONGO, front_index=index)[database.name] for index in range(2)
    )
    send_increments(first, [1])
    with ThreadPoolExecutor(1) as executor:
        executor.submit(send_command, first, write)
        pause_front_before_reply(private_cluster, database)
        private_cluster.kill_nodes(get_front_name(private_cluster, "ap-south"))
    # This reply is held for 2.3 s, so its attempt counts as answered before its front crashes.
    send_command(second, write)
    private_cluster.kill_nodes(get_front_name(private_cluster, "us-east"))
    with expect_error(6, "another write"):
        send_command(third, write)
    assert third.entries.distinct("count") == [2]
