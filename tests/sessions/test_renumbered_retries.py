"""A retry has the `txnNumber` of its session's concurrent write to another database. Needs `node`."""

import asyncio
import itertools
import signal
import threading
import time
from collections.abc import Callable

from pymongo import AsyncMongoClient, MongoClient
from pymongo.errors import OperationFailure

from faults.tcp_proxy import DROP_REPLY, FORWARD, Command, Proxy
from harness import Cluster, Document, assert_promise, require_condition
from markers import with_trigger
from scenarios.driver_programs import build_uri, run_node_script, start_second_front


async def send_overlapping_writes(uri: str) -> str:
    async with AsyncMongoClient[Document](uri) as client:
        await client.admin.command("ping")
        session = client.start_session()
        increment = client.user_a.entries.update_one({"_id": 1}, {"$inc": {"count": 1}}, session=session)
        task = asyncio.create_task(increment)
        await asyncio.sleep(0.1)
        await client.user_b.entries.insert_one({}, session=session)
        try:
            await task
        except OperationFailure as error:
            return f"error {error.code}"
        return "ok"


def check_single_increment(
    cluster: Cluster, run_program: Callable[[str], str], before_reset: Callable[[], object]
) -> None:
    """Resets the connection of the increment instead of its reply. Later connections reach a second front."""
    database = cluster.create_named_database("user_a")
    cluster.create_named_database("user_b")
    database.entries.insert_one({"_id": 1, "count": 0})
    first_port, second_port = start_second_front(cluster)
    actions, has_second_write = iter([DROP_REPLY]), threading.Event()

    def select_action(command: Command) -> str:
        if "insert" in command:
            has_second_write.set()
        return next(actions, FORWARD) if "update" in command else FORWARD

    def prepare_reset() -> None:
        proxy.target_ports = itertools.cycle([second_port])
        has_second_write.wait(10)
        time.sleep(0.1)
        before_reset()

    proxy = Proxy(cluster.base_port + 900, [first_port], select_action, prepare_reset)
    cluster.cleanup.callback(proxy.close)
    # An open transaction of another client makes a drain of the first front last 2 s.
    other_session = database.client.start_session()
    other_session.start_transaction()
    database.other.insert_one({}, session=other_session)

    status = run_program(build_uri(cluster, [proxy.port]))

    require_condition(next(actions, None) is None, "the proxy has dropped the reply of the increment")
    with MongoClient[Document](build_uri(cluster, [second_port])) as reader:
        counts = reader.user_a.entries.distinct("count")
    assert_promise(counts == [1], f"one call increments once, but it has {status=} and {counts=}")


@with_trigger
def test_node_retry_after_a_reset_during_a_drain(small_cluster: Cluster, is_triggered: bool) -> None:
    """In the trigger the first front gets SIGTERM 100 ms before the reset."""

    def stop_front() -> None:
        if is_triggered:
            small_cluster._signal_node(small_cluster.list_nodes("front")[0].name, signal.SIGTERM)
        time.sleep(0.1)

    check_single_increment(small_cluster, lambda uri: run_node_script("overlapping_writes.js", uri), stop_front)


@with_trigger
def test_python_retry_after_a_late_reset(small_cluster: Cluster, is_triggered: bool) -> None:
    """The reset comes about 1.2 s after the front's reply, or in the control after about 200 ms.

    A pause of 150 ms makes the first front answer the inquiry after the relays, which otherwise is a race.
    """
    front_name = small_cluster.list_nodes("front")[0].name

    def delay_reset() -> None:
        time.sleep(1 if is_triggered else 0)
        small_cluster.pause_node(front_name)
        threading.Timer(0.15, small_cluster.resume_node, [front_name]).start()

    check_single_increment(small_cluster, lambda uri: asyncio.run(send_overlapping_writes(uri)), delay_reset)
