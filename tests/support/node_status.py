"""Reads what one node reports about itself."""

from pathlib import Path
from urllib.error import HTTPError

from pymongo.errors import OperationFailure

from harness import Cluster, wait_until

UNAVAILABLE = 133


def get_unreadiness(cluster: Cluster, node_name: str) -> str | None:
    """Returns why the node is not ready, or `None` if it is."""
    try:
        cluster.get_node(node_name).fetch_endpoint("/ready")
    except HTTPError as error:
        with error:
            return error.read().decode()
    except OSError as error:
        return str(error)
    return None


def read_log(cluster: Cluster, node_name: str) -> str:
    """Returns the log lines of all starts of the node."""
    return Path(cluster.get_node(node_name).log_file).read_text()


def wait_until_serving(cluster: Cluster) -> None:
    """Waits until the front has found the directory again after an outage of all stores."""
    admin = cluster.connect_client().admin

    def is_serving() -> bool:
        try:
            catalog = admin.command("describeCatalog")
        except OperationFailure as error:
            if error.code != UNAVAILABLE:
                raise
            return False
        return all(directory["isReachable"] for directory in catalog["regions"])

    wait_until(is_serving, "the catalog reaches every directory")
    # Each thread of the front obtains its own revocation proof.
    front = cluster.list_nodes("front")[0]
    wait_until(lambda: get_unreadiness(cluster, front.name) is None, "the front serves")
