"""A staged name ends with its switch."""

import pytest

from faults.tenant_load import create_user
from harness import (
    PASSWORD,
    REGIONS,
    Document,
    assert_promise,
    require_condition,
    run_small_cluster,
)

CASES = ["trigger", "control"]


@pytest.mark.parametrize("fields", [{"autoCreateRegion": REGIONS[0]}, {}], ids=CASES)
def test_staged_name_fails_with_26_after_the_switch(fields: dict[str, str]) -> None:
    with run_small_cluster() as cluster:
        create_user(cluster, "importer", ("restore", "admin"), **fields)
        client = cluster.connect_client(username="importer", password=PASSWORD)
        staged_name = client.admin.command("stageDatabase", "user_a", region=REGIONS[0])["stagedName"]
        staged = client[staged_name]
        staged.command("insert", "entries", documents=[{"_id": 1}])
        client.admin.command("commitStagedDatabase", staged_name)
        require_condition(cluster.client.user_a.entries.find_one(), "the switch has kept the document")
        commands: list[Document] = [
            {"find": "entries"},
            {"find": "entries"},
            {"insert": "entries", "documents": [{"_id": 2}]},
        ]
        codes = [staged.command(command, check=False).get("code", 0) for command in commands]
        assert_promise(codes == [26, 26, 26], f"find, find and insert on the staged name return codes={codes}")
