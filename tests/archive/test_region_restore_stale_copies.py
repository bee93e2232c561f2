"""A region restore does not return a database whose end its own archive has missed."""

import contextlib
import os
import re
import shutil
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, list_shard_states, mark_time, wait_for_archive
from bootstrap import find_config_path, run_init
from harness import BINARY_PATH, Cluster, assert_promise, require_condition, run_cluster, wait_until
from markers import with_trigger
from outcomes import capture_status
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


def wait_for_schemas(archive: ArchiveDirectory) -> None:
    """That object records the number of shards and the archives that were configured before `archive`."""
    wait_until(lambda: list_objects(archive.objects, "schemas"), "the schemas are uploaded")


def create_archived_databases(
    cluster: Cluster, parent: Path, *names: str, is_previous_release: bool = False
) -> dict[str, ArchiveDirectory]:
    """Returns the archive of each region. Each database is in `HOME`, and has the document 1."""
    archives = {region: ArchiveDirectory(parent, region) for region in REGIONS}
    for region in (OTHER_REGION, HOME):
        archives[region].configure_region(cluster, region)
    if not is_previous_release:
        wait_for_schemas(archives[HOME])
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


def recreate_region(cluster: Cluster, region: str, waits_for_health: bool = True) -> None:
    cluster.restart_nodes(*(store.name for store in cluster.list_nodes("store", region)))
    run_init(find_config_path(cluster.directory), "--region", region)
    if waits_for_health:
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


@pytest.mark.known_issue("A region restore returns a database that was dropped after the loss of its shard")
@pytest.mark.parametrize("case", ["same_cluster", "previous_release", "control"])
def test_report_a_dropped_database_of_a_lost_shard(tmp_path: Path, case: str) -> None:
    """The target has lost the shard itself, or HEARTHDB_0_4_0 has. In the control, the region keeps its disks."""
    is_previous = case == "previous_release"
    binary = os.environ["HEARTHDB_0_4_0"] if is_previous else BINARY_PATH
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS], binary=binary) as source, contextlib.ExitStack() as stack:
        archives = create_archived_databases(source, tmp_path, "dropped", is_previous_release=is_previous)
        if case != "control":
            erase_stores(source, HOME)
            recreate_region(source, HOME)
        source.client.drop_database("dropped")
        flush_archives(source)
        target = stack.enter_context(run_cluster([HOME], SMALL_CLUSTER)) if is_previous else source
        exit_status, output = run_region_restore(target, archives[HOME].url, source.directory / "archive.key")
        names = target.client.list_database_names()
        assert_promise(exit_status != 0 or not names, f"{names=}: {output}")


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


@pytest.mark.known_issue("A region restore returns a stale copy if no listed archive records the move")
@pytest.mark.parametrize("case", ["previous_release", "no_archive", "control"])
def test_report_a_database_that_has_moved_to_an_unlisted_archive(tmp_path: Path, case: str) -> None:
    """The database moves during an outage of its own archive. HEARTHDB_0_4_0 lists no other archive."""
    binary = os.environ["HEARTHDB_0_4_0"] if case == "previous_release" else BINARY_PATH
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS], binary=binary) as source:
        archives = {region: ArchiveDirectory(tmp_path, region) for region in REGIONS}
        for region in [HOME] if case == "no_archive" else reversed(REGIONS):
            archives[region].configure_region(source, region)
        if case != "previous_release":
            wait_for_schemas(archives[HOME])
        source.create_named_database("departed").entries.insert_one({"_id": 1})
        flush_archives(source)
        archives[HOME].replace_link(archives[HOME].regular_file)
        source.client.admin.command("moveDatabase", "departed", toRegion=OTHER_REGION)
        source.client.departed.entries.insert_one({"_id": 2})
        if case != "no_archive":
            wait_for_archive(source.client.departed, mark_time())
        key_path = stop_source(source, archives, tmp_path)
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archives[HOME].url, key_path)
        names = target.client.list_database_names()
        assert_promise(exit_status != 0 or not names, f"{names=}: {output}")


@pytest.mark.known_issue("A region restore returns a stale copy if the key of the name's later database is damaged")
@with_trigger
def test_report_a_database_whose_name_has_a_damaged_later_key(tmp_path: Path, is_triggered: bool) -> None:
    """The name passes to another region during an outage of the database's archive. The control has an intact key."""
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        archives = create_archived_databases(source, tmp_path, "reused")
        archives[HOME].replace_link(archives[HOME].regular_file)
        source.client.drop_database("reused")
        wait_for_archive(source.create_named_database("reused", OTHER_REGION), mark_time())
        key_path = stop_source(source, archives, tmp_path)
    stream_key_paths = list_objects(archives[OTHER_REGION].objects, "*.key")
    require_condition(stream_key_paths, "the other archive has the later database")
    for path in stream_key_paths if is_triggered else []:
        path.write_bytes(path.read_bytes()[:-1])
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archives[HOME].url, key_path)
        names = target.client.list_database_names()
        assert_promise(exit_status != 0 or not names, f"{names=}: {output}")


@pytest.mark.known_issue("The logs of lost shards hide that their replacements have never uploaded")
@with_trigger
def test_report_replacement_shards_without_uploads(tmp_path: Path, is_triggered: bool) -> None:
    """The region is recreated during an outage of its archive, and gets a database. The control has no outage."""
    with run_cluster(REGIONS, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        archives = create_archived_databases(source, tmp_path)
        erase_stores(source, HOME)
        if is_triggered:
            archives[HOME].replace_link(archives[HOME].regular_file)
        recreate_region(source, HOME, waits_for_health=not is_triggered)
        wait_until(lambda: capture_status(source.create_named_database) == "ok", "a new shard has the database")
        if not is_triggered:
            flush_archives(source)
        key_path = stop_source(source, archives, tmp_path)
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archives[HOME].url, key_path)
        names = target.client.list_database_names()
        assert_promise(exit_status != 0 or names, f"the restore succeeds without the database: {output}")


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
