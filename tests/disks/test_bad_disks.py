"""A store that returns with an old or empty disk causes no stale answer, and is rebuilt from its peers."""

import shutil
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pymongo
import pytest
from pymongo.errors import PyMongoError

from harness import REGIONS, Cluster, Database, Node, run_cluster
from journal_writers import check_entries, run_writers, write_entry
from region_helpers import wait_for_suspension

pytestmark = pytest.mark.real_disk

REGION = "us-east"
# Several election timeouts, in which replicas that trusted their disks would elect a leader and answer.
STALE_READ_TIMEOUT_S = 4


@pytest.fixture
def region_cluster() -> Iterator[Cluster]:
    with run_cluster([REGION]) as cluster:
        cluster.wait_for_replicas(REGION)
        yield cluster


def prepare_bad_disk(cluster: Cluster, store: Node, disk_kind: str, directory: Path) -> None:
    """Copies the store's current data into the empty `directory` if `disk_kind` is `old`."""
    if disk_kind == "old":
        cluster.kill_nodes(store.name)
        shutil.copytree(store.data_dir, directory, dirs_exist_ok=True)
        cluster.restart_node(store.name)
        cluster.wait_for_replicas(REGION)


def replace_disk(store: Node, directory: Path) -> None:
    shutil.rmtree(store.data_dir)
    shutil.copytree(directory, store.data_dir)


def assert_unavailable(database: Database) -> None:
    with pytest.raises(PyMongoError), pymongo.timeout(STALE_READ_TIMEOUT_S):
        database.profile.find_one()


@pytest.mark.parametrize(("disk_kind", "is_suspended"), [("old", False), ("empty", False), ("old", True)])
def test_wait_for_only_store_with_last_commits(
    region_cluster: Cluster, disk_kind: str, is_suspended: bool, tmp_path: Path
) -> None:
    store_a, store_b, store_c = region_cluster.list_nodes("store")
    databases = [region_cluster.create_database() for _ in range(8)]
    acknowledged = {database.name: [write_entry(database)] for database in databases}
    prepare_bad_disk(region_cluster, store_b, disk_kind, tmp_path)

    region_cluster.isolate_target(store_c.name)
    if is_suspended:
        wait_for_suspension(region_cluster, store_c.name)
    for database in databases:
        acknowledged[database.name] += [write_entry(database) for _ in range(3)]
    region_cluster.pause_node(store_a.name)
    region_cluster.kill_nodes(store_b.name)
    replace_disk(store_b, tmp_path)
    region_cluster.restart_node(store_b.name)
    region_cluster.heal_network()
    with ThreadPoolExecutor(len(databases)) as executor:
        list(executor.map(assert_unavailable, databases))

    region_cluster.resume_node(store_a.name)
    for database in databases:
        acknowledged[database.name].append(write_entry(database))
    region_cluster.wait_for_replicas(REGION)

    # The other two stores now hold every commit.
    region_cluster.kill_nodes(store_a.name)
    for database in databases:
        check_entries(database, [*acknowledged[database.name], write_entry(database)])


def test_replace_every_disk_in_turn_under_load(region_cluster: Cluster, tmp_path: Path) -> None:
    with run_writers([region_cluster.create_database() for _ in range(8)]) as writers:
        for store in region_cluster.list_nodes("store"):
            region_cluster.kill_nodes(store.name)
            replace_disk(store, tmp_path)
            writers.wait_for_commits()
            region_cluster.restart_node(store.name)
            region_cluster.wait_for_replicas(REGION)


@pytest.mark.parametrize("disk_kind", ["old", "empty"])
def test_restart_all_stores_with_one_bad_disk(region_cluster: Cluster, disk_kind: str, tmp_path: Path) -> None:
    stores = region_cluster.list_nodes("store")
    with run_writers([region_cluster.create_database() for _ in range(8)]) as writers:
        prepare_bad_disk(region_cluster, stores[0], disk_kind, tmp_path)
        writers.wait_for_commits()
        region_cluster.kill_nodes(*(store.name for store in stores))
        replace_disk(stores[0], tmp_path)
        for store in stores:
            region_cluster.restart_node(store.name)
        writers.wait_for_commits()
        region_cluster.wait_for_replicas(REGION)


# The bad disk runs alone, and then with one good disk, for `interval_s` each. In a single region the fronts' revocation
# proofs expire 8 s after the kill, which two intervals of 3 s can exceed. Other regions' directories renew them.
@pytest.mark.parametrize(("regions", "interval_s"), [([REGION], 1.5), (REGIONS, 3)])
@pytest.mark.parametrize("disk_kind", ["old", "empty"])
def test_restart_all_stores_with_one_bad_disk_and_valid_proofs(
    regions: Sequence[str], interval_s: float, disk_kind: str, tmp_path: Path
) -> None:
    with run_cluster(regions) as cluster:
        cluster.wait_for_replicas(REGION)
        stores = cluster.list_nodes("store", REGION)
        with run_writers([cluster.create_database(REGION) for _ in range(8)]) as writers:
            prepare_bad_disk(cluster, stores[0], disk_kind, tmp_path)
            writers.wait_for_commits()
            cluster.kill_nodes(*(store.name for store in stores))
            replace_disk(stores[0], tmp_path)
            cluster.restart_nodes(*(store.name for store in stores), interval_s=interval_s)
            writers.wait_for_commits()
            cluster.wait_for_replicas(REGION)
