"""A node that gets its disk back, after its whole group has run on empty disks, does not mix the two histories."""

import shutil
from pathlib import Path

from harness import run_hearthdb, wait_until
from node_status import get_unreadiness, read_log, wait_until_serving
from region_helpers import create_databases, run_region, wait_until_ready
from test_second_founding import restart_nodes


def test_catalog_node_with_a_disk_from_before_the_recovery_exits(tmp_path: Path) -> None:
    with run_region() as cluster:
        databases, nodes = create_databases(cluster, 2), cluster.list_nodes("catalog")
        cluster.kill_nodes(*(node.name for node in nodes))
        for node in nodes:
            shutil.move(node.data_dir, tmp_path / node.name)
        restart_nodes(cluster, *(node.name for node in nodes))
        for node in nodes:
            wait_until_ready(cluster, node.name)
        wait_until_serving(cluster)
        databases += create_databases(cluster, 30)

        # The first node leads both histories, in the same term.
        node = nodes[-1]
        cluster.kill_nodes(node.name)
        shutil.rmtree(node.data_dir)
        shutil.move(tmp_path / node.name, node.data_dir)
        run_hearthdb("cluster", "restart", node.name, "--dir", cluster.directory, check=False)

        def has_exited() -> bool:
            assert get_unreadiness(cluster, node.name) is not None, f"{node.name} votes with another history"
            return "lacks entry" in read_log(cluster, node.name) and cluster.get_node(node.name).state != "running"

        wait_until(has_exited, "the node has found the conflict")
        shutil.rmtree(node.data_dir)
        cluster.restart_node(node.name)
        wait_until_ready(cluster, node.name)
        assert set(databases[0].client.list_database_names()) == {database.name for database in databases}
