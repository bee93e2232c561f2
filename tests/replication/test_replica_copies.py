"""A replica copy over a slow link sends its data once."""

import contextlib
import random
import select
import shutil
import socket
import subprocess
import threading
import time
from typing import Any

import pytest

from harness import BINARY_PATH, wait_until
from region_helpers import REGION, run_region
from scenarios.node_addresses import AddressSwitch, find_free_address, get_config_path, is_ready, parse_address


class SlowLink(AddressSwitch):
    """Limits each connection's rate towards the node, and counts those bytes."""

    bytes_per_second = received_bytes = 0

    def finish_request(self, request: Any, client_address: Any) -> None:
        with contextlib.suppress(OSError), socket.create_connection(parse_address(self.destination)) as upstream:
            while True:
                for source in select.select([request, upstream], [], [])[0]:
                    if not (data := source.recv(65536)):
                        return
                    (upstream if source is request else request).sendall(data)
                    if source is request:
                        self.received_bytes += len(data)
                        time.sleep(len(data) / self.bytes_per_second)


@pytest.mark.parametrize("changes_leader", [False, True])
def test_copy_is_sent_once(changes_leader: bool) -> None:
    # At the lower rate, one document takes longer than the 2 s after which a small chunk is resent.
    document_bytes = 550_000
    data_bytes, bytes_per_second = (
        (32 * document_bytes, 2_000_000) if changes_leader else (10 * document_bytes, 230_000)
    )
    with run_region() as cluster:
        documents = cluster.create_database().documents
        for id in range(data_bytes // document_bytes):
            documents.insert_one({"data": random.Random(id).randbytes(document_bytes)})
        cluster.wait_for_replicas(REGION)
        node, *other_nodes = cluster.list_nodes("store")
        cluster.kill_nodes(node.name)
        shutil.rmtree(node.data_dir)
        with SlowLink(node.address) as link, contextlib.ExitStack() as cleanup:
            link.destination, link.bytes_per_second = find_free_address(), bytes_per_second
            threading.Thread(target=link.serve_forever, args=[0.05], daemon=True).start()
            cleanup.callback(link.shutdown)
            command = [BINARY_PATH, "store", "--config", get_config_path(cluster, node), "--listen", link.destination]
            cleanup.callback(cleanup.enter_context(subprocess.Popen(list(map(str, command)))).kill)
            wait_until(lambda: link.received_bytes > data_bytes / 3, "a third of the copy has arrived")
            # The leader loses its quorum while the other voter is paused.
            for other_node in other_nodes if changes_leader else []:
                cluster.pause_node(other_node.name)
                time.sleep(1.8)
                cluster.resume_node(other_node.name)
            wait_until(lambda: is_ready(node) or link.received_bytes > 2 * data_bytes, "the copy is complete")
            assert link.received_bytes < 1.25 * data_bytes
