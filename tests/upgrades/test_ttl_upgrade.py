"""No TTL that an earlier release left outdated in a database or a backup deletes a document."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from control import PASSWORD
from data_fixture import FIXTURE_REGIONS
from harness import Client, open_cluster, run_cluster, run_hearthdb, wait_until
from scenarios.backups import restore_backup
from scenarios.schema_versions import HOUR_S, apply_indexes, build_ttl_index, describe_after_use, get_adopted_version
from ttl_fixture import BACKUP_FILE_NAME, ENTRY_COUNT, RAISED_TTL_S, TTL_BACKUP_DIRECTORY, TTL_FIXTURE_DIRECTORY


@pytest.fixture(scope="module", params=sorted(TTL_FIXTURE_DIRECTORY.iterdir()), ids=lambda path: path.name)
def cluster_directory(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("upgrade") / "cluster"
    shutil.unpack_archive(request.param, directory)
    return directory


@pytest.fixture(scope="module")
def client(cluster_directory: Path) -> Iterator[Client]:
    with open_cluster(cluster_directory, FIXTURE_REGIONS) as cluster:
        yield cluster.connect_client(username="root", password=PASSWORD)


@pytest.mark.parametrize(
    ("name", "expected_count"), [("raised", ENTRY_COUNT), ("removed", ENTRY_COUNT), ("unchanged", 0)]
)
def test_idle_database_follows_the_current_ttl(client: Client, name: str, expected_count: int) -> None:
    wait_until(
        lambda: client.admin.command("describeDatabase", name).get("schemaVersion") == 2,
        "expiry has adopted the schema",
        30,
    )
    assert client[name].entries.count_documents({}) == expected_count


def test_database_with_a_stored_failure_follows_the_raised_ttl(client: Client) -> None:
    assert client.violated.entries.count_documents({}) == ENTRY_COUNT
    wait_until(
        lambda: client.violated.entries.index_information()["retention"]["expireAfterSeconds"] == RAISED_TTL_S,
        "the repeated adoption has raised the TTL",
    )
    assert (client.violated.entries.count_documents({}), get_adopted_version(client.violated)) == (ENTRY_COUNT, 1)


def test_ttl_from_coll_mod_lasts_until_a_version_changes_it(client: Client) -> None:
    assert client.modified.entries.count_documents({}) == ENTRY_COUNT
    apply_indexes(client, "modified", build_ttl_index(HOUR_S), {"key": {"day": 1}})
    wait_until(lambda: describe_after_use(client.modified)["schemaVersion"] == 2, "the database adopts version 2")
    assert client.modified.entries.index_information()["retention"]["expireAfterSeconds"] == RAISED_TTL_S
    assert client.modified.entries.count_documents({}) == ENTRY_COUNT
    apply_indexes(client, "modified", build_ttl_index(HOUR_S - 1))
    wait_until(lambda: client.modified.entries.count_documents({}) == 0, "version 3 has expired the entries")


def test_backup_without_versions_keeps_its_ttl_under_any_version(cluster_directory: Path) -> None:
    with run_cluster(["us-east"]) as target:
        client = target.connect_client()
        for version in range(3):
            apply_indexes(client, "modified", build_ttl_index(HOUR_S - version))
        restore_backup(target, cluster_directory / BACKUP_FILE_NAME)
        assert (client.modified.entries.count_documents({}), get_adopted_version(client.modified)) == (ENTRY_COUNT, 3)


@pytest.mark.parametrize("path", sorted(TTL_BACKUP_DIRECTORY.iterdir()), ids=lambda path: path.name)
@pytest.mark.parametrize("flags", [[], ["--without-schemas"]], ids=str)
def test_backup_with_an_outdated_ttl_keeps_its_documents(path: Path, flags: list[str]) -> None:
    with run_cluster(["us-east"]) as target:
        client = target.connect_client()
        arguments = ["restore", "--input", path, "--dir", target.directory]
        result = run_hearthdb(*arguments, *flags, check=bool(flags))
        if not flags:
            assert (result.returncode, client.list_database_names()) == (1, ["raised", "removed"])
            result = run_hearthdb(*arguments, "raised_beside_added", "removed_beside_added", "--without-schemas")
        for change, expected_ttl_s in [("raised", RAISED_TTL_S), ("removed", None)]:
            for database in (client[change], client[f"{change}_beside_added"]):
                assert database.entries.count_documents({}) == ENTRY_COUNT
                assert database.notes.count_documents({}) == 1
                assert database.entries.index_information()["retention"].get("expireAfterSeconds") == expected_ttl_s
        assert f"has no TTL instead of {HOUR_S} s" in result.stderr
