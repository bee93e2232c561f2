"""`eraseDatabase` reaches a former archive after the catalog has had more leaders than it retains histories."""

from pathlib import Path

import pytest

from archives import list_objects, mark_time, wait_for_archive
from harness import Cluster, assert_promise, generate_name, wait_until
from markers import with_trigger
from outcomes import capture_status
from scenarios.archived_regions import HOME, ArchiveDirectory


def list_history_nonces(cluster: Cluster) -> set[int]:
    return set(cluster.client.admin.command("listSchemas", showHistories=True)["histories"])


def restart_catalog(cluster: Cluster) -> None:
    names = [node.name for node in cluster.list_nodes("catalog")]
    cluster.kill_nodes(*names)
    cluster.restart_nodes(*names)
    run_command = cluster.client.admin.command
    wait_until(
        lambda: capture_status(run_command, "createDatabase", generate_name(), region=HOME) == "ok",
        "the catalog serves",
    )


@pytest.mark.slow
@with_trigger
@pytest.mark.parametrize("is_reachable", [True, False], ids=["reachable", "unreachable"])
def test_erasure_of_former_archive_after_elections(
    small_cluster: Cluster, tmp_path: Path, is_reachable: bool, is_triggered: bool
) -> None:
    """The archive may be unreachable during the elections. The control has one election."""
    archive, admin = ArchiveDirectory(tmp_path), small_cluster.client.admin
    archive.configure_region(small_cluster)
    database = small_cluster.create_named_database()
    wait_for_archive(database, mark_time())
    [key_path] = list_objects(archive.objects, "*.key")
    key_size = key_path.stat().st_size
    admin.command("configureRegion", HOME, archive=False)
    archive.replace_link(archive.objects if is_reachable else archive.regular_file)
    first_nonces = list_history_nonces(small_cluster)
    restart_catalog(small_cluster)
    while is_triggered and first_nonces & list_history_nonces(small_cluster):
        restart_catalog(small_cluster)
    archive.replace_link(archive.objects)
    reply = admin.command("eraseDatabase", database.name)
    assert_promise(key_path.stat().st_size < key_size, f"the key remains after the reply {reply}")
    assert "unerasedFormerArchives" not in reply
