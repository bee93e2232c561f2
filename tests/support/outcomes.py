"""Turns the errors of requests into values, which a test can compare and print."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from pymongo.errors import BulkWriteError, OperationFailure, PyMongoError

# HostUnreachable, FailedToSatisfyReadPreference and NoSuchTransaction report an outage and not a rejection.
OUTAGE_CODES = (6, 133, 251)


@dataclass(frozen=True)
class Failure:
    """The error of a request. `code` is None if no server replied."""

    code: int | None
    message: str

    def __repr__(self) -> str:
        return f"error {self.code} ({self.message[:100]})"


def capture_outcome(function: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    """Return the result of `function`, or a Failure if it raises a driver error."""
    try:
        return function(*arguments, **options)
    except OperationFailure as error:
        details = error.details or {}
        if isinstance(error, BulkWriteError):
            details = (details["writeErrors"] or details["writeConcernErrors"])[0]
        return Failure(details.get("code"), details.get("errmsg", str(error)))
    except PyMongoError as error:
        return Failure(None, str(error))


def capture_status(function: Callable[..., Any], *arguments: Any, **options: Any) -> str | Failure:
    """Return "ok", or a Failure if `function` raises a driver error."""
    outcome = capture_outcome(function, *arguments, **options)
    return outcome if isinstance(outcome, Failure) else "ok"


def is_server_error(outcome: object) -> bool:
    return isinstance(outcome, Failure) and outcome.code is not None


def is_rejection(outcome: object, message_pattern: str = "") -> bool:
    """Return whether `outcome` is a server error that reports no outage and whose message has `message_pattern`."""
    if not isinstance(outcome, Failure) or outcome.code is None or outcome.code in OUTAGE_CODES:
        return False
    return re.search(message_pattern, outcome.message, re.IGNORECASE) is not None
