"""Planned changes of a cluster let a long transaction finish."""

import time

from region_helpers import REGION, list_stores, run_region, wait_for_members, wait_until_ready


def test_balancing_waits_for_an_old_transaction() -> None:
    with run_region() as cluster:
        wait_for_members(cluster, list_stores(cluster))
        database = cluster.create_database()
        admin = database.client.admin
        shard_id = admin.command("describeDatabase", database.name)["shard"]

        def find_leader() -> str:
            shards = admin.command("describeRegion", REGION)["shards"]
            return next(str(shard["leader"]) for shard in shards if shard["id"] == shard_id)

        preferred_leader = find_leader()
        cluster.kill_nodes(preferred_leader)
        database.entries.insert_one({})
        with database.client.start_session() as session, session.start_transaction():
            database.entries.insert_one({}, session=session)
            cluster.restart_node(preferred_leader)
            wait_until_ready(cluster, preferred_leader)
            # The first three attempts to return the leadership take 3 s.
            time.sleep(4)
        assert database.entries.count_documents({}) == 2
