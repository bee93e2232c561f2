"""A stream starts at the `$clusterTime` of a reply, whose increment counts the catalog's commands."""

import time

import pytest
from pymongo.errors import OperationFailure

from harness import Cluster, assert_promise

CHANGE_STREAM_HISTORY_LOST = 286
# From this increment on, a time has the bits of an object mapper's mark.
MIN_MARKED_INCREMENT = 1 << 18


@pytest.mark.slow
def test_start_at_the_cluster_time_after_many_control_commands(small_cluster: Cluster) -> None:
    database = small_cluster.create_database()
    database.create_collection("entries", changeStreamRetentionSeconds=3600)
    # The reported times have whole seconds, and must follow the start of the history.
    time.sleep(2)
    admin, names = database.client.admin, [f"user_{index}" for index in range(1000)]
    for _ in range(MIN_MARKED_INCREMENT // len(names) + 8):
        admin.command("createDatabases", names, region="us-east")
    hello = admin.command("hello")
    database.entries.watch(start_at_operation_time=hello["operationTime"]).close()
    try:
        database.entries.watch(start_at_operation_time=hello["$clusterTime"]["clusterTime"]).close()
    except OperationFailure as error:
        assert_promise(error.code != CHANGE_STREAM_HISTORY_LOST, f"the stream accepts the $clusterTime: {error}")
        raise
