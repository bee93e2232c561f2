"""A region restore does not return a database whose end its own archive has missed."""

import re
import shutil
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, list_shard_states, mark_time, wait_for_archive
from bootstrap import find_config_path, run_init
from harness import Cluster, assert_promise, run_cluster, wait_until
from markers import with_trigger
from scenarios.archived_regions import (
    HOME,
    NEAR_REGIONS,
    OTHER_REGION,
    SMALL_CLUSTER,
    ArchiveDirectory,
    flush_archives,
    run_region_restore,
)

REGIONS = [HOME, OTHER_REGION]
pytestmark = pytest.mark.slow


def create_archived_databases(cluster: Cluster, parent: Path, *names: str) -> dict[str, ArchiveDirectory]:
    """Returns the archive of each region. Each database is in `HOME`, and has the document 1."""
    archives = {region: ArchiveDirectory(parent, region) for region in REGIONS}
    for region, archive in archives.items():
        archive.configure_region(cluster, region)
    for name in names:
        cluster.create_named_database(name).entries.insert_one({"_id": 1})
    flush_archives(cluster)
    return archives


def stop_source(cluster: Cluster, archives: dict[str, ArchiveDirectory], parent: Path) -> Path:
    """Ends the outage of `HOME` after the last upload, and returns a copy of the master key."""
    cluster.close_clients()
    cluster.kill_running_nodes()
    archives[HOME].replace_link(archives[HOME].objects)
    return Path(shutil.copy(cluster.directory / "archive.key", parent))


def list_failed_names(output: str) -> list[str]:
    return sorted(re.findall(r'cannot restore database "(\w+)"', output))


def erase_stores(cluster: Cluster, region: str) -> None:
    stores = cluster.list_nodes("store", region)
    cluster.kill_nodes(*(store.name for store in stores))
    for store in stores:
        shutil.rmtree(store.data_dir)


def recreate_region(cluster: Cluster, region: str) -> None:
    cluster.restart_nodes(*(store.name for store in cluster.list_nodes("store", region)))
    run_init(find_config_path(cluster.directory), "--region", region)
    wait_until(lambda: cluster.run_cli("status", "--check", check=False) == "ok", "the cluster is healthy")


def test_omit_a_database_whose_name_has_passed_to_another_region(tmp_path: Path) -> None:
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        archives = create_archived_databases(source, tmp_path, "live", "dropped", "unchanged")
        archives[HOME].replace_link(archives[HOME].regular_file)
        for name in ("live", "dropped"):
            source.client.drop_database(name)
            database = source.create_named_database(name, OTHER_REGION)
            database.entries.insert_one({"_id": 2})
            wait_for_archive(database, mark_time())
        source.client.drop_database("dropped")
        wait_until(lambda: list_objects(archives[OTHER_REGION].objects, "*.end-*"), "the drop is uploaded")
        key_path = stop_source(source, archives, tmp_path)
    with run_cluster(REGIONS, NEAR_REGIONS) as target:
        for region in REGIONS * 2:
            exit_status, output = run_region_restore(target, archives[region].url, key_path, region)
            assert_promise(exit_status == 0, f"{region=}: {output}")
        ids = {name: target.client[name].entries.distinct("_id") for name in target.client.list_database_names()}
        assert_promise(ids == {"live": [2], "unchanged": [1]}, f"{ids=}")


def test_report_a_database_whose_later_copy_is_damaged(tmp_path: Path) -> None:
    """The database that has moved the other way does not need its damaged earlier copy."""
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        archives = create_archived_databases(source, tmp_path, "departed")
        arrived = source.create_named_database("arrived", OTHER_REGION)
        source.client.admin.command("moveDatabase", "arrived", toRegion=HOME)
        wait_for_archive(arrived, mark_time())
        flush_archives(source)
        archives[HOME].replace_link(archives[HOME].regular_file)
        source.client.admin.command("moveDatabase", "departed", toRegion=OTHER_REGION)
        source.client.departed.entries.insert_one({"_id": 2})
        wait_for_archive(source.client.departed, mark_time())
        key_path = stop_source(source, archives, tmp_path)
    for path in list_objects(archives[OTHER_REGION].objects, "*.key"):
        path.write_bytes(path.read_bytes()[:-1])
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archives[HOME].url, key_path)
        names = target.client.list_database_names()
        assert_promise((exit_status, names) == (1, ["arrived"]), f"{exit_status=} {names=}: {output}")
        at_time = output.partition("--at ")[2].split()[0]
        exit_status, output = run_region_restore(
            target, archives[HOME].url, key_path, HOME, "departed", "--at", at_time
        )
        assert exit_status == 0, output
        assert target.client.departed.entries.distinct("_id") == [1]


@with_trigger
def test_omit_a_database_that_was_dropped_after_the_loss_of_its_shard(tmp_path: Path, is_triggered: bool) -> None:
    """In the control, the region keeps its disks."""
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        archives = create_archived_databases(source, tmp_path, "dropped")
        if is_triggered:
            erase_stores(source, HOME)
            recreate_region(source, HOME)
        source.client.drop_database("dropped")
        flush_archives(source)
        key_path = stop_source(source, archives, tmp_path)
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archives[HOME].url, key_path)
        names = target.client.list_database_names()
        assert_promise(exit_status != 0 or not names, f"{names=}: {output}")
        assert (exit_status, "has lost their shard" in output) == (int(is_triggered), is_triggered), output
        exit_status, output = run_region_restore(target, archives[HOME].url, key_path, HOME, "--accept-stale")
        assert (exit_status, target.client.list_database_names()) == (0, ["dropped"] if is_triggered else []), output


