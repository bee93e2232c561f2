"""One user's change streams stay within the front's limits."""

import contextlib
import struct
import time
from collections.abc import Iterator

import pytest

from faults.stress import WireConnection, encode_command
from harness import PASSWORD, Cluster, assert_promise, run_small_cluster
from outcomes import capture_status

pytestmark = pytest.mark.own_process

# Protects the machine. The tests stop their load above their limit.
MEMORY_CAP_MIB = 12_000


@pytest.fixture
def one_region() -> Iterator[Cluster]:
    with run_small_cluster(memory_cap_mib=MEMORY_CAP_MIB) as cluster:
        yield cluster


@pytest.mark.slow
@pytest.mark.parametrize("filter_bytes", [15_000, 100], ids=["trigger", "control"])
def test_change_streams_of_one_user_need_bounded_front_memory(one_region: Cluster, filter_bytes: int) -> None:
    """A user with the role `read` gets less than a front's limits on requests and replies together, 1,024 MiB."""
    cluster, max_rss_mib = one_region, 1536
    cluster.create_named_database().entries.insert_one({})
    cluster.create_user("reader", "read", "user_a")
    connections = [WireConnection(cluster, "reader") for _ in range(32)]
    pipeline = [{"$changeStream": {}}, {"$match": {"fullDocument.title": {"$ne": "x" * filter_bytes}}}]
    message = encode_command("user_a", {"aggregate": "entries", "pipeline": pipeline, "cursor": {}})
    front_pid, stream_count, rss_mib = cluster.list_nodes("front")[0].pid, 0, 0
    deadline = time.monotonic() + 90
    # A front may also stop reading the user's requests.
    with contextlib.suppress(OSError, struct.error):
        while stream_count < 150_000 and rss_mib <= max_rss_mib and time.monotonic() < deadline:
            for connection in connections:
                connection.socket.sendall(message)
            opened_count = sum(int(connection.receive_reply()["ok"]) for connection in connections)
            stream_count, rss_mib = stream_count + opened_count, cluster.read_rss_mib(front_pid) or 0
            if opened_count == 0:
                break
    figures = f"{rss_mib=} {stream_count=}"
    print(figures)
    assert_promise(rss_mib <= max_rss_mib, f"one user's streams exceed the front's memory limits: {figures}")


@pytest.mark.slow
@pytest.mark.parametrize("stream_count", [1000, 100], ids=["trigger", "control"])
def test_abandoned_change_streams_block_no_writes(one_region: Cluster, stream_count: int) -> None:
    """After a client has abandoned streams with commands of 500 KB, its user can insert into another database."""
    cluster = one_region
    for name in ("user_a", "user_b"):
        cluster.create_named_database(name).entries.insert_one({})
    cluster.create_user("app", "readWrite", "user_*")
    connection = WireConnection(cluster, "app")
    connection.socket.settimeout(3)
    pipeline = [{"$changeStream": {}}, {"$match": {"fullDocument.title": {"$ne": "x" * 500_000}}}]
    with contextlib.suppress(OSError, struct.error):
        for _ in range(stream_count):
            connection.run_command("user_a", {"aggregate": "entries", "pipeline": pipeline, "cursor": {}})
    connection.reader.close()
    connection.socket.close()
    # The front closes the largest consumer's connections after 10 s.
    time.sleep(12)
    client = cluster.connect_client(username="app", password=PASSWORD, socketTimeoutMS=15_000, retryWrites=False)
    insert_status = capture_status(client.user_b.entries.insert_one, {"body": "x" * 200_000})
    assert_promise(insert_status == "ok", f"no request is in progress, but {insert_status=}")
