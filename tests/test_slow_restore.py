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

from harness import run_hearthdb, wait_until
from region_helpers import run_region
from test_node_identity import AddressSwitch, find_free_address, parse_address


class StalledLink(AddressSwitch):
    """Counts the bytes towards the front. Replies on a connection that has sent a batch wait for `resumption`."""

    received_bytes = 0
    resumption: threading.Event

    def finish_request(self, request: Any, client_address: Any) -> None:
        connection_bytes = 0
        with contextlib.suppress(OSError), socket.create_connection(parse_address(self.destination)) as upstream:
            while True:
                for source in select.select([request, upstream], [], [])[0]:
                    if not (data := source.recv(65536)):
                        return
                    if source is request:
                        connection_bytes += len(data)
                        self.received_bytes += len(data)
                    elif connection_bytes > 100_000:
                        self.resumption.wait(30)
                    (upstream if source is request else request).sendall(data)


def test_restore_sends_more_only_after_timely_replies(tmp_path: Path) -> None:
    address, path = find_free_address(), tmp_path / "backup"
    with StalledLink(address) as link, run_region(store_count=1) as cluster, ThreadPoolExecutor() as executor:
        documents = cluster.create_database().documents
        documents.insert_many({"data": random.Random(index).randbytes(100_000)} for index in range(80))
        run_hearthdb("backup", "--all", "--output", path, "--uri", cluster.get_uri())
        documents.delete_many({})
        link.destination, link.resumption = cluster.get_uri().rpartition("@")[2].partition("/")[0], threading.Event()
        threading.Thread(target=link.serve_forever, args=[0.05], daemon=True).start()
        try:
            uri = cluster.get_uri().replace(link.destination, address)
            restore = executor.submit(run_hearthdb, "restore", "--drop", "--input", path, "--uri", uri)
            wait_until(lambda: link.received_bytes > 500_000, "the first batch has been sent")
            time.sleep(1)
            unacknowledged_bytes = link.received_bytes
            link.resumption.set()
            restore.result()
        finally:
            link.shutdown()
        assert unacknowledged_bytes < 2 << 20
        assert documents.count_documents({}) == 80
