"""A store that has lost its bootstrap id rejoins."""

import pytest

from faults.disk_faults import list_stores, wait_until_ready
from harness import Cluster, assert_promise, require_condition


@pytest.mark.slow
@pytest.mark.parametrize("pattern", ["founding-id*", "founding-id"], ids=["trigger", "control"])
def test_restart_without_bootstrap_id(small_cluster: Cluster, pattern: str) -> None:
    """A store whose disk has lost the files that match `pattern` rejoins its region, and its peers stay ready."""
    stores = list_stores(small_cluster)
    small_cluster.create_named_database().entries.insert_one({})
    stores[0].kill()
    paths = list(stores[0].data_directory.glob(f"worker-*/{pattern}"))
    require_condition(paths, f"the data directory has files that match {pattern}")
    for path in paths:
        path.unlink()
    stores[0].start()
    is_ready = wait_until_ready(stores, timeout_s=30)
    assert_promise(is_ready, f"30 s after the restart: {[store.fetch_endpoint('/ready') for store in stores]}")
