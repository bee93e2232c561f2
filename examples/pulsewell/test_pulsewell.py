"""Runs the example application against a three-region cluster."""

import datetime
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from pulsewell import Document, JournalReplica, Pulsewell
from pymongo.collection import Collection
from pymongo.database import Database
from pymongo.errors import OperationFailure
from reminder_queue import ReminderQueue

from archives import mark_time
from harness import Cluster, run_cluster, wait_until


def get_day(day_of_month: int) -> datetime.date:
    return datetime.date(2027, 1, day_of_month)


def deploy_application(cluster: Cluster) -> Pulsewell:
    root_client = cluster.connect_client()
    Pulsewell(root_client).apply_schemas()
    roles = [{"role": "dbOwner", "db": pattern} for pattern in ("user_*", "family_*")]
    root_client.admin.command("createUser", "pulsewell", pwd="password", roles=roles)
    return Pulsewell(cluster.connect_client(username="pulsewell", password="password"))


@pytest.fixture(scope="module")
def application(cluster: Cluster) -> Pulsewell:
    return deploy_application(cluster)


def test_count_streaks(application: Pulsewell) -> None:
    application.create_account("ada", "Ada", "us-east")
    assert [application.record_check_in("ada", "swim", get_day(day)) for day in (1, 2, 2, 3, 5)] == [1, 2, 2, 3, 1]
    assert application.get_user_database("ada").habits.find_one() == {"_id": "swim", "best_streak": 3}
    with pytest.raises(OperationFailure, check=lambda error: error.code == 121):
        application.record_check_in("ada", "", get_day(1))


def test_extend_later_streaks_with_a_late_check_in(application: Pulsewell) -> None:
    application.create_account("fay", "Fay", "us-east")
    assert [application.record_check_in("fay", "swim", get_day(day)) for day in (1, 3, 4, 2)] == [1, 1, 2, 2]
    assert application.get_user_database("fay").habits.find_one() == {"_id": "swim", "best_streak": 4}
    assert application.record_check_in("fay", "swim", get_day(5)) == 5


def test_check_in_during_relocation(application: Pulsewell) -> None:
    application.create_account("ben", "Ben", "us-east")
    with ThreadPoolExecutor() as executor:
        relocation = executor.submit(application.relocate_user, "ben", "eu-west")
        streak = 0
        while not relocation.done():
            streak += 1
            assert application.record_check_in("ben", "run", get_day(1) + datetime.timedelta(streak)) == streak
        relocation.result()
    assert application.get_home_region("ben") == "eu-west"
    assert application.get_user_database("ben").checkins.count_documents({}) == streak


def test_append_concurrently_and_delete_account(application: Pulsewell) -> None:
    application.create_family("lee", "us-east")
    for user_id in ("cy", "di"):
        application.create_account(user_id, user_id.title(), "ap-south")
        application.join_family(user_id, "lee")
    with ThreadPoolExecutor(20) as executor:
        list(executor.map(lambda user_id: application.append_entry(user_id, "lee", user_id), ["cy", "di"] * 20))

    application.delete_account("cy")
    assert application.list_entries("lee", limit=100) == ["di"] * 20
    journal = application.get_family_database("lee").journal.find_one()
    assert journal == {"_id": "lee", "members": ["di"], "entry_count": 20, "removal_count": 1}
    assert "user_cy" not in application.client.list_database_names()
    with pytest.raises(PermissionError):
        application.append_entry("cy", "lee", "text")


def test_queue_the_due_reminders_of_each_region(application: Pulsewell) -> None:
    def get_time(hour: int) -> datetime.datetime:
        return datetime.datetime(2027, 1, 1, hour)

    def follow_until(queue: ReminderQueue, expected_reminders: list[tuple[str, str]]) -> None:
        changes = queue.follow_changes()

        def has_expected_reminders() -> bool:
            next(changes)
            return queue.list_due_reminders(get_time(12)) == expected_reminders

        wait_until(has_expected_reminders, f"the due reminders are {expected_reminders}")

    for user_id in ("ivy", "jon"):
        application.create_account(user_id, user_id, "us-east")
    application.set_reminder("ivy", "swim", get_time(9))
    first_queue, second_queue = (ReminderQueue(application.client, region) for region in ("us-east", "eu-west"))
    follow_until(first_queue, [("ivy", "swim")])
    follow_until(second_queue, [])
    application.set_reminder("jon", "run", get_time(8))
    application.set_reminder("jon", "read", get_time(20))
    follow_until(first_queue, [("jon", "run"), ("ivy", "swim")])
    application.relocate_user("ivy", "eu-west")
    application.delete_account("jon")
    follow_until(first_queue, [])
    follow_until(second_queue, [("ivy", "swim")])


