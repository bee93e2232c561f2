"""The archive's copy of users and schemas that exceed a message, or a store's memory budget, and its failures.

The tests of release 0.4.0 need its binary in HEARTHDB_0_4_0.
"""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects, list_shard_states
from harness import BINARY_PATH, Cluster, assert_promise, poll_until, require_condition, run_cluster, wait_until
from markers import with_trigger
from scenarios.archived_regions import HOME, SMALL_CLUSTER, ArchiveDirectory, flush_archives, run_region_restore

MAX_ROLE_COUNT = 1000
BATCH_USER_COUNT = 20
MEMORY_BUDGET_MIB = 256
SMALL_STORES = ["--store-threads", 1, "--set", f"storage.memory_budget_bytes={MEMORY_BUDGET_MIB << 20}"]


def create_users(cluster: Cluster, user_count: int, role_count: int) -> None:
    admin = cluster.client.admin
    credentials = admin.command("usersInfo", "root", showCredentials=True)["users"][0]["credentials"]
    roles = [{"role": "readWrite", "db": f"family_{index:050}"} for index in range(role_count)]
    for start in range(0, user_count, BATCH_USER_COUNT):
        names = (f"app_{index}" for index in range(start, start + BATCH_USER_COUNT))
        reply = admin.command(
            "createUsers", [{"user": name, "credentials": credentials, "roles": roles} for name in names]
        )
        require_condition(reply["n"] == BATCH_USER_COUNT, f"the users are created: {reply}")


def archive_users(cluster: Cluster, archive: ArchiveDirectory) -> None:
    archive.configure_region(cluster)
    wait_until(lambda: list_objects(archive.objects, "catalog"), "the users are uploaded")
    flush_archives(cluster)


def count_pages(archive: ArchiveDirectory) -> int:
    return sum(path.name != "index" for path in list_objects(archive.objects, "users/*/*"))


def read_peak_rss_mib(process_id: int) -> int:
    status = dict(line.split(":", 1) for line in Path(f"/proc/{process_id}/status").read_text().splitlines())
    return int(status["VmHWM"].split()[0]) >> 10


def check_memory_budget(cluster: Cluster) -> None:
    peak_mib = max(read_peak_rss_mib(node.pid) for node in cluster.list_nodes("store"))
    assert_promise(peak_mib < 1.2 * MEMORY_BUDGET_MIB, f"a store exceeds its budget: {peak_mib=}")


@pytest.mark.slow
def test_pages_follow_the_users(tmp_path: Path) -> None:
    """The users grow to several pages, change in a later term, and shrink to one page."""
    archive, user_count = ArchiveDirectory(tmp_path), 80
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source, run_cluster([HOME], SMALL_CLUSTER) as target:
        admin, key_path = source.client.admin, source.directory / "archive.key"

        def restores_users(expected_names: set[str]) -> bool:
            for user in target.client.admin.command("usersInfo", 1)["users"]:
                if user["user"] not in {"root", *expected_names}:
                    target.client.admin.command("dropUser", user["user"])
            exit_status, _ = run_region_restore(target, archive.url, key_path, HOME, "--with-users")
            users = target.client.admin.command("usersInfo", 1)["users"]
            return exit_status == 0 and {user["user"] for user in users} == {"root", *expected_names}

        archive_users(source, archive)
        create_users(source, user_count, MAX_ROLE_COUNT)
        names = {f"app_{index}" for index in range(user_count)}
        wait_until(lambda: restores_users(names) and count_pages(archive) == 3, "the users are in three pages")

        for store in source.list_nodes("store"):
            source.wait_for_replicas(HOME)
            source.restart_node(store.name)
        admin.command("dropUser", "app_0")
        names.remove("app_0")
        wait_until(lambda: restores_users(names) and count_pages(archive) == 3, "the pages are replaced")

        for name in names - {"app_1"}:
            admin.command("dropUser", name)
        wait_until(lambda: not list_objects(archive.objects, "users/*/*"), "the pages are deleted")
        assert restores_users({"app_1"})


@pytest.mark.slow
@with_trigger
def test_region_restore_creates_users_with_many_roles(tmp_path: Path, is_triggered: bool) -> None:
    """The users have 55 MB together. Those of the control have one role each."""
    archive, user_count, role_count = ArchiveDirectory(tmp_path), 600, MAX_ROLE_COUNT if is_triggered else 1
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source, run_cluster([HOME], SMALL_CLUSTER) as target:
        create_users(source, user_count, role_count)
        archive_users(source, archive)
        key_path = source.directory / "archive.key"
        exit_status, output = run_region_restore(target, archive.url, key_path, HOME, "--with-users")
        assert_promise(exit_status == 0 and f"users: {user_count} " in output, output)
        assert len(target.client.admin.command("usersInfo", "app_599")["users"][0]["roles"]) == role_count


