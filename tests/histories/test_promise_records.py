"""Checks records of statement order, queries, limits, erasure and quorum overrides under random faults.

Needs `cc`, `unshare` and MongoDB 7's `mongod` on PATH, and x86-64. The tests run only when named, and read the
environment variables of test_mixed_faults.py.
"""

import contextlib
import itertools
import pickle
import random
import re
import shutil
import subprocess
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from pymongo import MongoClient

from bootstrap import declare_lost_nodes
from faults.disk_faults import wait_until_ready
from faults.mixed_fault_checker import Event
from faults.mixed_fault_load import UNKNOWN_CODES
from faults.promise_record_load import MAX_DATABASE_BYTES, run_load, summarize_reply
from harness import Client, Cluster, Database, poll_until, require_condition
from outcomes import Failure, capture_outcome
from scenarios.catalog_nodes import ADDED_REGIONS
from scenarios.machine_faults import MachineFaultInjector
from scenarios.mixed_faults import (
    ALL_FAULTS,
    CLUSTER_ARGUMENTS,
    FREQUENT_COPIES,
    LOAD_DURATION_S,
    NETWORK_FAULTS,
    start_recorded_load,
)

pytestmark = pytest.mark.own_process

ARGUMENTS = (*CLUSTER_ARGUMENTS, "--set", f"limits.max_database_bytes={MAX_DATABASE_BYTES}")
# Twice storage.erasure_deadline_seconds.
ERASURE_TIMEOUT_S = 30
PURGE_PERIOD_S = 60
# Prefix compression can remove the start of a marker.
MARKER_SUFFIX_LENGTH = 14
MONGOD_PORT_OFFSET = 995


