"""A retry does not run in a later database of its name, although no session registry knows its first attempt."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64
from pymongo.errors import OperationFailure

from control import PASSWORD, expect_error, send_command
from harness import Cluster, Database, generate_name, wait_until
from scenarios.session_commands import INCREMENT, create_automatic_user, generate_write_fields

# Its registry has seen none of the first attempts.
RETRY_REGION = "eu-west"
# A drop lists the latest 30,000 sessions, and puts the others into a filter.
OTHER_SESSION_COUNT = 30_100
THREAD_COUNT = 20


@pytest.mark.parametrize(
    "steps", ["drop create", "restore", "drop restore", "restore restore", "drop create write drop create"]
)
def test_retry_does_not_run_in_a_later_database(cluster: Cluster, database: Database, steps: str) -> None:
    target, admin = cluster.connect_client(RETRY_REGION)[database.name], database.client.admin
    write = INCREMENT | generate_write_fields()
    send_command(database, write)
    for step in steps.split():
        if step == "drop":
            database.client.drop_database(database.name)
        elif step == "create":
            admin.command("createDatabase", database.name, region=RETRY_REGION)
        elif step == "write":
            target.notes.insert_one({})
        else:
            staged_name = admin.command("stageDatabase", database.name, region=RETRY_REGION, replace=True)["stagedName"]
            admin.command("commitStagedDatabase", staged_name)
    with expect_error(6, "dropped or replaced"):
        send_command(target, write)
    send_command(target, write | {"txnNumber": Int64(2)})
    assert target.entries.distinct("count") == [1]


def test_superseded_write_does_not_run_in_a_later_database(cluster: Cluster, database: Database) -> None:
    write = INCREMENT | generate_write_fields()
    for number in (1, 2):
        send_command(database, write | {"txnNumber": Int64(number)})
    database.client.drop_database(database.name)
    database.client.admin.command("createDatabase", database.name, region="us-east")
    with expect_error(225):
        send_command(cluster.connect_client(RETRY_REGION)[database.name], write)


def test_sessions_of_a_dropped_database_survive_a_restart(private_cluster: Cluster) -> None:
    database, write = private_cluster.create_database(), INCREMENT | generate_write_fields()
    send_command(database, write)
    database.client.drop_database(database.name)
    private_cluster.stop_nodes()
    private_cluster.start_nodes()
    client = private_cluster.connect_client()
    creation = {"createDatabase": database.name, "region": "us-east"}
    wait_until(lambda: client.admin.command(creation, check=False)["ok"], "the database is created")
    with expect_error(6, "dropped or replaced"):
        send_command(client[database.name], write)


def test_reject_a_switch_after_the_name_was_created_and_dropped(database: Database) -> None:
    client = database.client
    client.drop_database(database.name)
    staged_name = client.admin.command("stageDatabase", database.name, region=RETRY_REGION)["stagedName"]
    client.admin.command("createDatabase", database.name, region="us-east")
    database.entries.insert_one({})
    client.drop_database(database.name)
    with expect_error(112, "created, dropped or moved"):
        client.admin.command("commitStagedDatabase", staged_name)


def test_retry_on_a_missing_name_makes_the_driver_report_the_first_error(cluster: Cluster, database: Database) -> None:
    write = INCREMENT | generate_write_fields()
    send_command(database, write)
    database.client.drop_database(database.name)
    with pytest.raises(OperationFailure) as failure:
        send_command(cluster.connect_client(RETRY_REGION)[database.name], write)
    assert (failure.value.code, failure.value.has_error_label("NoWritesPerformed")) == (26, True)


def test_retry_does_not_create_its_dropped_database(cluster: Cluster, database: Database) -> None:
    user, write = create_automatic_user(cluster), INCREMENT | generate_write_fields()
    first, second = (
        cluster.connect_client(region, username=user, password=PASSWORD) for region in ("us-east", RETRY_REGION)
    )
    send_command(first[database.name], write)
    database.client.drop_database(database.name)
    with expect_error(6, "dropped or replaced"):
        send_command(second[database.name], write)
    assert database.name not in database.client.list_database_names()


@pytest.mark.parametrize("late_region", ["us-east", RETRY_REGION])
def test_late_attempt_of_a_deletion_on_a_missing_database_does_not_run(cluster: Cluster, late_region: str) -> None:
    user, name = create_automatic_user(cluster), generate_name()
    database, late_database = (
        cluster.connect_client(region, username=user, password=PASSWORD)[name] for region in ("us-east", late_region)
    )
    deletion = {"delete": "entries", "deletes": [{"q": {"_id": 1}, "limit": 1}]} | generate_write_fields()
    assert send_command(database, deletion)["n"] == 0
    database.entries.insert_one({"_id": 1})
    assert send_command(late_database, deletion)["n"] == 0
    assert database.entries.find_one() == {"_id": 1}


def test_retry_of_a_deletion_does_not_read_its_dropped_database_as_empty(cluster: Cluster, database: Database) -> None:
    user = create_automatic_user(cluster)
    first, second = (
        cluster.connect_client(region, username=user, password=PASSWORD) for region in ("us-east", RETRY_REGION)
    )
    database.entries.insert_one({"_id": 1})
    deletion = {"delete": "entries", "deletes": [{"q": {"_id": 1}, "limit": 1}]} | generate_write_fields()
    assert send_command(first[database.name], deletion)["n"] == 1
    database.client.drop_database(database.name)
    with expect_error(6, "dropped or replaced"):
        send_command(second[database.name], deletion)
    assert database.name not in database.client.list_database_names()


@pytest.mark.slow
def test_retry_does_not_run_after_more_sessions_than_a_drop_lists(cluster: Cluster, database: Database) -> None:
    def write_in_new_sessions(_: int) -> None:
        for _ in range(OTHER_SESSION_COUNT // THREAD_COUNT):
            send_command(database, INCREMENT | generate_write_fields())

    client = cluster.connect_client(front_index=0, username=create_automatic_user(cluster), password=PASSWORD)
    target, fields = client[database.name], generate_write_fields()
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
