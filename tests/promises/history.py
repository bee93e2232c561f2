"""The record that clients write and the checker reads: one JSON Lines file per record type.

All times are seconds of the monotonic clock of the one machine on which the clients run.
"""

import json
import os
import zlib
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, TypeVar

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)

OK = 0
NO_REPLY = -1
NOT_SENT = -2
WRITE_ACTIONS = ("append", "insert_row", "delete_row")
# With its index entries, a commit of all rows exceeds both thresholds for large commits: 4,096 rows and 1 MiB.
LARGE_ROW_COUNT = 5_000
RESTORED_COLLECTIONS = ("habits", "entries")
RESTORED_ROW_COUNT = 1_500
Workload = (
    Literal["moves", "names", "credentials", "schemas", "expiry", "timestamps", "large", "restored", "late", "loss"]
    | Literal["streams", "replay", "undrop"]
)


@dataclass
class Request:
    """One command on the wire and its reply. `home_region` is the reply's `homeRegion`."""

    command: str
    start_s: float
    end_s: float
    code: int = OK
    labels: list[str] = field(default_factory=list)
    home_region: str | None = None
    front: str = ""
    message: str = ""
    starts_transaction: bool = False


@dataclass
class Statement:
    """One access to the lists or rows of `group`. An appended value and an inserted row are the operation's id.

    `read_lists` asks for those of `keys` that have at least `min_length` values, and gets `lists` as (key, values).
    `read_rows` gets `rows`, with `is_search` from a text or geospatial index.
    `delete_row` names one row in `rows`, and gets `deleted_count`.
    """

    action: Literal["append", "read_lists", "insert_row", "delete_row", "read_rows"]
    group: int = 0
    keys: list[str] = field(default_factory=list)
    min_length: int = 1
    lists: list[tuple[str, list[int]]] = field(default_factory=list)
    rows: list[int] = field(default_factory=list)
    deleted_count: int = 0
    is_search: bool = False


@dataclass
class Operation:
    """One transaction attempt or single command by a client of `region`, with every repetition of its requests."""

    id: int
    kind: Literal["transaction", "command", "write_probe", "read_probe"]
    region: str
    database: str
    statements: list[Statement] = field(default_factory=list)
    requests: list[Request] = field(default_factory=list)
    second_database_code: int | None = None
    driver: Literal["pymongo", "node"] = "pymongo"
    # Whether the driver's call has returned without an error. Only the Node.js clients record this.
    has_reported_success: bool = False

    def has_writes(self) -> bool:
        return any(statement.action in WRITE_ACTIONS for statement in self.statements)

    def list_commit_requests(self) -> list[Request]:
        """Returns the requests that could have made the operation's writes take effect."""
        if not self.has_writes():
            return []
        return [each for each in self.requests if self.kind != "transaction" or each.command == "commitTransaction"]

    def find_acknowledgement(self) -> Request | None:
        return next((request for request in self.list_commit_requests() if request.code == OK), None)

    def find_first_answer(self) -> Request | None:
        """Returns the first statement that succeeded, during which the snapshot was taken."""
        statements = (request for request in self.requests if not request.command.endswith("Transaction"))
        return next((request for request in statements if request.code == OK), None)


@dataclass
class FinalState:
    """The contents of a database after all clients have stopped. Each writing transaction inserts one receipt."""

    database: str
    lists: dict[str, list[int]]
    rows: list[int]
    receipts: list[int]
    entry_checksum: int = 0
    # The ids of all rows in each text or geospatial index.
    searched_rows: dict[str, list[int]] = field(default_factory=dict)


@dataclass
class Step:
    """A control command, or a probe of its effect. `subject` names the database, user or schema."""

    workload: Workload
    subject: str
    action: str
    region: str
    request: Request
    values: dict[str, Any] = field(default_factory=dict)


FaultScope = Literal["minority", "restart", "front", "quorum", "cut_off", "catalog", "cluster", "external"]
Resource = Literal["cpu", "disk"]


@dataclass
class Fault:
    """A fault that began at `start_s`, fully held from `active_s` to `repair_s`, and was overcome at `end_s`.

    `region` is the only region whose stores and fronts it touched. `error` says why the cluster did not recover.
    `front_restarts` has the start and end time of each graceful restart of a front, by its address.
    """

    name: str
    scope: FaultScope
    region: str | None
    start_s: float
    active_s: float
    repair_s: float
    end_s: float
    nodes: list[str] = field(default_factory=list)
    error: str = ""
    front_restarts: dict[str, tuple[float, float]] = field(default_factory=dict)


@dataclass
class Stall:
    """An interval in which the machine did not run a runnable thread, or did not complete a small disk sync."""

    start_s: float
    end_s: float
    resource: Resource = "cpu"


