# mypy: disable-error-code="call-overload"
"""Checks the users of a restore in which a database has failed."""

import pytest

from harness import PASSWORD, REGIONS, Cluster, require_condition
from outcomes import capture_outcome
from scenarios.operations import create_deployment


def repeat_restore_beside_application(cluster: Cluster, **user_options: str) -> None:
    """Restore into a cluster without the database's region, run the application, and repeat that with --region."""
    cluster.create_named_database("user_a", REGIONS[1]).entries.insert_one({"_id": "before_backup"})
    roles = [{"role": "readWrite", "db": "user_*"}]
    cluster.client.admin.command("createUser", "app", pwd=PASSWORD, roles=roles, **user_options)
    path = cluster.temporary_directory / "cluster.backup"
    cluster.run_cli("backup", "--all", "--output", path)
    deployment = create_deployment(cluster)
    root_client = deployment.create_client()
    root_client.admin.command("ping")
    _, errors = deployment.start_cli("restore", "--with-users", "--input", path).communicate(timeout=120)
    require_condition("choose one with --region" in errors, f"the database fails, but {errors=}")
    entries = deployment.create_client(username="app", password=PASSWORD).user_a.entries
    read_outcome = capture_outcome(entries.find_one, {"_id": "before_backup"})
    capture_outcome(entries.insert_one, {"_id": "between_restores"})
    restore = deployment.start_cli("restore", "--with-users", "--input", path, "--region", REGIONS[0])
    _, errors = restore.communicate(timeout=120)
    final_ids = root_client.user_a.entries.distinct("_id")
    assert read_outcome is not None and "before_backup" in final_ids, (
        f"{read_outcome=}, {final_ids=}, exit_code={restore.returncode} {errors[:150]}"
    )


@pytest.mark.cluster_settings(region_count=2)
def test_automatic_creation_after_incomplete_restore(small_cluster: Cluster) -> None:
    """A user with `autoCreateRegion` neither reads a database whose restore has failed as empty nor takes its name."""
    repeat_restore_beside_application(small_cluster, autoCreateRegion=REGIONS[0])


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
def test_automatic_creation_after_incomplete_restore_control(small_cluster: Cluster) -> None:
    """The same holds for a user without `autoCreateRegion`."""
    repeat_restore_beside_application(small_cluster)
