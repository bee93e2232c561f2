"""Repairs of the indexes and schema states that release 0.4.0, whose binary HEARTHDB_0_4_0 names, has stored."""

import os

import pytest

from harness import BINARY_PATH, REGIONS, wait_until
from scenarios.schema_versions import HOUR_S, YEAR_S, apply_indexes, build_entry, build_ttl_index, describe_after_use
from scenarios.separate_nodes import bootstrap_deployment, define_deployment

pytestmark = pytest.mark.slow


def test_upgrade_repairs_indexes_and_writes() -> None:
    with define_deployment(binary=os.environ["HEARTHDB_0_4_0"]) as deployment:
        bootstrap_deployment(deployment)
        client = deployment.create_client()
        for name in ("duplicate", "view", "text"):
            apply_indexes(client, name)
            client.admin.command("createDatabase", name, region=REGIONS[0], schema=name)
        client.duplicate.entries.create_index("created_at", expireAfterSeconds=HOUR_S)
        apply_indexes(client, "duplicate", build_ttl_index(YEAR_S))
        assert len(client.duplicate.entries.index_information()) == 3
        client.view.command("create", "entries_view", viewOn="entries", pipeline=[])
        client.admin.command("applySchema", "view", collections={"entries_view": {"validator": {"day": 1}}})
        wait_until(lambda: "validators cannot" in describe_after_use(client.view).get("schemaError", ""), "writes stop")
        client.text.entries.create_index([("note.body", "text")])
        client.text.entries.insert_many([{"_id": 1, "note.body": "rain"}, {"_id": 2, "note": {"body": "\ufeffrain"}}])
        client.text.entries.replace_one({"_id": 1}, {"note.body": "sun"})
        client.text.entries.delete_one({"_id": 1})

        deployment.stop_nodes()
        deployment.binary = str(BINARY_PATH)
        deployment.start_nodes()
        client = deployment.create_client()
        assert set(client.duplicate.entries.index_information()) == {"_id_", "retention"}
        client.duplicate.entries.insert_one(build_entry(2 * HOUR_S))
        client.duplicate.command("compact", "entries")
        assert client.duplicate.entries.count_documents({}, hint=[("created_at", 1)]) == 1
        assert client.view.entries.insert_one({}).acknowledged

        client.admin.command("finalizeUpgrade")
        search = {"$text": {"$search": "rain"}}
        for _ in ("before the rebuild", "after it"):
            assert client.text.entries.distinct("_id", search) == [2]
            assert client.text.entries.count_documents(search) == 1
            client.text.command("compact", "entries")
        assert client.text.entries.find(search).explain()["executionStats"]["totalKeysExamined"] == 1
