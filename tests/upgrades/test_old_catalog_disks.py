"""An old catalog disk in a cluster that release 0.4.0 has created. Needs that release in HEARTHDB_0_4_0."""

import os
import shutil
import time
from pathlib import Path

import pytest

from bootstrap import find_config_path, run_init
from harness import (
    BINARY_PATH,
    REGIONS,
    Cluster,
    assert_promise,
    poll_until,
    run_cluster,
    run_hearthdb,
)
from markers import with_trigger
from node_status import get_unreadiness, wait_until_serving
from region_helpers import wait_until_ready
from scenarios.operations import create_databases
from scenarios.upgraded_clusters import finalize_upgrade

# The logs release their entries after 70% of this.
ERASURE_DEADLINE_S = 4


def check_old_catalog_disk(cluster: Cluster, tmp_path: Path) -> None:
    nodes = cluster.list_nodes("catalog")
    names = [node.name for node in nodes]

    def restart_catalog() -> None:
        for _ in range(3):
            cluster.kill_nodes(*names)
            cluster.restart_nodes(*names)
            for name in names:
                wait_until_ready(cluster, name)
        wait_until_serving(cluster)

    create_databases(cluster.client, [f"user_{index}" for index in range(200)])
    restart_catalog()
    cluster.client.user_0.command("dropDatabase")
    time.sleep(3 * ERASURE_DEADLINE_S)
    cluster.kill_nodes(*names)
    for node in nodes:
        shutil.move(node.data_dir, tmp_path / node.name)
    cluster.restart_nodes(*names)
    run_init(find_config_path(cluster.directory), "--catalog")
    wait_until_serving(cluster)
    create_databases(cluster.client, [f"later_{index}" for index in range(50)])
    time.sleep(ERASURE_DEADLINE_S)

    cluster.kill_nodes(*names)
    shutil.rmtree(nodes[-1].data_dir)
    shutil.move(tmp_path / names[-1], nodes[-1].data_dir)
    for name in [names[-1], *names[:-1]]:
        run_hearthdb("cluster", "restart", name, "--dir", cluster.directory, check=False)

    def list_exited_nodes() -> list[str]:
        return [name for name in names if cluster.get_node(name).state != "running"]

    poll_until(lambda: list_exited_nodes() or all(get_unreadiness(cluster, name) is None for name in names), 30)
    exited_nodes = list_exited_nodes()
    assert_promise(exited_nodes == names[-1:], f"the node with the old disk must exit, but {exited_nodes=}")


@pytest.mark.slow
@pytest.mark.known_issue(
    "An old catalog disk wins after an `init --catalog` before the finalization", is_deterministic=False
)
@with_trigger
def test_old_catalog_disk_before_the_finalization(is_triggered: bool, tmp_path: Path) -> None:
    """The node on its disk from before `init --catalog` exits. Control: the upgrade was finalized before."""
    arguments = ["--fronts", 1, f"--set=storage.erasure_deadline_seconds={ERASURE_DEADLINE_S}"]
    with run_cluster(REGIONS[:1], arguments, binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        cluster.stop_nodes()
        cluster.binary = str(BINARY_PATH)
        cluster.start_nodes()
        if not is_triggered:
            finalize_upgrade(cluster)
        check_old_catalog_disk(cluster, tmp_path)
