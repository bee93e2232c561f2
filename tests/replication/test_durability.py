"""Acknowledged commits survive SIGKILL under load, exactly once, and `with_transaction` callers see no error."""

import pytest

from harness import Cluster
from journal_writers import run_writers

pytestmark = pytest.mark.real_disk


def test_kill_each_store(private_cluster: Cluster) -> None:
    with run_writers([private_cluster.create_database("us-east") for _ in range(8)]) as writers:
        for store in private_cluster.list_nodes("store", "us-east"):
            private_cluster.kill_nodes(store.name)
            writers.wait_for_commits()
            private_cluster.restart_node(store.name)
            private_cluster.wait_for_replicas("us-east")


def test_kill_each_front(private_cluster: Cluster) -> None:
    with run_writers([private_cluster.create_database("us-east") for _ in range(8)]) as writers:
        for front in private_cluster.list_nodes("front", "us-east"):
            private_cluster.kill_nodes(front.name)
            writers.wait_for_commits()
            private_cluster.restart_node(front.name)


def test_kill_all_nodes(private_cluster: Cluster) -> None:
    with run_writers([private_cluster.create_database(region) for region in private_cluster.regions * 3]) as writers:
        private_cluster.kill_nodes(*(node.name for node in private_cluster.list_nodes()))
        private_cluster.stop_nodes()
        private_cluster.start_nodes()
        writers.wait_for_commits()
