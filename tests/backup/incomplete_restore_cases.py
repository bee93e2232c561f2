"""Checks the users of a restore in which a database has failed."""

import pytest

from cli.administration_cases import create_deployment
from faults.harness import PASSWORD, REGIONS, Cluster, Verdict, capture_outcome, define_case, require_condition


def repeat_restore_beside_application(cluster: Cluster, **user_options: str) -> Verdict:
    """Restore into a cluster without the database's region, run the application, and repeat that with --region."""
    cluster.create_database("user_a", REGIONS[1]).entries.insert_one({"_id": "before_backup"})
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
    return read_outcome is not None and "before_backup" in final_ids, (
        f"{read_outcome=}, {final_ids=}, exit_code={restore.returncode} {errors[:150]}"
    )


@define_case(region_count=2)
def check_automatic_creation_after_incomplete_restore(cluster: Cluster) -> Verdict:
    """A user with `autoCreateRegion` neither reads a database whose restore has failed as empty nor takes its name."""
    return repeat_restore_beside_application(cluster, autoCreateRegion=REGIONS[0])


@pytest.mark.slow
@define_case(region_count=2)
def check_automatic_creation_after_incomplete_restore_control(cluster: Cluster) -> Verdict:
    """The same holds for a user without `autoCreateRegion`."""
    return repeat_restore_beside_application(cluster)
