"""Checks a configuration that omits the only surviving region."""

import pytest

from faults.harness import (
    Cluster,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    wait_until,
)
from recovery.lost_first_region_cases import ADDED_REGION, FIRST_REGION, NEW_ROOT_PASSWORD, create_grown_deployment

SETUP_TIMEOUT_S = 60


def recover_first_region(cluster: Cluster, omits_surviving_region: bool) -> Verdict:
    """Restart the catalog and the first region on empty disks, while the added region keeps running."""
    deployment = create_grown_deployment(cluster)
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=ADDED_REGION)
    client.user_a.entries.insert_one({"_id": 1})
    client.admin.command("updateUser", "root", pwd=NEW_ROOT_PASSWORD)
    stateful_nodes = deployment.list_nodes("catalog") + deployment.initial_members[FIRST_REGION]
    nodes = stateful_nodes + deployment.list_nodes(f"{FIRST_REGION}-front")
    deployment.stop_nodes(nodes)
    deployment.erase_disks(stateful_nodes)
    if omits_surviving_region:
        del deployment.initial_members[ADDED_REGION]
        deployment.write_configuration()
    deployment.start_nodes(nodes)
    deployment.start_init("--catalog", "--region", FIRST_REGION)
    current_client = deployment.create_client(timeoutMS=3000, password=NEW_ROOT_PASSWORD)
    revoked_client = deployment.create_client(timeoutMS=3000)
    outcomes: dict[str, object] = {}

    def has_accepted_password() -> bool:
        outcomes["ids"] = capture_outcome(current_client.user_a.entries.distinct, "_id")
        outcomes["revoked_login"] = capture_status(revoked_client.list_database_names)
        return outcomes["ids"] == [1] or outcomes["revoked_login"] == "ok"

    wait_until(has_accepted_password, SETUP_TIMEOUT_S)
    return outcomes["ids"] == [1] and outcomes["revoked_login"] != "ok", str(outcomes)


@define_case()
def check_configuration_without_surviving_region(cluster: Cluster) -> Verdict:
    """Empty nodes whose configuration omits a surviving region recover its database, and revive no password."""
    return recover_first_region(cluster, omits_surviving_region=True)


@pytest.mark.slow
@define_case()
def check_configuration_without_surviving_region_control(cluster: Cluster) -> Verdict:
    """The same holds if the configuration lists that region."""
    return recover_first_region(cluster, omits_surviving_region=False)