class RecoveryInjector(MachineFaultInjector):
    def __init__(self, cluster: Cluster, fault_names: Sequence[str], time_scale: float = 1) -> None:
        # Each group of nodes that has lost commits, and the period in which it acknowledged them.
        self.losses: list[tuple[str, float, float]] = []
        self.failed_recoveries: list[str] = []
        super().__init__(cluster, fault_names, time_scale)
        self.replica_count = cluster.client.admin.command("describeRegion", "us-east")["replicaCount"]
        self.override_locks = {group: threading.Lock() for group in self.groups}

    def count_healthy_replicas(self, group: str) -> set[int]:
        command = {"describeCatalog": 1} if group == "catalog" else {"describeRegion": group}
        reply = capture_outcome(self.cluster.client.admin.command, command | {"maxTimeMS": 2000})
        shards = [] if isinstance(reply, Failure) else reply.get("shards", [reply])
        return {[replica["state"] for replica in shard["replicas"]].count("healthy") for shard in shards}

    def override_quorum(self, group: str) -> None:
        """Let the survivors fall behind, lose a majority of replicas, and follow docs/operations/recovery.md."""
        node_count, replica_count = len(self.groups[group]), 3 if group == "catalog" else self.replica_count
        with self.override_locks[group], self.reserve_nodes(self.groups[group], node_count) as names:
            if len(names) < node_count:
                return
            lost_names, survivors = names[: replica_count // 2 + 1], names[replica_count // 2 + 1 :]
            links = {link for pair in itertools.product(lost_names, survivors) for link in (pair, pair[::-1])}
            with self.lock:
                self.cuts, start_time = [*self.cuts, links], time.monotonic()
            time.sleep(random.choice([0.05, 0.2, 0.6, 2, 4]))
            for name in names:
                self.kill_process(name)
            self.losses.append((group, start_time, time.monotonic()))
            self.log_fault("loss", self.losses[-1], survivors)
            self.discard_held_bytes()
            with self.lock:
                self.cuts = [other for other in self.cuts if other is not links]
            for name in survivors:
                declare_lost_nodes(self.cluster.binary, self.replicas[name].data_directory, lost_names)
                self.start_node(name)
            if not wait_until_ready(nodes := [self.replicas[name] for name in survivors], 50):
                self.failed_recoveries += [f"{node.name}: {node.fetch_endpoint('/ready')}" for node in nodes]
            time.sleep(random.choice([0, 2]))
            for name in lost_names:
                if random.random() < 0.5:
                    self.log_fault("empty disk", name)
                    shutil.rmtree(directory := self.replicas[name].data_directory.readlink())
                    directory.mkdir(mode=0o700)
                self.start_node(name)
            if not poll_until(lambda: self.count_healthy_replicas(group) == {replica_count}, 120, 0.5):
                self.failed_recoveries.append(f"{group} lacks healthy replicas at {time.monotonic():.0f}")
            # An override stays armed for a minute, or until the next start.
            for name in survivors:
                self.kill_process(name)
                self.start_node(name)
            wait_until_ready([self.replicas[name] for name in names])

    def override_region(self) -> None:
        self.override_quorum(random.choice(list(self.front_ports)))

    def override_catalog(self) -> None:
        self.override_quorum("catalog")

    def scan_markers(self) -> dict[str, set[str]]:
        """Return the files that hold each sequence of MARKER_SUFFIX_LENGTH capital letters."""
        locations = defaultdict(set)
        for name, node in self.replicas.items():
            for path in node.data_directory.glob("**/*"):
                with contextlib.suppress(OSError):
                    for text in set(re.findall(rb"[A-Z]{%d,}" % MARKER_SUFFIX_LENGTH, path.read_bytes().rstrip(b"\0"))):
                        for offset in range(len(text) - MARKER_SUFFIX_LENGTH + 1):
                            suffix = text[offset : offset + MARKER_SUFFIX_LENGTH].decode()
                            locations[suffix].add(f"{name}/{path.relative_to(node.data_directory)}")
        return locations


class RecordChecker:
    def __init__(self, events: list[Event]) -> None:
        self.events: dict[str, list[Event]] = defaultdict(list)
        for event in events:
            self.events[event["kind"]].append(event)
        self.finals = {event["database"]: event for event in self.events["final"]}
        self.check_counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        for event in self.events["expectation"]:
            self.record_check(event["promise"], event["violation"] is None, event)

    def record_check(self, promise: str, is_met: object, *details: object) -> None:
        self.check_counts[promise] += 1
        if not is_met:
            self.violations[promise].append(f"{details!s:.2000}")

    def check_statement_order(self) -> None:
        rows = {row["_id"]: row["values"] for row in self.finals["order"]["rows"]}
        for event in self.events["order"]:
            code, expected = event["codes"][-1], list(range(len(event["codes"]) - 1))
            allowed = [expected] if code == 0 else [expected, None] if code in UNKNOWN_CODES else [None]
            self.record_check("concurrent_statements", rows.get(event["id"]) in allowed, event, rows.get(event["id"]))

    def check_queries(self, reference: Database) -> None:
        """Replay the committed transactions on MongoDB in their commit order."""
        final = self.finals[reference.name]
        events = {event["id"]: event for event in self.events["query"] if event["database"] == reference.name}
        counts, latest_start_time = Counter(final["order"][0]["ids"]), 0
        for event in events.values():
            allowed = {"ok": [1], "failed": [0], "unknown": [0, 1]}[event["outcome"]]
            self.record_check(
                "durability" if event["outcome"] == "ok" else "transient_error", counts[event["id"]] in allowed, event
            )
        for event in (events[value] for value in counts):
            latest_start_time = max(latest_start_time, event["start"])
            self.record_check("serializability", event["outcome"] != "ok" or event["end"] > latest_start_time, event)
            for command, actual in event["steps"]:
                reply = reference.command({name: value for name, value in command.items() if name != "batchSize"})
                reply |= {"documents": reply["cursor"]["firstBatch"]} if "cursor" in reply else {}
                promise = {"find": "find_result", "aggregate": "aggregate_result"}.get(
                    next(iter(command)), "update_result"
                )
                self.record_check(promise, summarize_reply(reply) == actual, command, actual, summarize_reply(reply))
        self.record_check("scan_order", list(reference.rows.find().sort("_id")) == final["rows"], reference.name)

    def check_erasure(self, locations: dict[str, set[str]]) -> None:
        for event in self.events["erasure"]:
            final = self.finals[event["database"]]
            for marker, kind in event["markers"].items():
                paths = locations.get(marker[-MARKER_SUFFIX_LENGTH:], set())
                # A write with an unknown outcome can follow the deletion.
                if event["action"] == "move" or final["rows"]:
                    self.check_counts["visible markers"] += bool(paths)
                    paths = {path for path in paths if not path.startswith(f"{final['home']}-store")}
                promise = "database_erasure" if event["action"] in ("drop", "move") else "value_erasure"
                self.record_check(promise, not paths, event["database"], event["action"], kind, marker, paths)

    def check_chain(self, final: Event, losses: list[tuple[str, float, float]]) -> None:
        def select_events(kind: str) -> list[Event]:
            return [event for event in self.events[kind] if event["database"] == final["database"]]

        links, parents = select_events("link"), dict[Any, Any]()
        for link in links:
            parents |= {later: earlier for earlier, later in itertools.pairwise(link["ids"])}
        loss_times: dict[float, float] = {}
        for link in sorted(links, key=lambda link: link["start"]):
            ancestors, link_id = set(), link["ids"][-1]
            while link_id is not None and link_id not in ancestors:
                ancestors.add(link_id)
                link_id = parents.get(link_id)
            has_returned = any(loss_times[one] < link["start"] for one in ancestors & loss_times.keys())
            self.record_check(
                "state_after_override", not has_returned, "a lost write has returned", link | {"ids": link["ids"][-3:]}
            )
            missing = [one for one in links if one["end"] < link["start"] and one["ids"][-1] not in ancestors]
            if missing := [one for one in missing if one["ids"][-1] not in loss_times]:
                is_explained = any(
                    group != "catalog" and start - 1 < missing[0]["end"] and missing[-1]["start"] < end < link["end"]
                    for group, start, end in losses
                )
                summary = [(one["ids"][-1], one["home"], round(one["start"], 2)) for one in (*missing, link)]
                self.record_check(
                    "override_losses", is_explained, final["database"], len(missing), summary[:2], summary[-4:]
                )
                loss_times |= {one["ids"][-1]: link["end"] for one in missing}
        for drop in select_events("drop"):
            is_dropped = set(final["codes"]) == {26} and all(link["start"] < drop["end"] for link in links)
            self.record_check("dropped_data", is_dropped, drop, final)
        may_be_missing = select_events("drop_attempt") or (select_events("creation")[0]["code"] and not links)
        allowed = [{0}] + [{96}] * bool(losses) + [{26}] * bool(may_be_missing)
        # A catalog that loses commits can leave a name without data, whose requests time out.
        allowed += [{-1}] * bool(may_be_missing and any(group == "catalog" for group, _, _ in losses))
        self.record_check("lost_database", set(final["codes"]) in allowed and final["drop_code"] in (0, 26), final)


def start_reference(cluster: Cluster) -> Client:
    directory, port = cluster.temporary_directory / "mongod", cluster.base_port + MONGOD_PORT_OFFSET
    directory.mkdir()
    command = ["mongod", "--dbpath", str(directory), "--port", str(port), "--nounixsocket"]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    cluster.cleanup.callback(process.wait)
    cluster.cleanup.callback(process.kill)
    return cluster.cleanup.enter_context(MongoClient("127.0.0.1", port))


def run_record(cluster: Cluster, workload: str, fault_lists: Sequence[Sequence[str]]) -> None:
    """Inject one fault at a time from each of `fault_lists`."""
    injector = RecoveryInjector(cluster, list(itertools.chain(*fault_lists)))
    directory, load = injector.record_directory, start_recorded_load(injector, [workload], run_load)
    deadline = time.monotonic() + LOAD_DURATION_S
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(injector.inject_faults, fault_lists, itertools.repeat(deadline)))
    time.sleep(max(1, deadline - time.monotonic()))
    injector.restart_exited_nodes()
    wait_until_ready(list(injector.replicas.values()))
    reasons = {name: node.fetch_endpoint("/ready") for name, node in injector.replicas.items() if not node.is_ready()}
    injector.log_fault("healed", reasons, injector.failed_recoveries)
    (directory / "healed").touch()
    require_condition(poll_until((directory / "finished").exists, 75), f"the clients finish; {reasons=}")
    time.sleep(ERASURE_TIMEOUT_S + PURGE_PERIOD_S * (workload == "purges"))
    locations = injector.scan_markers()
    (directory / "scanned").touch()
    load.join(150)
    require_condition(load.exitcode == 0, f"the load finishes, but exitcode={load.exitcode}")
    checker = RecordChecker(pickle.loads((directory / "events.pickle").read_bytes()))
    checker.record_check(
        "replica_recovery", not reasons and not injector.unexpected_exits, reasons, injector.unexpected_exits
    )
    checker.record_check("override_recovery", not injector.failed_recoveries, injector.failed_recoveries)
    for final in checker.events["final_chain"]:
        checker.check_chain(final, injector.losses)
    if workload != "chains":
        checker.check_statement_order()
        checker.check_erasure(locations)
        reference = start_reference(cluster)
        for name in ("query_0", "query_1"):
            checker.check_queries(reference[name])
    lines = [f"{promise} {text}\n" for promise, details in checker.violations.items() for text in details]
    (directory / "violations.txt").write_text("".join(lines))
    violations = {promise: (len(details), details[0][:400]) for promise, details in checker.violations.items()}
    counts = dict(sorted(checker.check_counts.items()))
    require_condition(
        violations or counts.get("durability", counts.get("state_after_override", 0)) > 100, "over 100 writes succeeded"
    )
    print(f"{violations=}, loss_count={len(injector.losses)}, check_counts={counts}")
    assert not violations


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=ARGUMENTS)
def test_statement_record(small_cluster: Cluster) -> None:
    """Order, query results, limits and erasure hold under faults of processes, links and disks."""
    run_record(small_cluster, "statements", [(*ALL_FAULTS, "crash_machines", "corrupt_running_replica")] * 2)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=ARGUMENTS)
