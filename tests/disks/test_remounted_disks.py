"""A node that gets its disk back, after its whole group has run on empty disks, does not mix the two histories."""

import shutil
from pathlib import Path

from bootstrap import find_config_path, run_init
from harness import run_hearthdb, wait_until
from node_status import get_unreadiness, read_log, wait_until_serving
from region_helpers import create_databases, run_region, wait_until_ready


def test_catalog_node_with_a_disk_from_before_the_recovery_exits(tmp_path: Path) -> None:
    with run_region() as cluster:
        databases, nodes = create_databases(cluster, 2), cluster.list_nodes("catalog")
        cluster.kill_nodes(*(node.name for node in nodes))
        for node in nodes:
            shutil.move(node.data_dir, tmp_path / node.name)
        cluster.restart_nodes(*(node.name for node in nodes))
        run_init(find_config_path(cluster.directory), "--catalog")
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


def test_restarted_catalog_majority_outlasts_an_earlier_history_with_a_higher_term(tmp_path: Path) -> None:
    with run_region(store_count=1) as cluster:
        databases = create_databases(cluster, 1)
        nodes = cluster.list_nodes("catalog")
        names = [node.name for node in nodes]

        for _ in range(3):
            cluster.kill_nodes(*names)
            cluster.restart_nodes(*names)
            for name in names:
                wait_until_ready(cluster, name)
        cluster.kill_nodes(*names)
        for node in nodes:
            shutil.move(node.data_dir, tmp_path / node.name)
        cluster.restart_nodes(*names)
        run_init(find_config_path(cluster.directory), "--catalog")
        wait_until_serving(cluster)
        databases += create_databases(cluster, 10)

        cluster.kill_nodes(*names)
        shutil.rmtree(nodes[-1].data_dir)
        shutil.move(tmp_path / names[-1], nodes[-1].data_dir)
        for name in names:
            run_hearthdb("cluster", "restart", name, "--dir", cluster.directory, check=False)

        def list_exited_nodes() -> list[str]:
            return [name for name in names if cluster.get_node(name).state != "running"]

        wait_until(
            lambda: bool(list_exited_nodes()) or all(get_unreadiness(cluster, name) is None for name in names),
            "the catalog has chosen a history",
        )
        assert set(list_exited_nodes()) <= {names[-1]}
        if list_exited_nodes():
            assert "have commits that this node's log lacks" in read_log(cluster, names[-1])
            shutil.rmtree(nodes[-1].data_dir)
            cluster.restart_node(names[-1])
        for name in names:
            wait_until_ready(cluster, name)
        wait_until_serving(cluster)
        assert set(databases[0].client.list_database_names()) == {database.name for database in databases}
