"""The queue of reminders on a cluster with an archive."""

import datetime

import pytest
from pulsewell import Pulsewell
from reminder_queue import ReminderQueue

from archives import FAST_UPLOADS
from harness import run_cluster, wait_until


def test_queue_the_reminders_of_an_undropped_account(monkeypatch: pytest.MonkeyPatch) -> None:
    with run_cluster(["us-east"], ["--archive", *FAST_UPLOADS]) as cluster:
        application, due_at = Pulsewell(cluster.connect_client()), datetime.datetime(2027, 1, 1)
        application.apply_schemas()
        application.create_account("ivy", "Ivy", "us-east")
        application.set_reminder("ivy", "swim", due_at)
        application.client.drop_database("user_ivy")
        queue = ReminderQueue(application.client, "us-east")
        changes = queue.follow_changes()
        next(changes)

        def load_before_the_restore_has_ended(_name: str) -> None:
            monkeypatch.undo()

        def list_reminders() -> list[tuple[str, str]]:
            next(changes)
            return queue.list_due_reminders(due_at)

        monkeypatch.setattr(queue, "_load_database", load_before_the_restore_has_ended)
        application.client.admin.command("undropDatabase", "user_ivy")
        assert wait_until(list_reminders, "a reminder is due") == [("ivy", "swim")]
