"""Checks streams that start before a commit at a disputed time.

Needs `cc` on PATH, x86-64, TMPDIR on a tmpfs, and release 0.4.0 in HEARTHDB_0_4_0.
"""

import os
import time

import pytest

from faults.disk_faults import wait_until_ready
from harness import REGIONS, assert_promise, require_condition, run_cluster
from markers import with_trigger
from scenarios.wrong_clocks import (
    create_databases,
    read_event_ids,
    restart_beside_dead_store,
    start_stores,
    upgrade_stores,
)


@pytest.mark.slow
@with_trigger
def test_first_stream_after_an_undated_commit_and_a_failover(is_triggered: bool) -> None:
    """A database's first stream, from the time of `hello`, has a later commit or fails."""
    with run_cluster(REGIONS[:1], ["--fronts", 1], binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        stores, databases = start_stores(cluster), create_databases(cluster)
        upgrade_stores(stores)
        for database in databases:
            database.entries.insert_one({"_id": 0})
        # The time of `hello` has whole seconds, and must follow the shards' last commits.
        time.sleep(3)
        start_time = cluster.client.admin.command("hello")["operationTime"]
        with restart_beside_dead_store(cluster, stores, databases, -60 * is_triggered) as (database, *_):
            database.entries.insert_one({"_id": 1})
        stores[0].kill()
        stores[0].start()
        require_condition(wait_until_ready([*stores]), "all stores are ready")
        event_ids = read_event_ids(database, start_time)
        assert_promise(event_ids in ([1], None), f"the insert 1 has given {event_ids=}")
