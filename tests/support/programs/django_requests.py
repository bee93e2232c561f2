"""Usage: django_requests.py URI DATABASE ACTION. Runs two requests in one thread, and prints their statuses as JSON.

The first request reads in an atomic block, prints "open", and continues after a line on stdin. With the ACTION
"write_before" it also writes before that line, and with "write_after" after it, catching any error.
"""

import contextlib
import importlib
import json
import sys
from collections.abc import Callable


def run_requests(uri: str, database_name: str, action: str) -> list[str]:
    database_settings = {"ENGINE": "django_mongodb_backend", "HOST": uri, "NAME": database_name}
    importlib.import_module("django.conf").settings.configure(DATABASES={"default": database_settings})
    importlib.import_module("django").setup()
    models = importlib.import_module("django.db.models")
    signals = importlib.import_module("django.core.signals")
    transaction = importlib.import_module("django_mongodb_backend.transaction")

    class Account(models.Model):
        id = models.IntegerField(primary_key=True)
        balance = models.IntegerField()

        class Meta:
            app_label = "bank"

    Account.objects.bulk_create([Account(index, 100) for index in range(2)])

    def show_account() -> None:
        Account.objects.get(id=0)
        if action == "write_before":
            Account.objects.filter(id=0).update(balance=101)
        print("open", flush=True)
        sys.stdin.readline()
        if action == "write_after":
            with contextlib.suppress(importlib.import_module("django.db").DatabaseError), transaction.atomic():
                Account.objects.filter(id=0).update(balance=101)

    def withdraw_and_fail() -> None:
        Account.objects.filter(id=1).update(balance=0)
        raise ValueError("the transfer was rejected")

    def run_request(handler: Callable[[], object]) -> str:
        try:
            transaction.atomic(handler)()
        except Exception as error:
            return f"{type(error).__name__}: {str(error.__cause__ or error)[:100]}"
        finally:
            signals.request_finished.send(sender=None)
        return "ok"

    return [run_request(handler) for handler in (show_account, withdraw_and_fail)]


if __name__ == "__main__":
    print(json.dumps(run_requests(*sys.argv[1:4])))
