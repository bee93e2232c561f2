"""A long export that spans a move or a failover completes or fails clearly, and never skips or repeats a document."""

import pytest
from pymongo.errors import CursorNotFound

from harness import Cluster

DOCUMENT_COUNT = 2000


@pytest.mark.parametrize("event", ["concurrent_writes", "move", "failover"])
def test_export_one_snapshot(private_cluster: Cluster, event: str) -> None:
    database = private_cluster.create_database()
    admin = database.client.admin
    database.entries.insert_many([{"_id": index, "text": "x" * 500} for index in range(DOCUMENT_COUNT)])
    cursor = database.entries.find(batch_size=200).sort("_id")
    exported_ids = [next(cursor)["_id"] for _ in range(300)]

    database.entries.delete_many({"_id": {"$mod": [3, 0]}})
    database.entries.insert_one({"_id": 1000.5})
    if event == "move":
        admin.command("moveDatabase", database.name, toRegion="eu-west")
    elif event == "failover":
        leaders = {shard["id"]: shard["leader"] for shard in admin.command("describeRegion", "us-east")["shards"]}
        private_cluster.kill_nodes(leaders[admin.command("describeDatabase", database.name)["shard"]])

    try:
        for document in cursor:
            exported_ids.append(document["_id"])
    except CursorNotFound:
        assert event != "concurrent_writes"
        assert exported_ids == list(range(len(exported_ids)))
    else:
        assert exported_ids == list(range(DOCUMENT_COUNT))