@pytest.mark.slow
@with_trigger
@pytest.mark.cluster_settings(arguments=SMALL_STORES)
def test_copy_of_the_users_stays_within_the_memory_budget(
    small_cluster: Cluster, tmp_path: Path, is_triggered: bool
) -> None:
    """The users have 180 MB together. The control has no archive."""
    create_users(small_cluster, 3000, MAX_ROLE_COUNT)
    if is_triggered:
        archive_users(small_cluster, ArchiveDirectory(tmp_path))
    check_memory_budget(small_cluster)


@pytest.mark.slow
@pytest.mark.known_issue("Before the finalization of an upgrade from 0.4.0, one store holds all users")
@with_trigger
def test_copy_of_the_users_stays_within_the_memory_budget_during_an_upgrade(tmp_path: Path, is_triggered: bool) -> None:
    """The users have 180 MB together. The control finalizes the upgrade."""
    with run_cluster([HOME], [*SMALL_CLUSTER, *SMALL_STORES], binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        cluster.close_clients()
        cluster.stop_nodes()
        cluster.binary = str(BINARY_PATH)
        cluster.start_nodes()
        if not is_triggered:
            wait_until(lambda: cluster.run_cli("upgrade", "finalize", check=False) == "ok", "the upgrade is finalized")
        create_users(cluster, 3000, MAX_ROLE_COUNT)
        archive_users(cluster, ArchiveDirectory(tmp_path))
        check_memory_budget(cluster)


@pytest.mark.slow
@pytest.mark.known_issue("One store of an archived region holds all schemas")
@with_trigger
@pytest.mark.cluster_settings(arguments=SMALL_STORES)
def test_copy_of_the_schemas_stays_within_the_memory_budget(
    small_cluster: Cluster, tmp_path: Path, is_triggered: bool
) -> None:
    """The schemas have 120 MB together. The control has no archive."""
    for index in range(150):
        validator = {"$jsonSchema": {"description": "x" * 800_000}}
        small_cluster.client.admin.command("applySchema", f"app_{index}", collections={"a": {"validator": validator}})
    if is_triggered:
        archive_users(small_cluster, ArchiveDirectory(tmp_path))
    check_memory_budget(small_cluster)


@pytest.mark.slow
@with_trigger
def test_previous_release_reports_users_in_pages(tmp_path: Path, is_triggered: bool) -> None:
    """The command line of 0.4.0 cannot read pages. The users of the control fit into one."""
    archive, user_count = ArchiveDirectory(tmp_path), 80
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS]) as source, run_cluster([HOME], SMALL_CLUSTER) as target:
        create_users(source, user_count, MAX_ROLE_COUNT if is_triggered else 1)
        archive_users(source, archive)
        command = [os.environ["HEARTHDB_0_4_0"], "restore", "--archive", archive.url, "--region", HOME, "--with-users"]
        command += ["--key-file", str(source.directory / "archive.key"), "--uri", target.get_uri()]
        result = subprocess.run(command, capture_output=True, text=True)
        assert_promise(result.returncode == int(is_triggered), result.stdout + result.stderr)
        assert ("newer than 0.4.0" in result.stderr) == is_triggered, result.stderr
        assert len(target.client.admin.command("usersInfo", 1)["users"]) == (1 if is_triggered else 1 + user_count)


@pytest.mark.parametrize("object_name", ["catalog", "schemas"])
@pytest.mark.cluster_settings(arguments=FAST_UPLOADS)
def test_status_reports_a_failing_upload_of_the_catalog(
    small_cluster: Cluster, tmp_path: Path, object_name: str
) -> None:
    """A directory takes the place of the object."""
    archive, client = ArchiveDirectory(tmp_path), small_cluster.client
    archive.configure_region(small_cluster)
    path = wait_until(lambda: list_objects(archive.objects, object_name), "the object is uploaded")[0]

    def replace_object() -> bool:
        path.unlink(missing_ok=True)
        with contextlib.suppress(FileExistsError):
            path.mkdir()
        return path.is_dir()

    wait_until(replace_object, "no upload has preceded the directory")
    client.admin.command("applySchema", "journal", collections={})
    assert_promise(poll_until(lambda: "failing" in list_shard_states(client), 60), "no shard reports the failure")
    path.rmdir()
    wait_until(lambda: list_shard_states(client) == {"healthy"} and path.is_file(), "the upload succeeds")
