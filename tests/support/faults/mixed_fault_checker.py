"""Checks the events that mixed_fault_load.py records."""

import bisect
import graphlib
import itertools
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

Event = dict[str, Any]
REVOCATION_TIMEOUT_S, PROOF_TIMEOUT_S, NEW_NAME_TIMEOUT_S = 10, 8, 5

# The time after the end of a fault in which it may still explain an error.
RECOVERY_TIMEOUT_S = 6


@dataclass
class Outage:
    """A period in which the nodes `names`, or the `links` between nodes, may not work."""

    names: set[str] = field(default_factory=set)
    links: set[tuple[str, str]] = field(default_factory=set)
    start_time: float = field(default_factory=time.monotonic)
    end_time: float = math.inf


def apply_table_operation(rows: dict[int, Event], operation: tuple) -> Any:
    """Apply `operation` to `rows`, and return the expected result."""
    kind, row_id, fields = operation
    matches = [row for row in rows.values() if 0 <= row["rank"] - fields["rank"] <= (0 if kind == "pop" else 2)]
    matches.sort(key=lambda row: (row["rank"], row["_id"]))
    if kind == "put":
        if any(row["token"] == fields["token"] and row["_id"] != row_id for row in rows.values()):
            return 11000
        rows[row_id] = {"_id": row_id, **fields}
        return 1
    if kind == "add":
        rows.update({row["_id"]: row | {"total": row["total"] + 1} for row in matches})
        return len(matches)
    if kind == "delete":
        return int(rows.pop(row_id, None) is not None)
    if kind == "pop":
        return rows.pop(matches[0]["_id"]) if matches else None
    if kind == "sum":
        return [{"_id": None, "total": sum(row["total"] for row in matches)}] if matches else []
    return matches[:1] if kind == "first" else matches


def replay_steps(rows: dict[int, Event], steps: list[tuple]) -> bool:
    """Apply `steps` to `rows`, and return whether every recorded result is the expected one."""
    is_equal = True
    for operation, result in steps:
        actual = sorted(result, key=lambda row: (row["rank"], row["_id"])) if operation[0] == "range" else result
        is_equal &= apply_table_operation(rows, operation) == actual
    return is_equal