@dataclass
class NodeUsage:
    """The nodes' share of each resource in an interval: of the available CPU time, and of the bytes written to disk."""

    start_s: float
    end_s: float
    shares: dict[Resource, float]


@dataclass
class Slowdown:
    """A sample, once a second in each client process, of the factor by which its think times are lengthened."""

    time_s: float
    factor: float


@dataclass
class BenchCommand:
    """One `hearthdb bench` command. `duration_s` and `commits_per_second` are those of a completed run."""

    region: str
    action: str
    start_s: float
    end_s: float
    exit_code: int
    message: str = ""
    rate: int = 0
    duration_s: float = 0
    commits_per_second: float = 0

    def has_wrong_answer(self) -> bool:
        return "wrong answer" in self.message


@dataclass
class Plan:
    """The parameters that all clients of a run share. `homes` maps each database to its first region."""

    seed: int
    prefix: str
    start_s: float
    homes: dict[str, str]
    moving_databases: list[str]
    # For each database that is loaded with entries before the run. No client changes them.
    entry_checksums: dict[str, int] = field(default_factory=dict)
    max_slowdown: float = 1
    is_lossy: bool = False
    is_extended: bool = False
    # For each database whose stream is compared with its operations: the token that precedes all of them.
    start_tokens: dict[str, dict[str, Any]] = field(default_factory=dict)
    # For some of those: the `$changeStream` options of a feed that starts before all their operations.
    feed_options: dict[str, dict[str, Any]] = field(default_factory=dict)
    # A region without clients, to which databases move until it is removed.
    removed_region: str | None = None


@dataclass
class History:
    plan: Plan
    operations: list[Operation] = field(default_factory=list)
    final_states: list[FinalState] = field(default_factory=list)
    steps: list[Step] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    stalls: list[Stall] = field(default_factory=list)
    slowdowns: list[Slowdown] = field(default_factory=list)
    bench_commands: list[BenchCommand] = field(default_factory=list)
    node_usages: list[NodeUsage] = field(default_factory=list)

    def group_steps(self, workload: str) -> dict[str, list[Step]]:
        """Returns the steps of `workload` by subject, in the order of their start."""
        steps = sorted((step for step in self.steps if step.workload == workload), key=lambda s: s.request.start_s)
        return group_by(steps, lambda step: step.subject)


def group_by(items: Iterable[T], get_key: Callable[[T], K]) -> defaultdict[K, list[T]]:
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def compute_checksum(entries: Iterable[dict[str, Any]]) -> int:
    return zlib.crc32(b"".join(entry["body"] for entry in entries))


def summarize_contents(contents: dict[str, list[int]]) -> dict[str, int]:
    """`contents` has each list by its key, and the sorted ids of `rows` and `receipts`."""
    checksum = zlib.crc32(json.dumps(contents, sort_keys=True).encode())
    return {"value_count": sum(map(len, contents.values())), "checksum": checksum}


def get_record_path(directory: Path, record_type: type) -> Path:
    return directory / f"{record_type.__name__.lower()}.jsonl"


def append_record(
    directory: Path, record: Plan | Operation | FinalState | Step | Fault | Stall | NodeUsage | Slowdown | BenchCommand
) -> None:
    """Appends one line with a single `write`, so that threads and processes can share the file."""
    descriptor = os.open(get_record_path(directory, type(record)), os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    try:
        os.write(descriptor, json.dumps(record, default=vars, separators=(",", ":")).encode() + b"\n")
    finally:
        os.close(descriptor)


def read_records(directory: Path, record_type: type[T]) -> Iterator[T]:
    """Yields the complete records of `record_type`. A last line that is still being written is left out."""
    path = get_record_path(directory, record_type)
    if not path.exists():
        return
    with path.open() as lines:
        for fields in (json.loads(line) for line in lines if line.endswith("\n")):
            if record_type is Operation:
                fields["statements"] = [Statement(**statement) for statement in fields["statements"]]
                fields["requests"] = [Request(**request) for request in fields["requests"]]
            elif record_type is Step:
                fields["request"] = Request(**fields["request"])
            yield record_type(**fields)


def read_history(directory: Path) -> History:
    (plan,) = read_records(directory, Plan)
    return History(
        plan,
        list(read_records(directory, Operation)),
        list(read_records(directory, FinalState)),
        list(read_records(directory, Step)),
        list(read_records(directory, Fault)),
        list(read_records(directory, Stall)),
        list(read_records(directory, Slowdown)),
        list(read_records(directory, BenchCommand)),
        list(read_records(directory, NodeUsage)),
    )
