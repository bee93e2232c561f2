"""A restore queues little data on a slow link, so that its other requests do not time out."""

import contextlib
import random
import select
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from harness import Cluster, run_cluster, run_hearthdb, wait_until
from region_helpers import REGION, run_region
from scenarios.node_addresses import AddressSwitch, find_free_address, parse_address


class StalledLink(AddressSwitch):
    """Counts the bytes towards the front. Replies on a connection that has sent a batch wait for `resumption`.

    Only the chunks that contain `marker` count.
    """

    received_bytes = 0
    marker = b""
    resumption: threading.Event

    def finish_request(self, request: Any, client_address: Any) -> None:
        connection_bytes = 0
        with contextlib.suppress(OSError), socket.create_connection(parse_address(self.destination)) as upstream:
            while True:
                for source in select.select([request, upstream], [], [])[0]:
                    if not (data := source.recv(65536)):
                        return
                    if source is request:
                        counted_bytes = len(data) if self.marker in data else 0
                        connection_bytes += counted_bytes
                        self.received_bytes += counted_bytes
                    elif connection_bytes > 100_000:
                        self.resumption.wait(30)
                    (upstream if source is request else request).sendall(data)


def measure_unacknowledged_bytes(cluster: Cluster, path: Path, *options: object, marker: bytes = b"") -> int:
    """Restores `path`, and returns what has been sent while the replies to batches with `marker` were held."""
    address = find_free_address()
    with StalledLink(address) as link, ThreadPoolExecutor() as executor:
        link.destination, link.resumption = cluster.get_uri().rpartition("@")[2].partition("/")[0], threading.Event()
        link.marker = marker
        threading.Thread(target=link.serve_forever, args=[0.05], daemon=True).start()
        try:
            uri = cluster.get_uri().replace(link.destination, address)
            restore = executor.submit(run_hearthdb, "restore", "--drop", "--input", path, "--uri", uri, *options)
            wait_until(lambda: link.received_bytes > 500_000, "the first batch has been sent")
            time.sleep(1)
            unacknowledged_bytes = link.received_bytes
            link.resumption.set()
            restore.result()
        finally:
            link.shutdown()
    return unacknowledged_bytes


def test_restore_sends_more_only_after_timely_replies(tmp_path: Path) -> None:
    path = tmp_path / "backup"
    with run_region(store_count=1) as cluster:
        documents = cluster.create_database().documents
        documents.insert_many({"data": random.Random(index).randbytes(100_000)} for index in range(80))
        run_hearthdb("backup", "--all", "--output", path, "--uri", cluster.get_uri())
        documents.delete_many({})
        assert measure_unacknowledged_bytes(cluster, path) < 2 << 20
        assert documents.count_documents({}) == 80


def test_replies_of_one_region_enlarge_no_window_of_another(tmp_path: Path) -> None:
    path, marker, other_region = tmp_path / "backup", b"remote-data", "eu-west"
    with run_cluster([REGION, other_region], ["--stores", 1, "--fronts", 1, "--rtt-ms", "2-4"]) as cluster:
        client = cluster.connect_client()
        for name, region, data in [("nearby", REGION, bytes(110_000)), ("remote", other_region, marker * 10_000)]:
            client.admin.command("createDatabase", name, region=region)
            client[name].documents.insert_many({"data": data} for _ in range(80))
        run_hearthdb("backup", "nearby", "remote", "--concurrency", 1, "--output", path, "--uri", cluster.get_uri())
        assert measure_unacknowledged_bytes(cluster, path, "--concurrency", 1, marker=marker) < 2 << 20
