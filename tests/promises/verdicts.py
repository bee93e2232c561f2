"""The promises, and the count of cases and violations of each."""

import enum
from collections import Counter, defaultdict
from dataclasses import dataclass

MAX_PRINTED_VIOLATIONS = 3
MAX_PRINTED_CHARACTERS = 1_200


class Promise(enum.Enum):
    SERIALIZABLE = "Committed transactions are serializable"
    PREDICATES = "Predicate reads and deletes match the data"
    ONE_SNAPSHOT = "Reads come from one snapshot, also before an abort"
    REAL_TIME = "No read is older than what was acknowledged or seen"
    DURABLE = "Acknowledged or seen writes survive, and are atomic"
    EXACTLY_ONCE = "A repeated commit or write takes effect once"
    NOT_WRITTEN = "Aborted and refused writes have no effect"
    TWO_DATABASES = "A transaction on two databases is refused"
    DOCUMENTED_ERRORS = "Valid requests get only the documented errors"
    SINGLE_HOME = "Only the current home serves a database"
    WRITE_PAUSE = "A move pauses writes for at most 3 s"
    TRANSPARENT = "Moves and elections cause only retryable errors"
    QUEUED_MOVES = "An acknowledged queued move completes with its data"
    NEW_NAMES = "New databases and users are known within 5 s"
    ONE_CREATE = "Concurrent creates leave one home"
    DROP = "Dropped data is never served"
    REVOCATION = "A revoked credential is rejected within 10 s"
    SCHEMAS = "A schema change reaches every database"
    CUT_OFF = "A cut-off region's databases refuse requests"
    FAST_REFUSAL = "That refusal is immediate after 10 s"
    OTHER_REGIONS = "Regions without a fault continue"
    CATALOG_OUTAGE = "Transactions continue without the catalog"
    MINORITY = "A region serves without a minority of its stores"
    RECOVERY = "The cluster recovers from each fault"
    EXPIRY = "Expiry is part of the serial order, and permanent"
    TIMESTAMPS = "Timestamps are unique and follow the commit order"
    LARGE_COMMITS = "Large commits are atomic and durable"
    RESTORE = "A restore replaces a database whole or not at all"
    LATE_COMMANDS = "A timed-out drop spares a later database or user"
    STREAMS = "A change stream returns each commit once, in order"
    FEED = "The region feed returns each commit of a database at least once, in order"
    RESTORE_TIME = "A restore to a time has exactly the commits up to it"
    NODE_DRIVER = "Node.js, through two fronts, reports only acknowledged commits"
    SEARCH = "Text and geospatial searches match the data"
    REPLAY = "A database's stream equals its committed history"
    FEED_REPLAY = "The feed has that history, in order"
    RESTORE_REPLAY = "A copy at a random time equals that history up to it"
    UNDROP = "An undrop returns every write before the drop"
    ERASE = "Nothing restores an erased database"
    ERASED_FILES = "An erased database leaves every file"
    LOAD = "The load generator finds no wrong answer or lost commit"
    LOSS_BOUND = "A lost quorum loses only what is documented"
    LOSS_HOME = "After it, each database has one home"
    LOSS_IDENTITY = "After it, no name serves foreign or dropped data"
    LOSS_REVOCATION = "After it, old and new revocations hold"


# These can be judged only if the record says which faults held when.
SCHEDULE_PROMISES = frozenset(
    Promise[name]
    for name in ("WRITE_PAUSE", "TRANSPARENT", "CUT_OFF", "FAST_REFUSAL", "OTHER_REGIONS", "CATALOG_OUTAGE", "MINORITY")
)
ARCHIVE_PROMISES = frozenset(Promise[name] for name in ("RESTORE_TIME", "RESTORE_REPLAY", "UNDROP", "ERASE"))
EXTENDED_PROMISES = frozenset(
    Promise[name] for name in ("NODE_DRIVER", "SEARCH", "REPLAY", "FEED_REPLAY", "RESTORE_REPLAY", "UNDROP", "ERASE")
)
LOSS_PROMISES = frozenset(promise for promise in Promise if promise.name.startswith("LOSS_"))


@dataclass(order=True)
class Violation:
    time_s: float
    evidence: str


class Verdicts:
    def __init__(self) -> None:
        self.case_counts: Counter[Promise] = Counter()
        self.violations: defaultdict[Promise, list[Violation]] = defaultdict(list)
        self.max_durations_s: dict[Promise, float] = {}
        self.skipped: frozenset[Promise] = frozenset()

    def add_case(self, promise: Promise, is_kept: bool, time_s: float, *evidence: object) -> None:
        self.case_counts[promise] += 1
        if not is_kept:
            self.add_violation(promise, time_s, *evidence)

    def add_violation(self, promise: Promise, time_s: float, *evidence: object) -> None:
        self.violations[promise].append(Violation(time_s, " ".join(map(str, evidence))))

    def add_duration(self, promise: Promise, duration_s: float) -> None:
        self.max_durations_s[promise] = max(duration_s, self.max_durations_s.get(promise, 0))

    def get_verdict(self, promise: Promise) -> str:
        if promise in self.violations:
            return "VIOLATED"
        if promise in self.skipped:
            return "skipped"
        return "kept" if self.case_counts[promise] else "NOT EXERCISED"

    def has_passed(self) -> bool:
        return all(self.get_verdict(promise) in ("kept", "skipped") for promise in Promise)

    def format_report(self, start_s: float) -> str:
        lines = [f"{'Verdict':<14}{'Cases':>8}  Promise"]
        for promise in sorted(Promise, key=lambda promise: self.get_verdict(promise) == "skipped"):
            duration = f" (longest: {self.max_durations_s[promise]:.2f} s)" if promise in self.max_durations_s else ""
            lines.append(f"{self.get_verdict(promise):<14}{self.case_counts[promise]:>8}  {promise.value}{duration}")
        for promise, violations in self.violations.items():
            lines.append(f"\n{promise.value}: {len(violations)} violations")
            for violation in sorted(violations)[:MAX_PRINTED_VIOLATIONS]:
                lines.append(f"  at {violation.time_s - start_s:.1f} s: {violation.evidence[:MAX_PRINTED_CHARACTERS]}")
        return "\n".join(lines)
