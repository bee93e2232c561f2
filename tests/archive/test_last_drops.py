"""The catalog's record of a name's latest drop, and the archive's record of a database's end."""

from pathlib import Path

from archives import FAST_UPLOADS, list_objects, mark_time, restore_copy
from control import expect_error
from harness import run_cluster, wait_until
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory


def test_undrop_a_restored_database_that_was_dropped_during_an_outage(tmp_path: Path) -> None:
    archive, backup_path = ArchiveDirectory(tmp_path), tmp_path / "backup"
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as cluster:
        admin = cluster.client.admin
        archive.configure_region(cluster)
        admin.command("applySchema", "journal", collections={"entries": {}})
        database = cluster.create_named_database(schema="journal")
        database.entries.insert_one({"_id": "in_backup"})
        cluster.run_cli("backup", database.name, "--output", backup_path)
        database.entries.insert_one({"_id": "replaced"})
        with archive.run_outage(cluster):
            cluster.run_cli("restore", "--input", backup_path, "--drop")
            database.entries.insert_one({"_id": "latest"})
            at_time = mark_time()
            cluster.client.drop_database(database)
        assert admin.command("undropDatabase", database.name)["schema"] == "journal"
        assert database.entries.distinct("_id") == ["in_backup", "latest"]
        copy = restore_copy(database, at_time)
        assert admin.command("describeDatabase", copy.name)["schema"] == "journal"


def test_switch_fails_after_the_name_was_created_and_dropped() -> None:
    with run_cluster([HOME], SMALL_CLUSTER) as cluster:
        staged_name = cluster.client.admin.command("stageDatabase", "user_a", region=HOME)["stagedName"]
        cluster.client.drop_database(cluster.create_named_database("user_a"))
        with expect_error(112, "was created, dropped or moved"):
            cluster.client.admin.command("commitStagedDatabase", staged_name)


def test_erasure_aborts_the_staged_copies_of_its_name(tmp_path: Path) -> None:
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as cluster:
        admin = cluster.client.admin
        ArchiveDirectory(tmp_path).configure_region(cluster)
        erased, kept = (admin.command("stageDatabase", name, region=HOME)["stagedName"] for name in ("a", "user_a"))
        admin.command("eraseDatabase", "a")
        with expect_error(26, "it was aborted"):
            admin.command("commitStagedDatabase", erased)
        admin.command("commitStagedDatabase", kept)


def test_dropped_database_stays_dropped_without_its_end_object(tmp_path: Path) -> None:
    archive = ArchiveDirectory(tmp_path)
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as cluster:
        archive.configure_region(cluster)
        database = cluster.create_named_database()
        cluster.client.drop_database(database)
        wait_until(lambda: list_objects(archive.objects, "*.end-*"), "the archive has the drop")[0].unlink()
        with expect_error(26, "had been dropped"):
            restore_copy(database, mark_time())
