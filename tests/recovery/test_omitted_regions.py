"""Checks a configuration that omits the only surviving region."""

import pytest

from harness import Cluster, poll_until
from outcomes import capture_outcome, capture_status
from scenarios.lost_regions import ADDED_REGION, FIRST_REGION, NEW_ROOT_PASSWORD, create_grown_deployment

SETUP_TIMEOUT_S = 60


@pytest.mark.parametrize(
    "omits_surviving_region",
    [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)],
)
def test_configuration_without_surviving_region(small_cluster: Cluster, omits_surviving_region: bool) -> None:
    """Empty nodes whose configuration omits a surviving region recover its database, and revive no password.

    Restart the catalog and the first region on empty disks, while the added region keeps running.

    Control: the same holds if the configuration lists that region.
    """
    deployment = create_grown_deployment(small_cluster)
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

    poll_until(has_accepted_password, SETUP_TIMEOUT_S)
    assert outcomes["ids"] == [1] and outcomes["revoked_login"] != "ok", str(outcomes)
