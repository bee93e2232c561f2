"""Reads what one node reports about itself."""

from pathlib import Path
from urllib.error import HTTPError

from harness import Cluster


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