def test_statement_record_control(small_cluster: Cluster) -> None:
    """They hold without faults."""
    run_record(small_cluster, "statements", [])


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=(*ARGUMENTS, "--stores", "5", *FREQUENT_COPIES))
def test_statement_record_with_spare_stores(small_cluster: Cluster) -> None:
    """They hold while spare stores take over replicas."""
    run_record(small_cluster, "statements", [ALL_FAULTS, ("change_membership", "kill_node", "cut_node")])


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=ARGUMENTS)
def test_statement_record_of_five_regions(small_cluster: Cluster) -> None:
    """They hold in five regions if overlapping cuts coincide with power losses that leave connections half-open."""
    for region in ADDED_REGIONS:
        small_cluster.run_cli("cluster", "add-region", region)
    faults = [("crash_machines",) * 4 + ("cut_power",), ("cut_region_pairs",), NETWORK_FAULTS]
    run_record(small_cluster, "statements", faults)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=ARGUMENTS)
def test_region_override_record(small_cluster: Cluster) -> None:
    """Overrides of regions during moves and drops lose only the lost nodes' commits, and leave one home."""
    run_record(small_cluster, "chains", [("override_region",), ("override_region", "cut_region_pairs")])


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=ARGUMENTS)
def test_catalog_override_record(small_cluster: Cluster) -> None:
    """Losses of the catalog's commits during cuts between regions lose no write."""
    faults = [("override_catalog", "replace_catalog_disks"), ("cut_region", "cut_region_pairs")]
    run_record(small_cluster, "chains", faults)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=3, arguments=ARGUMENTS)