def test_omit_a_lost_move_once_its_name_has_a_later_database(tmp_path: Path) -> None:
    """The target of two moves is lost before their upload, and only one of the databases is restored afterwards."""
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        archives = create_archived_databases(source, tmp_path, "repaired", "lost")
        other_archive, time_before_moves = archives[OTHER_REGION], mark_time()
        other_archive.replace_link(other_archive.regular_file)
        for name in ("repaired", "lost"):
            source.client.admin.command("moveDatabase", name, toRegion=OTHER_REGION)
        erase_stores(source, OTHER_REGION)
        other_archive.replace_link(other_archive.objects)
        recreate_region(source, OTHER_REGION)
        wait_until(lambda: list_shard_states(source.client) == {"healthy"}, "every shard uploads")
        time_before_repair = mark_time()
        source.client.admin.command(
            "restoreDatabase", "repaired", atTime=time_before_moves, replace=True, region=OTHER_REGION
        )
        source.client.repaired.entries.insert_one({"_id": 2})
        time_after_repair = mark_time()
        wait_for_archive(source.client.repaired, time_after_repair)
        flush_archives(source)
        key_path = stop_source(source, archives, tmp_path)
    with run_cluster(REGIONS, NEAR_REGIONS) as target:
        for flags, expected_names in [
            (["--at", time_before_repair.isoformat()], ["lost", "repaired"]),
            (["--at", time_after_repair.isoformat()], ["lost"]),
            ([], ["lost"]),
        ]:
            exit_status, output = run_region_restore(target, archives[HOME].url, key_path, HOME, *flags)
            assert_promise((exit_status, list_failed_names(output)) == (1, expected_names), f"{flags=}: {output}")
        exit_status, output = run_region_restore(target, other_archive.url, key_path, OTHER_REGION)
        assert exit_status == 0, output
        assert target.client.repaired.entries.distinct("_id") == [1, 2]


@with_trigger
def test_omit_a_moved_database_while_its_archive_is_unreachable(tmp_path: Path, is_triggered: bool) -> None:
    """The database moves during an outage of its own archive. In the control, the restore can read the other one."""
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        archives = create_archived_databases(source, tmp_path, "departed")
        archives[HOME].replace_link(archives[HOME].regular_file)
        source.client.admin.command("moveDatabase", "departed", toRegion=OTHER_REGION)
        source.client.departed.entries.insert_one({"_id": 2})
        wait_for_archive(source.client.departed, mark_time())
        key_path = stop_source(source, archives, tmp_path)
    if is_triggered:
        archives[OTHER_REGION].replace_link(archives[OTHER_REGION].regular_file)
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archives[HOME].url, key_path)
        names = target.client.list_database_names()
        assert_promise(exit_status != 0 or not names, f"{names=}: {output}")
        assert (exit_status, names) == ((1, ["departed"]) if is_triggered else (0, [])), output
        if is_triggered:
            assert "may be stale" in output and archives[OTHER_REGION].url in output, output
            new_location = f"{OTHER_REGION}=file://{archives[OTHER_REGION].objects}"
            exit_status, output = run_region_restore(target, archives[HOME].url, key_path)
            assert exit_status == 0 and "may be stale" in output, output
            for flags, expected_names in [(["--accept-stale"], ["departed"]), (["--other-archive", new_location], [])]:
                target.client.drop_database("departed")
                exit_status, output = run_region_restore(target, archives[HOME].url, key_path, HOME, *flags)
                assert (exit_status, target.client.list_database_names()) == (0, expected_names), f"{flags=}: {output}"


def test_omit_the_departed_databases_of_a_lost_region_at_a_later_time(tmp_path: Path) -> None:
    """One database moves after its region's last upload, and another is restored elsewhere after the loss."""
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        archives = create_archived_databases(source, tmp_path, "moved", "repaired", "lost")
        archived_time = mark_time()
        flush_archives(source)
        archives[HOME].replace_link(archives[HOME].regular_file)
        source.client.admin.command("moveDatabase", "moved", toRegion=OTHER_REGION)
        erase_stores(source, HOME)
        archives[HOME].replace_link(archives[HOME].objects)
        recreate_region(source, HOME)
        wait_until(lambda: list_shard_states(source.client) == {"healthy"}, "every shard uploads")
        time_before_repair = mark_time()
        source.client.admin.command(
            "restoreDatabase", "repaired", atTime=archived_time, replace=True, region=OTHER_REGION
        )
        source.client.repaired.entries.insert_one({"_id": 2})
        time_after_repair = mark_time()
        wait_for_archive(source.client.repaired, time_after_repair)
        flush_archives(source)
        key_path = stop_source(source, archives, tmp_path)
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        for at_time, expected_names in [(time_before_repair, ["lost", "repaired"]), (time_after_repair, ["lost"])]:
            exit_status, output = run_region_restore(
                target, archives[HOME].url, key_path, HOME, "--at", at_time.isoformat()
            )
            assert_promise((exit_status, list_failed_names(output)) == (1, expected_names), f"{at_time=}: {output}")
        exit_status, output = run_region_restore(
            target, archives[HOME].url, key_path, HOME, "--at", archived_time.isoformat()
        )
        assert (exit_status, sorted(target.client.list_database_names())) == (0, ["lost", "moved", "repaired"]), output
