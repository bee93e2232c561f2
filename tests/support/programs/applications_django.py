"""Usage: applications_django.py URI DATABASE HAS_CONFLICT. Runs three requests, and prints their outcome as JSON."""

import importlib
import json
import sys
from collections.abc import Callable


def run_requests(uri: str, database_name: str, has_conflict: bool) -> dict[str, object]:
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

    Account.objects.bulk_create([Account(index, 100) for index in range(3)])
    collection = importlib.import_module("django.db").connection.connection[database_name].bank_account

    def update_contended_account() -> None:
        account = Account.objects.get(id=0)
        if has_conflict:
            collection.update_one({"id": 0}, {"$inc": {"balance": 1}})
        account.balance += 10
        account.save()

    def withdraw_and_fail() -> None:
        Account.objects.filter(id=1).update(balance=0)
        raise ValueError("the transfer was rejected")

    def run_request(handler: Callable[[], object]) -> str:
        try:
            transaction.atomic(handler)()
        except Exception as error:
            return type(error).__name__
        finally:
            signals.request_finished.send(sender=None)
        return "ok"

    handlers = [update_contended_account, withdraw_and_fail, lambda: Account.objects.filter(id=2).update(balance=50)]
    statuses = [run_request(handler) for handler in handlers]
    return {"statuses": statuses, "balances": [account["balance"] for account in collection.find().sort("id")]}


if __name__ == "__main__":
    print(json.dumps(run_requests(sys.argv[1], sys.argv[2], json.loads(sys.argv[3]))))
