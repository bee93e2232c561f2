"""A store whose disk names it as the only voter serves no data that lacks acknowledged commits."""

import os
import shutil
import time
from pathlib import Path

import pymongo
import pytest
from pymongo.errors import PyMongoError

from harness import Database
from node_status import UNAVAILABLE, wait_until_serving
from region_helpers import REGION, add_store, run_region, wait_for_members, wait_until_ready
from test_fault_cases import BrokenPromiseError

FIRST_SEGMENT_BYTES = 256 << 10
# A store that has not answered after this long counts as refusing.
READ_TIMEOUT_S = 30


def check_present_or_unavailable(database: Database, document_id: object) -> None:
    deadline = time.monotonic() + READ_TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            with pymongo.timeout(2):
                document = database.entries.find_one({"_id": document_id})
        except PyMongoError as error:
            if not error.timeout and getattr(error, "code", None) != UNAVAILABLE:
                raise
            continue
        if document is None:
            raise BrokenPromiseError(f"the acknowledged document with _id={document_id!r} is missing")
        return


@pytest.mark.xfail(reason="nothing records where the log ends", raises=BrokenPromiseError, strict=True)
def test_sole_voter_without_its_newest_log_segment_serves_no_old_data() -> None:
    with run_region(store_count=1) as cluster:
        [store], database, document_id = cluster.list_nodes("store"), cluster.create_database(), os.urandom(16)
        for _ in range(10):
            database.entries.insert_one({"padding": os.urandom(FIRST_SEGMENT_BYTES // 8)})
        database.entries.insert_one({"_id": document_id})
        cluster.kill_nodes(store.name)
        [segment] = [path for path in Path(store.data_dir).glob("*/log/*.log") if document_id in path.read_bytes()]
        assert segment != min(segment.parent.glob("*.log"))
        segment.unlink()
        cluster.restart_node(store.name)
        check_present_or_unavailable(database, document_id)


@pytest.mark.xfail(reason="the old disk names no other voter", raises=BrokenPromiseError, strict=True)
def test_former_sole_voter_on_an_old_disk_serves_no_old_data(tmp_path: Path) -> None:
    with run_region(store_count=1) as cluster:
        [store], database = cluster.list_nodes("store"), cluster.create_database()
        database.entries.insert_one({"_id": "before_copy"})
        cluster.kill_nodes(store.name)
        shutil.copytree(store.data_dir, tmp_path / store.name)
        cluster.restart_node(store.name)
        wait_until_ready(cluster, store.name)
        wait_until_serving(cluster)
        stores = [store.name, add_store(cluster), add_store(cluster)]
        wait_for_members(cluster, stores)
        cluster.wait_for_replicas(REGION)
        database.entries.insert_one({"_id": "after_copy"})
        cluster.kill_nodes(*stores)
        shutil.rmtree(store.data_dir)
        shutil.move(tmp_path / store.name, store.data_dir)
        cluster.restart_node(store.name)
        check_present_or_unavailable(database, "after_copy")
