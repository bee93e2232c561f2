"""A front that outlives its cluster does not serve the next one."""

import shutil
from pathlib import Path

from bootstrap import find_config_path, run_init
from harness import run_cluster, wait_until


def test_front_exits_when_its_cluster_is_replaced() -> None:
    with run_cluster(["us-east"]) as cluster:
        cluster.create_database().entries.insert_one({})
        nodes = cluster.list_nodes("store") + cluster.list_nodes("catalog")
        cluster.kill_nodes(*(node.name for node in nodes))
        for node in nodes:
            shutil.rmtree(node.data_dir)
        cluster.restart_nodes(*(node.name for node in nodes))
        run_init(find_config_path(cluster.directory))

        wait_until(
            lambda: all(front.state == "exited" for front in cluster.list_nodes("front")), "the fronts have exited"
        )
        assert all("another cluster" in Path(front.log_file).read_text() for front in cluster.list_nodes("front"))
