"""Checks that a clock which is behind does not make correctly dated commits unrestorable.

Needs `cc` on PATH, x86-64, and TMPDIR on a tmpfs. One test needs release 0.4.0 in HEARTHDB_0_4_0.
"""

import os
import struct
import time
from datetime import datetime
from pathlib import Path

import pytest

from archives import list_shard_states, mark_time, restore_copy, wait_for_archive
from faults.machines import build_shim
from harness import REGIONS, Cluster, Database, assert_promise, run_cluster, run_hearthdb, wait_until
from markers import with_trigger
from outcomes import Failure, capture_outcome
from scenarios.wrong_clocks import (
    DAY_S,
    create_databases,
    restart_beside_dead_store,
    start_stores,
    upgrade_stores,
)


def archive_document(database: Database) -> datetime:
    """Inserts one document, and returns a later time that the archive covers."""
    database.entries.insert_one({})
    at_time = mark_time()
    wait_for_archive(database, at_time)
    return at_time


@pytest.mark.slow
@pytest.mark.parametrize("store_count", [1, 3])
@with_trigger
def test_restore_after_all_clocks_were_behind(store_count: int, is_triggered: bool) -> None:
    """A time before the fault is restorable after all clocks were a day behind for 5 s, without a commit."""
    with run_cluster(REGIONS[:1], ["--archive", "--fronts", 1, "--stores", store_count]) as cluster:
        stores, database = start_stores(cluster), cluster.create_named_database()
        at_time = archive_document(database)
        time.sleep(5)
        for offset_s in [-DAY_S * is_triggered, 0]:
            for store in stores:
                store.set_wall_clock_offset(offset_s)
            time.sleep(5)
        copy = capture_outcome(restore_copy, database, at_time)
        error = copy.message if isinstance(copy, Failure) else None
        assert_promise(error is None, f"the restore has failed: {error}")


@pytest.mark.slow
@with_trigger
def test_restore_an_earlier_time_during_a_dispute(is_triggered: bool) -> None:
    """The restarted store's clock is a day behind, or a day ahead in the control."""
    with run_cluster(REGIONS[:1], ["--archive", "--fronts", 1], binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        stores, databases = start_stores(cluster), create_databases(cluster)
        upgrade_stores(stores)
        at_time = max(archive_document(database) for database in databases[-2:])
        time.sleep(4)
        with restart_beside_dead_store(cluster, stores, databases, -DAY_S if is_triggered else DAY_S):
            outcomes = [capture_outcome(restore_copy, database, at_time) for database in databases]
        failures = [outcome.message for outcome in outcomes if isinstance(outcome, Failure)]
        assert_promise(not failures, f"{len(failures)} of {len(databases)} restores have failed: {failures[:1]}")


@pytest.mark.slow
@pytest.mark.cluster_settings(arguments=("--archive",))
@with_trigger
def test_restore_a_region_from_a_slow_machine(
    small_cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    """All nodes have right clocks. That of the command line is 1 hour behind."""
    database = small_cluster.create_named_database()
    wait_until(lambda: list_shard_states(small_cluster.client) == {"healthy"}, "all shards are archived")
    time.sleep(4)
    at_time = archive_document(database)
    small_cluster.client.drop_database(database)
    clock_path, directory = tmp_path / "clock", small_cluster.directory
    clock_path.write_bytes(struct.pack("qq", -3600 * 10**9 * is_triggered, 0))
    options = ["--archive", f"file://{directory}/archive", "--key-file", directory / "archive.key", "--dir", directory]
    options += ["--region", REGIONS[0], "--at", at_time.isoformat()]
    library = build_shim(small_cluster, "clock")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", library)
        patch.setenv("POWER_CLOCK_FILE", str(clock_path))
        result = run_hearthdb("restore", *options, check=False)
    assert_promise(result.returncode == 0, f"the restore has failed: {result.stderr}")
    assert database.entries.count_documents({}) == 1
