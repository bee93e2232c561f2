"""A restore ends with the credential that requested it."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.errors import PyMongoError

from archives import BUCKET, FAST_UPLOADS, mark_time, run_s3_server, wait_for_archive
from harness import REGIONS, assert_promise, require_condition, run_cluster

REVOCATION_DEADLINE_S = 10


@pytest.mark.slow
@pytest.mark.parametrize("is_sent_before_revocation", [True, False], ids=["trigger", "control"])
def test_restore_of_a_dropped_user_replaces_nothing(is_sent_before_revocation: bool) -> None:
    """The object storage stalls for 14 s, during which the owner's `restoreDatabase` waits and root drops the owner."""
    with (
        run_s3_server() as server,
        run_cluster(REGIONS[:1], ["--fronts", 1, *FAST_UPLOADS], server.build_environment()) as cluster,
        ThreadPoolExecutor(1) as executor,
    ):
        admin = cluster.client.admin
        admin.command("configureRegion", REGIONS[0], archive={"url": f"s3://{BUCKET}/archive"})
        database = cluster.create_named_database()
        database.entries.insert_one({"_id": "before atTime"})
        at_time = mark_time()
        wait_for_archive(database, at_time)
        owner = cluster.create_user("owner", "dbOwner", database.name)
        owner[database.name].entries.find_one()

        def send_restore() -> str:
            try:
                owner.admin.command("restoreDatabase", database.name, atTime=at_time, replace=True)
            except PyMongoError as error:
                return str(error)[:100]
            return "ok"

        with server.pause_server():
            if is_sent_before_revocation:
                outcome = executor.submit(send_restore)
                time.sleep(1)
                require_condition(not outcome.done(), "restoreDatabase waits for the object storage")
            admin.command("dropUser", "owner")
            if not is_sent_before_revocation:
                outcome = executor.submit(send_restore)
            time.sleep(REVOCATION_DEADLINE_S + 3)
            database.entries.insert_one({"_id": "13 s after dropUser"})
            incarnation = admin.command("describeDatabase", database.name)["incarnation"]
        reply = outcome.result(timeout=60)
        time.sleep(2)
        stored_ids = database.entries.distinct("_id")
        is_replaced = admin.command("describeDatabase", database.name)["incarnation"] != incarnation
        assert_promise(
            "13 s after dropUser" in stored_ids and not is_replaced,
            f"the dropped user's restoreDatabase ({reply}) left stored_ids={stored_ids}, is_replaced={is_replaced}",
        )
