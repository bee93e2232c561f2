"""Usage: python monitored_client.py URI DATABASE. The same as monitored_client.js, with PyMongo."""

import json
import sys
from typing import Any

from pymongo import MongoClient, monitoring
from pymongo.errors import PyMongoError


class HeartbeatCounter(monitoring.ServerHeartbeatListener):
    def __init__(self) -> None:
        self.counts = {"awaited_count": 0, "failed_count": 0}

    def started(self, event: monitoring.ServerHeartbeatStartedEvent) -> None:
        pass

    def succeeded(self, event: monitoring.ServerHeartbeatSucceededEvent) -> None:
        self.counts["awaited_count"] += event.awaited

    def failed(self, event: monitoring.ServerHeartbeatFailedEvent) -> None:
        self.counts["failed_count"] += 1


def main() -> None:
    uri, database_name = sys.argv[1:]
    counter = HeartbeatCounter()
    with MongoClient[dict[str, Any]](uri, event_listeners=[counter]) as client:
        entries = client[database_name].entries
        for _ in sys.stdin:
            status = "ok"
            try:
                with client.start_session() as session:
                    session.with_transaction(lambda session: entries.insert_one({}, session=session))
            except PyMongoError as error:
                status = str(error)
            print(json.dumps({"status": status, **counter.counts}), flush=True)


if __name__ == "__main__":
    main()