def test_sync_a_journal_across_a_move_and_a_lost_history(application: Pulsewell) -> None:
    application.create_family("kim", "us-east")
    application.create_account("hal", "Hal", "us-east")
    application.join_family("hal", "kim")
    application.append_entry("hal", "kim", "first")
    database = application.get_family_database("kim")
    replica = JournalReplica(database)

    def follow_until(expected_texts: list[str]) -> None:
        changes = replica.follow_changes()
        assert any([entry["text"] for entry in replica.entries.values()] == expected_texts for _ in changes)

    follow_until(["first"])
    application.append_entry("hal", "kim", "second")
    application.client.admin.command("moveDatabase", database.name, toRegion="eu-west")
    database.entries.update_one({"text": "first"}, {"$set": {"text": "edited"}})
    follow_until(["edited", "second"])
    database.entries.delete_one({"text": "second"})
    database.command("compact", "entries")
    follow_until(["edited"])

    changes = replica.follow_changes()
    next(changes)
    application.delete_account("hal")
    next(changes)
    assert replica.entries == {}
    application.client.drop_database(database)
    assert list(changes) == []


def test_recover_the_lost_entries_of_members() -> None:
    with run_cluster(["us-east"], ["--archive"]) as cluster:
        application = deploy_application(cluster)
        application.create_family("ono", "us-east")
        for user_id in ("max", "noa"):
            application.create_account(user_id, user_id, "us-east")
            application.join_family(user_id, "ono")
            application.append_entry(user_id, "ono", f"by {user_id}")
        earlier_time, database = mark_time(), application.get_family_database("ono")
        time.sleep(0.5)
        database.entries.delete_many({})
        application.delete_account("noa")
        application.append_entry("max", "ono", "newer")
        for expected_count in (1, 0):
            age = datetime.datetime.now(datetime.UTC) - earlier_time
            assert application.recover_entries("ono", age) == expected_count
        assert application.list_entries("ono") == ["newer", "by max"]
        assert database.journal.distinct("entry_count") == [2]
        assert sorted(application.client.list_database_names()) == ["family_ono", "user_max"]


def test_repeat_account_deletion_with_a_dropped_family(application: Pulsewell) -> None:
    application.create_account("eve", "Eve", "us-east")
    for family_id in ("dropped", "kept"):
        application.create_family(family_id, "us-east")
        application.join_family("eve", family_id)
        application.append_entry("eve", family_id, "text")
    application.client.drop_database(application.get_family_database("dropped"))
    for _ in range(2):
        application.delete_account("eve")
    assert application.list_entries("kept") == []
    assert "user_eve" not in application.client.list_database_names()


@pytest.mark.parametrize("interrupted_operation", ["join", "deletion"])
def test_join_family_during_account_deletion(
    application: Pulsewell, monkeypatch: pytest.MonkeyPatch, interrupted_operation: str
) -> None:
    """One operation runs completely after the other has started, and before it accesses a family."""
    user_id = family_id = interrupted_operation
    application.create_account(user_id, "Gil", "us-east")
    for created_family_id in ("previous", family_id):
        application.create_family(created_family_id, "us-east")
    application.join_family(user_id, "previous")

    def join_family(instance: Pulsewell) -> None:
        assert not instance.join_family(user_id, family_id)

    def delete_account(instance: Pulsewell) -> None:
        instance.delete_account(user_id)

    operations = {"join": join_family, "deletion": delete_account}

    def get_family_database_after_other_operation(requested_family_id: str) -> Database[Document]:
        if operations:
            operations.popitem()[1](application)
        return application.get_family_database(requested_family_id)

    interrupted_instance = Pulsewell(application.client)
    monkeypatch.setattr(interrupted_instance, "get_family_database", get_family_database_after_other_operation)
    operations.pop(interrupted_operation)(interrupted_instance)
    assert not operations
    assert application.get_family_database(family_id).journal.distinct("members") == []


def test_join_family_that_ends_after_its_last_write(application: Pulsewell, monkeypatch: pytest.MonkeyPatch) -> None:
    """A deletion runs completely just before a join adds the member, and the joining process ends just after."""
    application.create_account("ida", "Ida", "us-east")
    application.create_family("ida", "us-east")
    update_one = Collection.update_one

    def update_and_exit(collection: Collection[Document], query: Document, update: Document, **options: Any) -> Any:
        if "members" not in update.get("$addToSet", {}):
            return update_one(collection, query, update, **options)
        application.delete_account("ida")
        update_one(collection, query, update, **options)
        raise SystemExit

    monkeypatch.setattr(Collection, "update_one", update_and_exit)
    with pytest.raises(SystemExit):
        application.join_family("ida", "ida")
    assert application.get_family_database("ida").journal.distinct("members") == []


def test_run_script(cluster: Cluster) -> None:
    script_path = Path(__file__).with_name("pulsewell.py")
    output = subprocess.check_output([sys.executable, script_path, cluster.get_uri()], text=True)
    assert "streak 3" in output
    assert output.endswith("relocated to eu-west\naccount deleted; family journal: []\n")
