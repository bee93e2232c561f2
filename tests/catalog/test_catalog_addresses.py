"""A running front follows catalog nodes to new addresses."""

import contextlib
import re
import subprocess

from pymongo.errors import PyMongoError

from harness import BINARY_PATH, run_cluster, wait_until
from region_helpers import REGION, wait_until_ready
from scenarios.node_addresses import get_config_path


def test_running_front_finds_the_catalog_at_new_addresses() -> None:
    with run_cluster([REGION]) as cluster, contextlib.ExitStack() as cleanup:
        front, catalog_nodes = cluster.list_nodes("front")[0], cluster.list_nodes("catalog")
        for node in [front, *cluster.list_nodes("store"), *catalog_nodes]:
            cluster.kill_nodes(node.name)
            # The launcher's `peer_addresses` would override the recorded addresses.
            text = re.sub(r"(?m)^\[peer_addresses\]\n(.+\n)+", "", get_config_path(cluster, node).read_text())
            for peer in catalog_nodes if node.role == "catalog" else []:
                text = text.replace(f'"{peer.address}"', f'"{peer.address.replace("127.0.0.1", "127.0.0.2")}"')
            get_config_path(cluster, node).write_text(text)
            command = [str(BINARY_PATH), node.role, "--config", str(get_config_path(cluster, node))]
            cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
        wait_until_ready(cluster, front.name)
        client = cluster.connect_client(front_index=0)

        def is_catalog_serving() -> bool:
            try:
                client.admin.command("createDatabase", "user_1", region=REGION)
                return "user_1" in client.list_database_names()
            except PyMongoError:
                return False

        wait_until(is_catalog_serving, "the front reaches the catalog's leader and a quorum", 40)
