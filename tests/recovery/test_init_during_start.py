"""`hearthdb init` creates no second copy of a region if it runs while the catalog nodes start."""

import contextlib
from pathlib import Path

from bootstrap import ALREADY_EXISTS, CREATION_MESSAGE, find_config_path, start_init
from node_status import read_log
from region_helpers import list_stores, run_region
from scenarios.lost_disks import erase_disks, list_names


def test_catalog_without_its_cached_topology_is_no_interrupted_bootstrap() -> None:
    with run_region() as cluster, contextlib.ExitStack() as cleanup:
        stores, catalog_nodes = list_stores(cluster), list_names(cluster, "catalog")
        cluster.kill_nodes(*stores, *catalog_nodes, *list_names(cluster, "front"))
        erase_disks(cluster, stores)
        for name in catalog_nodes:
            Path(cluster.get_node(name).data_dir, "worker-0/cluster-view").unlink(missing_ok=True)
        process = start_init(cleanup, find_config_path(cluster.directory))
        cluster.restart_nodes(*stores, *catalog_nodes)
        assert process.wait(30) == ALREADY_EXISTS
        assert [read_log(cluster, store).count(CREATION_MESSAGE) for store in stores] == [1, 1, 1]
