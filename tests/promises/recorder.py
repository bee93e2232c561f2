"""Connects stock PyMongo clients, and captures each command that they send, the driver's own retries included."""

import contextlib
import threading
import time
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from pymongo import MongoClient, monitoring
from pymongo.errors import OperationFailure, PyMongoError

from harness import Client, Document
from promises.history import NO_REPLY, NOT_SENT, OK, Plan, Request

# The driver sends these on a new connection, before the caller's own command.
LOGIN_COMMANDS = ("saslStart", "saslContinue")


class RequestListener(monitoring.CommandListener, threading.local):
    """Collects the requests of the calling thread."""

    def __init__(self) -> None:
        self.requests: list[Request] = []
        self.last_command: Document = {}

    def started(self, event: monitoring.CommandStartedEvent) -> None:
        if event.command_name in LOGIN_COMMANDS:
            return
        host, port = event.connection_id
        now_s = time.monotonic()
        self.last_command = dict(event.command)
        request = Request(event.command_name, now_s, now_s, NO_REPLY, front=f"{host}:{port}")
        request.starts_transaction = "startTransaction" in event.command
        self.requests.append(request)

    def succeeded(self, event: monitoring.CommandSucceededEvent) -> None:
        errors = event.reply.get("writeErrors") or [event.reply.get("writeConcernError", {"code": OK})]
        self._record_reply(event.command_name, event.reply, errors[0])

    def failed(self, event: monitoring.CommandFailedEvent) -> None:
        self._record_reply(event.command_name, event.failure, event.failure)

    def _record_reply(self, command: str, reply: Mapping[str, Any], error: Mapping[str, Any]) -> None:
        if command in LOGIN_COMMANDS:
            return
        request = self.requests[-1]
        request.end_s = time.monotonic()
        request.code = error.get("code", NO_REPLY)
        request.message = error.get("errmsg", "")
        request.labels = list(reply.get("errorLabels", []))
        request.home_region = reply.get("homeRegion")


LISTENER = RequestListener()


@contextlib.contextmanager
def capture_requests(requests: list[Request]) -> Iterator[None]:
    """Appends the block's requests to `requests`. A driver error ends the block and is not raised.

    A failure to connect or log in before the first request is recorded as the command `connect`.
    """
    LISTENER.requests = requests
    start_s = time.monotonic()
    try:
        yield
    except PyMongoError as error:
        if not requests:
            code = error.code if isinstance(error, OperationFailure) and error.code else NOT_SENT
            requests.append(Request("connect", start_s, time.monotonic(), code, message=str(error)[:200]))
    finally:
        LISTENER.requests = []


@dataclass
class Recording:
    """What a client process needs: `uris` has the root user's connection string for each region."""

    directory: Path
    plan: Plan
    uris: dict[str, str]
    stop_event: threading.Event = field(default_factory=threading.Event)
    think_time_factor: float = 1

    def list_front_uris(self, region: str) -> list[str]:
        user_info, _, address = self.uris[region].rpartition("@")
        hosts, _, suffix = address.partition("/")
        return [f"{user_info}@{host}/{suffix}" for host in hosts.split(",")]


def connect_client(uri: str, **options: Any) -> Client:
    """Returns a recorded client. Its socket timeout exceeds the fronts' default `request_timeout_ms`."""
    options = {"serverSelectionTimeoutMS": 2_000, "socketTimeoutMS": 40_000, **options}
    return MongoClient(uri, event_listeners=[LISTENER], **options)
