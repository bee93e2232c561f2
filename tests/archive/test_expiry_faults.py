"""Expiry and erasure continue with a full archive, a damaged marker, and buckets in two S3 regions.

Needs `unshare` with user namespaces, and SeaweedFS.
"""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from archives import (
    BUCKET,
    S3Server,
    list_objects,
    list_shard_states,
    mark_time,
    restore_copy,
    run_s3_server,
    wait_for_archive,
)
from faults.disk_faults import list_stores, mount_small_disk, wait_until_ready
from faults.s3_region_proxy import run_region_proxy
from harness import (
    Cluster,
    assert_promise,
    poll_until,
    require_condition,
    wait_until,
)
from markers import with_trigger
from outcomes import Failure, capture_status
from scenarios.damaged_archives import HOME, OTHER_REGION, configure_archive, flip_bit


def fill_disk(path: Path) -> None:
    """Appends to `path` until its file system has no free block."""
    with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
        for _ in range(100_000):
            file.write(bytes(4096))


@pytest.mark.slow
@with_trigger
def test_full_archive_expires_a_dropped_database(small_cluster: Cluster, is_triggered: bool) -> None:
    """The copies of dropped databases leave a full archive after the retention, and uploads then resume."""
    disk = mount_small_disk(small_cluster, "archive", 32)
    configure_archive(small_cluster, f"file://{disk}/archive", retentionSeconds=20)
    database, dropped_database = (small_cluster.create_named_database(name) for name in ("user_a", "user_b"))
    dropped_database.entries.insert_many({"body": os.urandom(100_000)} for _ in range(100))
    wait_until(lambda: sum(map(os.path.getsize, list_objects(disk, "*.base-*"))) > 9e6, "the archive has a base image")
    small_cluster.client.drop_database(dropped_database.name)
    [end_path] = wait_until(lambda: list_objects(disk, "*.end-*"), "the archive has the drop")
    if is_triggered:
        fill_disk(disk / "other-data")
    database.entries.insert_one({})
    is_expired = poll_until(lambda: not list_objects(end_path.parent), 60, 1)
    assert_promise(
        is_expired,
        f"60 s after the drop, with retentionSeconds=20: {[path.name for path in list_objects(end_path.parent)]}; "
        f"states={list_shard_states(small_cluster.client)} "
        f"eraseDatabase={capture_status(small_cluster.client.admin.command, 'eraseDatabase', dropped_database.name)}",
    )


@pytest.mark.slow
@pytest.mark.parametrize("damaged_name", ["closed", "head", None])
def test_expiry_beside_a_damaged_marker(small_cluster: Cluster, tmp_path: Path, damaged_name: str | None) -> None:
    """A dropped database expires from the current log and a former one, although an object of the latter is damaged."""
    configure_archive(small_cluster, f"file://{tmp_path}", retentionSeconds=10)
    database = small_cluster.create_named_database()
    database.entries.insert_one({})
    wait_for_archive(database, mark_time())
    [key_path] = list_objects(tmp_path, "*.key")
    log_directory = tmp_path / HOME / "logs" / key_path.name.partition("-")[0]
    small_cluster.client.admin.command("configureRegion", HOME, archive=False)
    configure_archive(small_cluster, f"file://{tmp_path}", retentionSeconds=10)
    wait_until((log_directory / "closed").exists, "the archive has a closed log")
    if damaged_name:
        flip_bit(log_directory / damaged_name)
    small_cluster.client.drop_database(database.name)
    wait_until(lambda: list_objects(tmp_path, "*.end-*"), "the archive has the drop")
    assert_promise(
        poll_until(lambda: not list_objects(tmp_path, "*.key"), 40, 1),
        f"a key remains 40 s after the drop, with retentionSeconds=10; {list_shard_states(small_cluster.client)}",
    )


def test_status_reports_a_failing_expiry(small_cluster: Cluster, tmp_path: Path) -> None:
    configure_archive(small_cluster, f"file://{tmp_path}", retentionSeconds=10)
    # The uploads do not use this partition, whose listing fails.
    partition_path = tmp_path / HOME / "databases" / "00"
    partition_path.parent.mkdir(exist_ok=True)
    partition_path.symlink_to(partition_path)
    wait_until(lambda: "failing" in list_shard_states(small_cluster.client), "a shard reports the failure")
    partition_path.unlink()
    wait_until(lambda: set(list_shard_states(small_cluster.client)) == {"healthy"}, "the expiry has resumed")


@pytest.fixture(scope="module")
def s3_server() -> Iterator[S3Server]:
    """A server with the buckets `BUCKET` and `BUCKET`-2."""
    with run_s3_server() as server:
        port = int(server.endpoint.rpartition(":")[2])
        shell: list[Any] = [server.process.args[0], "shell", f"-master=127.0.0.1:{port + 2}.{port + 3}"]  # type: ignore[index]
        script = f"s3.bucket.create -name {BUCKET}-2\n".encode()
        subprocess.run(
            shell, input=script, capture_output=True, check=True, timeout=60, cwd=server.authority_path.parent
        )
        yield server


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2, arguments=("--rtt-ms", "2-4"))
@with_trigger
def test_erase_and_undrop_with_buckets_in_two_s3_regions(
    small_cluster: Cluster, s3_server: S3Server, is_triggered: bool
) -> None:
    """With a bucket in each jurisdiction, `eraseDatabase` and `undropDatabase` work."""
    buckets = {HOME: BUCKET, OTHER_REGION: f"{BUCKET}-2"}
    s3_regions = {HOME: "us-east-1", OTHER_REGION: "eu-west-1" if is_triggered else "us-east-1"}
    bucket_regions = {buckets[region]: s3_regions[region] for region in buckets}
    server_port = int(s3_server.endpoint.rpartition(":")[2])
    endpoint = small_cluster.cleanup.enter_context(run_region_proxy(server_port, bucket_regions))
    stores = list_stores(small_cluster)
    for store in stores:
        store.kill()
    for store in stores:
        environment = s3_server.build_environment() | {"AWS_ENDPOINT": endpoint}
        environment["AWS_REGION"] = s3_regions[small_cluster.get_node(store.name).region]
        store.command_prefix = ["env", "-i", *(f"{name}={value}" for name, value in environment.items())]
        store.start()
    require_condition(wait_until_ready(stores), "the stores are ready")
    for region, bucket in buckets.items():
        configure_archive(small_cluster, f"s3://{bucket}/{is_triggered}", region)
    outcomes = {}
    for region in buckets:
        for command in ("undropDatabase", "eraseDatabase"):
            database = small_cluster.create_database(region)
            database.entries.insert_one({})
            at_time = mark_time()
            wait_for_archive(database, at_time)
            database.client.drop_database(database.name)
            outcomes[region, command] = capture_status(database.client.admin.command, command, database.name)
            if command == "eraseDatabase":
                outcomes[region, "restore after erasure"] = capture_status(restore_copy, database, at_time)
    is_complete = all((outcome == "ok") == command.endswith("Database") for (_, command), outcome in outcomes.items())
    codes = {key: outcome.code if isinstance(outcome, Failure) else outcome for key, outcome in outcomes.items()}
    assert_promise(is_complete, f"{codes=} states={list_shard_states(small_cluster.client)}")