class Checker:
    def __init__(self, events: list[Event], has_faults: bool) -> None:
        self.has_faults = has_faults
        self.events: dict[tuple[str, str | None], list[Event]] = defaultdict(list)
        for event in events:
            self.events[event["kind"], event.get("user", event.get("database"))].append(event)
        self.check_counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)

    def record_check(self, promise: str, is_met: object, *details: object) -> None:
        self.check_counts[promise] += 1
        if not is_met:
            self.violations[promise].append(f"{details!s:.1200}")

    def check_events(self) -> None:
        for event in self.events["expectation", None]:
            self.record_check(event["promise"], event["violation"] is None, event["end"], event["violation"])
        checks: dict[str, Callable[[Any], None]] = {
            "list": self.check_lists,
            "table": self.check_table,
            "name_read": self.check_name,
            "access": self.check_user,
            "ttl_read": self.check_expiry,
            "validation": self.check_validation,
        }
        for kind, name in list(self.events):
            if kind in checks and (kind not in ("list", "table") or self.events["final", name]):
                checks[kind](name)

    def check_probe(self, probe: Event, front: str, groups: dict[str, list[str]], outages: list[Outage]) -> None:
        """Require success if the promises cover the union of all faults during and shortly before the request."""
        reply, regions = probe["reply"], [name for name in groups if name != "catalog"]
        start_time = reply["start"] - RECOVERY_TIMEOUT_S
        outages = [outage for outage in outages if outage.start_time < reply["end"] and outage.end_time > start_time]
        failed_names = set().union(*(outage.names for outage in outages))
        working = {group: set(names) - failed_names for group, names in groups.items()}

        def has_quorum(senders: set[str], group: str) -> bool:
            pairs = itertools.product(senders | working[group], working[group])
            links = {link for pair in pairs for link in (pair, pair[::-1])}
            return 2 * len(working[group]) > len(groups[group]) and not any(links & outage.links for outage in outages)

        def has_proof(region: str) -> bool:
            votes = [has_quorum(working[region], other) for other in regions]
            return has_quorum({front}, region) and 2 * sum(votes) + votes[0] > len(regions)

        # A full store rejects writes until it has handed over its leaders.
        if reply.get("code") == 14031 and failed_names:
            return
        if probe["home"] == "catalog":
            votes = [has_quorum(working["catalog"], region) for region in regions]
            is_connected = front not in failed_names and has_quorum({front}, "catalog") and any(map(has_proof, regions))
            if is_connected and 2 * sum(votes) + votes[0] > len(regions):
                self.record_check("revocation_in_all_regions", reply.get("code") == 11, front, probe, failed_names)
            return
        if probe["home"] == "moving":
            nodes = {front}.union(*working.values())
            if front not in failed_names and all(has_quorum(nodes, region) for region in regions):
                self.record_check("write_pause", reply.get("n") == 1, front, probe, failed_names)
            return
        if front in failed_names or not has_quorum({front}, probe["home"]) or not any(map(has_proof, regions)):
            return
        promise = "leader_failover" if failed_names & set(groups[probe["home"]]) else "majority_availability"
        if not has_proof(front.rsplit("-", 2)[0]):
            promise = "minority_refusal"
        elif not has_quorum({front}, "catalog"):
            promise = "catalog_outage"
        self.record_check(promise, reply.get("n") == 1, front, probe, failed_names)

    def check_outcome(self, event: Event, counts: set[int]) -> None:
        """`counts` has the number of occurrences of each of the operation's writes in the final state."""
        promise, allowed = {
            "ok": ("durability", [{1}]),
            "failed": ("refused_write", [{0}]),
            "unknown": ("unknown_outcome", [{0}, {1}]),
        }[event["outcome"]]
        self.record_check(promise, counts in allowed, counts, event)

    def check_lists(self, database: str) -> None:
        final = defaultdict(list, {row["_id"]: row["values"] for row in self.events["final", database][0]["rows"]})
        events = self.events["list", database]
        graph: graphlib.TopologicalSorter[Any] = graphlib.TopologicalSorter()
        end_times = [event["end"] for event in events]
        for values in final.values():
            for earlier, later in itertools.pairwise(values):
                graph.add(later, earlier)
        for index, event in enumerate(events):
            if event["keys"]:
                self.check_outcome(event, {final[key].count(event["id"]) for key in event["keys"]})
            # The node ("end", index) follows all operations with a known outcome up to that index.
            graph.add(("end", index), ("end", index - 1), *([] if event["outcome"] == "unknown" else [event["id"]]))
            graph.add(event["id"], ("end", bisect.bisect_left(end_times, event["start"]) - 1))
            for key, values in event["reads"].items():
                self.record_check("snapshot_read", final[key][: len(values)] == values, event, final[key])
                graph.add(event["id"], *values[-1:])
                for successor in set(final[key][len(values) : len(values) + 1]) - {event["id"]}:
                    graph.add(successor, event["id"])
        try:
            graph.prepare()
            self.check_counts["serializability"] += len(events)
        except graphlib.CycleError as error:
            self.record_check("serializability", False, [event for event in events if event["id"] in error.args[1]])

    def check_table(self, database: str) -> None:
        final, events = self.events["final", database][0], self.events["table", database]
        events_by_id = {event["id"]: event for event in events}
        counts: Counter[int] = Counter(final["order"])
        commits, latest_start_time = [events_by_id[value] for value in final["order"]], 0
        states: list[dict[int, Event]] = [{}]
        for event in commits:
            states.append(dict(states[-1]))
            self.record_check("serial_replay", replay_steps(states[-1], event["steps"]), event, states[-2])
            latest_start_time = max(latest_start_time, event["start"])
            self.record_check("serializability", event["outcome"] != "ok" or event["end"] > latest_start_time, event)
        rows = {row["_id"]: row for row in final["rows"] if row["_id"] < 1000}
        self.record_check("durability", rows == states[-1], database, rows, states[-1])
        totals = {row["total"] for row in final["rows"] if row["_id"] >= 1000}
        self.record_check("atomic_commit", len(totals) == 1, database, totals)
        start_times = list(itertools.accumulate((event["start"] for event in commits), max))
        end_times = [event["end"] if event["outcome"] == "ok" else math.inf for event in commits]
        end_times = list(itertools.accumulate(reversed(end_times), min))[::-1]
        for restore in self.events["restore", None]:
            if restore["order"][0] in counts:
                length, rows = len(restore["order"]), {row["_id"]: row for row in restore["rows"] if row["_id"] < 1000}
                is_current = any(
                    bisect.bisect(end_times, backup["start"]) <= length <= bisect.bisect(start_times, backup["end"])
                    for backup in restore["candidates"]
                    if backup["source"] == database
                )
                is_complete = len(restore["rows"]) - len(rows) == len(final["rows"]) - len(states[-1])
                self.record_check("backup_snapshot", is_current and is_complete and rows == states[length], restore)
        for event in events:
            self.check_outcome(event, {counts[event["id"]]})
            if event["steps"] and not counts[event["id"]]:
                first, last = bisect.bisect(end_times, event["start"]), bisect.bisect(start_times, event["end"])
                has_snapshot = any(replay_steps(dict(state), event["steps"]) for state in states[first : last + 1])
                self.record_check("snapshot_read", has_snapshot, event, states[first])

    def check_name(self, database: str) -> None:
        writes = {event["id"]: event for event in self.events["name_write", database]}
        drops, generations = self.events["drop", database], defaultdict(set)
        creation_times = {event["generation"]: event["end"] for event in self.events["generation", database]}
        rejections = {event["generation"]: event for event in self.events["rejected_generation", database]}
        for read in self.events["name_read", database]:
            generation, values = read["generation"], read["values"]
            self.record_check("exactly_once", len(set(values)) == len(values), read)
            self.record_check("staged_database", generation not in rejections, read, rejections.get(generation))
            drop = next((drop for drop in reversed(drops) if drop["end"] < read["start"]), None)
            for write in (writes[value] for value in values if value in writes):
                self.record_check("refused_write", write["outcome"] != "failed", write, read)
                is_dropped = drop and write["outcome"] == "ok" and write["end"] < drop["start"]
                self.record_check("dropped_data", not is_dropped, write, drop, read)
            if generation not in creation_times:
                continue
            self.record_check("dropped_data", not drop or generation >= drop["next_generation"], drop, read)
            for value in values:
                generations[value].add(generation)
            drop_time = next((drop["start"] for drop in drops if drop["next_generation"] > generation), math.inf)
            missing = [
                write
                for write in writes.values()
                if creation_times[generation] < write["start"] < write["end"] < min(drop_time, read["start"])
                and write["outcome"] == "ok"
                and write["id"] not in values
            ]
            self.record_check("durability", not missing, missing, read)
        for generation, creation_time in creation_times.items():
            drop_time = next((drop["start"] for drop in drops if drop["next_generation"] > generation), math.inf)
            for read in self.events["name_read", database]:
                if creation_time < read["start"] and read["end"] < drop_time:
                    self.record_check("control_order", read["generation"] == generation, generation, read)
        for value, containing in generations.items():
            self.record_check("exactly_once", len(containing) == 1, writes.get(value), containing)

    def check_user(self, user: str) -> None:
        changes = self.events["user", user]
        for event in self.events["access", user]:
            reply = event["reply"]
            own, *later = [change for change in changes if change["version"] >= event["version"]]
            if reply["ok"] or reply["code"] == 26:
                revocations = [change for change in later if not reply["ok"] or change["password"] != own["password"]]
                age_s = reply["start"] - revocations[0]["end"] if revocations else -1
                self.record_check("revocation", age_s < REVOCATION_TIMEOUT_S * self.has_faults, age_s, event)
            elif reply.get("loginCode") == 18:
                is_new = reply["start"] < own["end"] + NEW_NAME_TIMEOUT_S * self.has_faults
                self.record_check("name_visibility", is_new or (later and reply["end"] > later[0]["start"]), own, event)

    def check_expiry(self, database: str) -> None:
        versions, reads = self.events["schema", None], self.events["ttl_read", database]
        end_times = [version["end"] + PROOF_TIMEOUT_S * self.has_faults for version in versions[1:]] + [math.inf]
        short_periods = [
            (version["start"], end_time)
            for version, end_time in zip(versions, end_times, strict=True)
            if version["revision"] % 2 == 0
        ]
        for insert in self.events["ttl_insert", database]:
            later_reads = [read for read in reads if read["start"] > insert["end"]]
            absent_time = next((read["end"] for read in later_reads if insert["id"] not in read["ids"]), None)
            if absent_time is not None:
                due_time = insert["due_time"] - 0.01
                is_due = any(start < absent_time and due_time < min(end, absent_time) for start, end in short_periods)
                self.record_check("ttl_deletion", is_due, insert, absent_time)
                has_returned = any(read["start"] > absent_time and insert["id"] in read["ids"] for read in later_reads)
                self.record_check("permanent_expiry", not has_returned, insert, absent_time)

    def check_validation(self, database: str) -> None:
        versions, rejection_times = {event["revision"]: event for event in self.events["schema", None]}, {}
        for event in self.events["validation", database]:
            reply, revision = event["reply"], event["revision"]
            stricter = versions.get(revision + 1, {"start": math.inf, "end": math.inf})
            if reply.get("writeErrors", [{}])[0].get("code") == 121:
                self.record_check(
                    "schema_validation", reply["end"] > stricter["start"] and "revision" in str(reply), event
                )
                rejection_times[revision] = reply["end"]
            elif reply.get("n"):
                self.record_check("schema_adoption", revision not in rejection_times, event)
                age_s = reply["start"] - stricter["end"]
                self.record_check("schema_propagation", age_s < PROOF_TIMEOUT_S * self.has_faults, age_s, event)