def test_combined_override_record(small_cluster: Cluster) -> None:
    """Concurrent overrides of the catalog and of regions lose only the lost nodes' commits, and leave one home."""
    run_record(
        small_cluster,
        "chains",
        [("override_region", "sleep_for_fault"), ("override_catalog", *["sleep_for_fault"] * 4)],
    )


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=(*ARGUMENTS, "--stores", "5"))
def test_override_record_with_five_replicas(small_cluster: Cluster) -> None:
    """The same holds for overrides that two of five replicas survive."""
    run_record(small_cluster, "chains", [("override_region",)] * 2)


@pytest.mark.manual
@pytest.mark.cluster_settings(region_count=2, arguments=(*ARGUMENTS, "--stores", "5", *FREQUENT_COPIES))
def test_override_record_with_spare_stores(small_cluster: Cluster) -> None:
    """The same holds if only some shards lose their quorum, and spare stores take over replicas."""
    run_record(small_cluster, "chains", [("override_region",)] * 2)


@pytest.mark.manual
@pytest.mark.cluster_settings(
    region_count=2, arguments=(*ARGUMENTS, "--set", f"storage.purge_period_seconds={PURGE_PERIOD_S}")
)
def test_purge_record(small_cluster: Cluster) -> None:
    """Deleted and expired documents of idle databases leave the files without `compact`."""
    run_record(small_cluster, "purges", [ALL_FAULTS] * 2)
