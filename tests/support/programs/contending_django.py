"""Usage: contending_django.py URI DATABASE. Threads read and then write one account. Prints the totals as JSON."""

import importlib
import json
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from pymongo.errors import OperationFailure

THREAD_COUNT = 8
REQUEST_COUNT = 25


def run_threads(uri: str, database_name: str) -> Counter[str]:
    database_settings = {"ENGINE": "django_mongodb_backend", "HOST": uri, "NAME": database_name}
    importlib.import_module("django.conf").settings.configure(DATABASES={"default": database_settings})
    importlib.import_module("django").setup()
    database = importlib.import_module("django.db")
    models = importlib.import_module("django.db.models")
    transaction = importlib.import_module("django_mongodb_backend.transaction")

    class Account(models.Model):  # type: ignore[name-defined,misc]
        id = models.IntegerField(primary_key=True)
        balance = models.IntegerField()

        class Meta:
            app_label = "bank"

    Account.objects.bulk_create([Account(0, 0)])

    def add_to_balance() -> None:
        account = Account.objects.get(id=0)
        time.sleep(0.002)
        account.balance += 1
        account.save()

    def run_requests(_: int) -> Counter[str]:
        totals: Counter[str] = Counter()
        for _ in range(REQUEST_COUNT):
            try:
                transaction.atomic(add_to_balance)()
                totals["commitCount"] += 1
            except (OperationFailure, database.Error):
                totals["conflictCount"] += 1
            # After a failed commit the backend keeps its session, and starts no further transaction.
            if database.connection.session is not None:
                totals["brokenThreadCount"] += 1
                break
        return totals

    totals = Counter(commitCount=0, conflictCount=0, brokenThreadCount=0)
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        for thread_totals in executor.map(run_requests, range(THREAD_COUNT)):
            totals.update(thread_totals)
    return totals


if __name__ == "__main__":
    print(json.dumps(run_threads(sys.argv[1], sys.argv[2])))
