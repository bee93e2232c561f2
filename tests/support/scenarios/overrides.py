# mypy: disable-error-code="no-any-return"
"""The leader of a shard, and a filter that runs for seconds."""

from harness import Cluster

# Matches every document that has `length`, and takes time in proportion to it.
SLOW_FILTER = {
    "$expr": {
        "$gte": [
            {
                "$reduce": {
                    "input": {"$range": [0, "$length"]},
                    "initialValue": 0,
                    "in": {"$add": ["$$value", "$$this"]},
                }
            },
            0,
        ]
    }
}


def find_leader(cluster: Cluster, region: str = "us-east") -> str:
    """Return the name of the store that leads user_a."""
    admin = cluster.client.admin
    shard_id = admin.command("describeDatabase", "user_a")["shard"]
    return next(
        shard["leader"] for shard in admin.command("describeRegion", region)["shards"] if shard["id"] == shard_id
    )
