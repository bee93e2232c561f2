# mypy: disable-error-code="call-overload"
"""Checks a restore into a new cluster beside an application that keeps trying to log in."""

import signal

import pytest

from harness import PASSWORD, Cluster, poll_until
from outcomes import capture_outcome, capture_status
from scenarios.operations import create_deployment

DATABASE_COUNT = 40


def restore_beside_application(cluster: Cluster, **user_options: str) -> None:
    """Read and write the backup's last database as the application, as soon as the restore has created its user."""
    names = [f"user_{index:03}" for index in range(DATABASE_COUNT)]
    for name in names:
        cluster.create_named_database(name).entries.insert_one({"_id": "before_backup"})
    roles = [{"role": "readWrite", "db": "user_*"}]
    cluster.client.admin.command("createUser", "app", pwd=PASSWORD, roles=roles, **user_options)
    path = cluster.temporary_directory / "cluster.backup"
    cluster.run_cli("backup", "--all", "--output", path, "--concurrency", 1)
    deployment = create_deployment(cluster)
    root_client = deployment.create_client()
    root_client.admin.command("ping")
    restore = deployment.start_cli("restore", "--input", path, "--concurrency", 1, "--with-users")
    poll_until(lambda: root_client.admin.command("usersInfo", "app")["users"], 60, 0.001)
    # The pause stands for the duration of a large restore.
    restore.send_signal(signal.SIGSTOP)
    entries = deployment.create_client(username="app", password=PASSWORD)[names[-1]].entries
    read_outcome = capture_outcome(entries.find_one, {"_id": "before_backup"})
    write_status = capture_status(entries.insert_one, {"_id": "during_restore"})
    restore.send_signal(signal.SIGCONT)
    _, errors = restore.communicate(timeout=120)
    final_ids = root_client[names[-1]].entries.distinct("_id")
    assert read_outcome is not None and restore.returncode == 0 and "before_backup" in final_ids, (
        f"{read_outcome=}, {write_status=}, {final_ids=}, exit_code={restore.returncode} {errors[:100]}"
    )


def test_restore_beside_automatic_creation(small_cluster: Cluster) -> None:
    """A restored user with `autoCreateRegion` neither reads a database of the backup as empty nor takes its name."""
    restore_beside_application(small_cluster, autoCreateRegion="us-east")


@pytest.mark.slow
def test_restore_beside_automatic_creation_control(small_cluster: Cluster) -> None:
    """The same holds for a user without `autoCreateRegion`."""
    restore_beside_application(small_cluster)
