"""A retry does not run in the next database of its name, however many other sessions have written before the drop."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64

from control import expect_error, send_command
from harness import Cluster, Database
from sessions.test_session_identity import INCREMENT, connect_user, create_automatic_user, generate_write_fields

# A drop lists the latest 30,000 sessions, and puts the others into a filter.
OTHER_SESSION_COUNT = 30_100
THREAD_COUNT = 20


@pytest.mark.slow
def test_retry_does_not_run_after_more_sessions_than_a_drop_lists(cluster: Cluster, database: Database) -> None:
    def write_in_new_sessions(_: int) -> None:
        for _ in range(OTHER_SESSION_COUNT // THREAD_COUNT):
            send_command(database, INCREMENT | generate_write_fields())

    target, fields = connect_user(cluster, create_automatic_user(cluster))[database.name], generate_write_fields()
    send_command(target, INCREMENT | fields)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(write_in_new_sessions, range(THREAD_COUNT)))

    for drop_count in range(1, 3):
        database.command("dropDatabase")
        with expect_error(6):
            send_command(target, INCREMENT | fields)
        database.client.admin.command("createDatabase", database.name, region="us-east")
        with expect_error(6):
            send_command(target, INCREMENT | fields)
        send_command(database, INCREMENT | generate_write_fields())
        assert database.entries.distinct("count") == [1], f"{drop_count=}"
    send_command(target, INCREMENT | fields | {"txnNumber": Int64(2)})
    assert database.entries.distinct("count") == [2]
