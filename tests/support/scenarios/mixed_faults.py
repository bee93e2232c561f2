# mypy: disable-error-code="arg-type, var-annotated"
"""Runs a mixed load under overlapping random faults, and checks its record. Needs `cc` and `unshare` on PATH."""

import contextlib
import errno
import logging
import multiprocessing
import os
import pickle
import random
import resource
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.process import BaseProcess
from pathlib import Path

from bootstrap import start_cluster_init
from documents import get_time
from faults.disk_faults import ManagedNode, build_fault_shim, mount_small_disk, wait_until_ready
from faults.fronts import read_root_password
from faults.machines import Machine, build_shim
from faults.mixed_fault_checker import Checker, Outage
from faults.mixed_fault_load import LoadSettings, run_load
from faults.mixed_fault_rules import create_rule_clients
from faults.network import PROXY_PORT_OFFSET, ProxiedNetwork
from harness import Cluster, Node, poll_until, require_condition
from outcomes import capture_status
from scenarios.journal_schema import apply_indexes, build_ttl_index

WORKLOADS = (
    "lists",
    "tables",
    "definitions",
    "moves",
    "names",
    "users",
    "ttls",
    "backups",
    "builds",
    "probes",
    "rules",
)
PROCESS_FAULTS = ("kill_node", "kill_node", "stop_node", "pause_node", "kill_group", "pause_group")
NETWORK_FAULTS = ("cut_node", "cut_random_links", "cut_region", "cut_region_pairs", "reset_connections")
DISK_FAULTS = ("stall_disk", "fail_disk", "fill_disks", "replace_disk", "corrupt_file", "limit_descriptors")
ALL_FAULTS = PROCESS_FAULTS + NETWORK_FAULTS + DISK_FAULTS
DISK_MIB = 400
CLUSTER_ARGUMENTS = (
    *("--rtt-ms", "10-40"),
    *("--set", "storage.min_free_disk_bytes=67108864"),
    *("--set", "storage.erasure_deadline_seconds=15"),
    *("--set", "front.scram_iteration_count=4096"),
)
FREQUENT_COPIES = (
    *("--set", "placement.replica_count=3"),
    *("--set", "placement.dead_store_timeout_ms=4000"),
    *("--set", "storage.memory_budget_bytes=134217728"),
)
SECOND_FRONT_PORT_OFFSET = 960
LOAD_DURATION_S = float(os.environ.get("HEARTHDB_LOAD_SECONDS", "90"))


class FaultInjector(ProxiedNetwork):
    """Adds a second front to each region. Only a fixed minority of each group of replicas ever loses data."""

    def __init__(self, cluster: Cluster, fault_names: Sequence[str], time_scale: float) -> None:
        self.time_scale = time_scale
        self.lock, self.reserved_names = threading.Lock(), set()
        self.cuts: list[set[tuple[str, str]]] = []
        self.outages: list[Outage] = []
        self.unexpected_exits: list[str] = []
        self.front_arguments: dict[str, list[str]] = {}
        self.record_directory = cluster.temporary_directory / "record"
        self.record_directory.mkdir()
        self.replicas = {
            node.name: ManagedNode(cluster, node.name) for node in cluster.list_nodes() if node.role != "front"
        }
        cluster.kill_running_nodes()
        self.machines = {name: Machine(cluster, name) for name in self.replicas if "cut_power" in fault_names}
        for name, replica in self.replicas.items():
            if self.machines:
                self.machines[name].mark_all_durable()
            else:
                replica.move_to_disk(mount_small_disk(cluster, name, DISK_MIB))
        super().__init__(cluster)
        self.is_cut = lambda sender, receiver: any((sender, receiver) in links for links in self.cuts)
        self.front_ports: dict[str, list[int]] = {}
        self.groups: dict[str, list[str]] = {}
        for name, node in list(self.nodes.items()):
            if node.role == "front":
                self.add_front(node)
            else:
                self.groups.setdefault(node.region if node.role == "store" else "catalog", []).append(name)
        self.minority_names: list[str] = []
        for group in self.groups.values():
            replica_count = 3 if "change_membership" in fault_names else len(group)
            self.minority_names += random.sample(group, replica_count // 2)

    def add_front(self, node: Node) -> None:
        name = f"{node.region}-front-1"
        port = self.cluster.base_port + SECOND_FRONT_PORT_OFFSET + 2 * len(self.front_ports)
        self.front_ports[node.region] = [int(node.address.split(":")[1]), port]
        self.nodes[name] = node
        self.front_arguments[name] = [
            *("--name", name, "--threads", "2"),
            *("--listen", f"127.0.0.1:{port}", "--metrics-listen", f"127.0.0.1:{port + 1}"),
        ]
        self.start_node(name)

    def start_node(self, name: str) -> None:
        node, environment = self.nodes[name], dict(os.environ)
        config_path = self.cluster.directory / "config" / f"{node.name}.toml"
        command = [self.cluster.binary, node.role, "--config", config_path]
        command += self.front_arguments.get(name, [])
        for peer, port in self.peer_ports.items():
            command += ["--set", f'peer_addresses.{peer}="127.0.0.1:{port + PROXY_PORT_OFFSET}"']
        if machine := self.machines.get(name):
            environment["LD_PRELOAD"] = build_shim(self.cluster, "disk")
            environment["POWER_STATE_DIRECTORY"] = str(machine.state_directory)
        elif name in self.replicas:
            environment["LD_PRELOAD"] = str(build_fault_shim(self.cluster))
            environment["DISK_FAULT_FILE"] = str(self.replicas[name].fault_path)
        with (self.record_directory / f"{name}.log").open("ab") as log:
            process = self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        self.cluster.cleanup.callback(process.wait)
        self.cluster.cleanup.callback(process.kill)

    def sleep_for_fault(self) -> None:
        """At time_scale=1 the durations lie on both sides of the election, proof and revocation timeouts."""
        time.sleep(self.time_scale * random.choice([0.2, 1, 1.8, 2.5, 4, 7, 13]))

    def log_fault(self, *details: object) -> None:
        with (self.record_directory / "faults.txt").open("a") as log:
            print(
                f"{time.monotonic():.2f}", time.strftime("%T"), threading.current_thread().name[-1], *details, file=log
            )

    @contextlib.contextmanager
    def reserve_nodes(self, candidates: Sequence[str], max_count: int = 1) -> Iterator[list[str]]:
        """Yield nodes that no other fault uses, and afterwards start those that have exited."""
        with self.lock:
            available_names = list(set(candidates) - self.reserved_names)
            names = random.sample(available_names, min(max_count, len(available_names)))
            self.reserved_names.update(names)
        self.log_fault("nodes", names)
        with self.record_outage(Outage(set(names))):
            yield names
            for name in names:
                if self.processes[name].poll() is not None:
                    self.start_node(name)
        with self.lock:
            self.reserved_names.difference_update(names)

    @contextlib.contextmanager
    def record_outage(self, outage: Outage) -> Iterator[None]:
        """The outage lasts until its stores and catalog nodes are ready again."""
        self.outages.append(outage)
        yield

        def end_outage() -> None:
            wait_until_ready([self.replicas[name] for name in outage.names & set(self.replicas)], 120)
            outage.end_time = time.monotonic()

        threading.Thread(target=end_outage, daemon=True).start()

    def restart_exited_nodes(self) -> None:
        with self.lock:
            for name in set(self.nodes) - self.reserved_names:
                if (exit_code := self.processes[name].poll()) is not None:
                    last_line = (self.record_directory / f"{name}.log").read_text().splitlines()[-1]
                    self.log_fault("exit", name, exit_code, last_line)
                    if "os error" not in last_line:
                        self.unexpected_exits.append(f"{name} exited with {exit_code}: {last_line}")
                    self.start_node(name)

    def signal_nodes(self, candidates: Sequence[str], max_count: int, signal_number: int) -> None:
        with self.reserve_nodes(candidates, max_count) as names:
            for name in names:
                self.processes[name].send_signal(signal_number)
            self.sleep_for_fault()
            for name in names:
                if signal_number == signal.SIGSTOP and random.random() < 0.85:
                    self.processes[name].send_signal(signal.SIGCONT)
                else:
                    self.kill_process(name)

    def kill_process(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()

    def choose_group(self) -> list[str]:
        return random.choice(list(self.groups.values()))

    def kill_node(self) -> None:
        self.signal_nodes(list(self.nodes), random.randint(1, 2), signal.SIGKILL)

    def stop_node(self) -> None:
        self.signal_nodes(list(self.nodes), random.randint(1, 2), signal.SIGTERM)

    def pause_node(self) -> None:
        self.signal_nodes(list(self.nodes), random.randint(1, 2), signal.SIGSTOP)

    def kill_group(self) -> None:
        self.signal_nodes(self.choose_group(), random.randint(1, 5), signal.SIGKILL)

    def pause_group(self) -> None:
        self.signal_nodes(self.choose_group(), random.randint(1, 3), signal.SIGSTOP)

    def cut_links(self, is_selected: Callable[[str, str], bool], duration_s: float = 0, name: str = "") -> None:
        """If all links are those of the node `name`, the checker counts that node as failed."""
        links = {
            (sender, receiver) for sender in self.nodes for receiver in self.nodes if is_selected(sender, receiver)
        }
        reversed_links = {(receiver, sender) for sender, receiver in links}
        direction = random.choice(["out", "in", "both", "both"])
        links = {"out": links, "in": reversed_links, "both": links | reversed_links}[direction]
        self.log_fault("direction", direction)
        with self.record_outage(Outage({name}) if name else Outage(links=links)):
            with self.lock:
                self.cuts = [*self.cuts, links]
            time.sleep(duration_s) if duration_s else self.sleep_for_fault()
            if duration_s or random.random() < 0.3:
                self.discard_held_bytes()
        with self.lock:
            self.cuts = [other for other in self.cuts if other is not links]

    def cut_node(self) -> None:
        name = random.choice(list(self.nodes))
        self.log_fault("node", name)
        self.cut_links(lambda sender, _: sender == name, name=name)

    def cut_random_links(self) -> None:
        self.cut_links(lambda *_: random.random() < 0.12)

    def reset_connections(self) -> None:
        self.cut_links(lambda *_: random.random() < 0.3, 0.15)

    def cut_region(self) -> None:
        regions = random.sample(list(self.front_ports), random.randint(1, max(1, len(self.front_ports) // 2)))
        self.log_fault("regions", regions)
        self.cut_links(lambda *names: [self.get_region(name) in regions for name in names] == [True, False])

    def cut_region_pairs(self) -> None:
        pairs = [random.sample(list(self.front_ports), 2) for _ in range(random.randint(1, len(self.front_ports) - 1))]
        self.log_fault("pairs", pairs)
        self.cut_links(lambda *names: list(map(self.get_region, names)) in pairs)

    def inject_disk_fault(self, candidates: Sequence[str], operation: str, error_number: int, percent: int) -> None:
        with self.reserve_nodes(candidates, 2) as names:
            self.log_fault(operation, error_number, percent)
            for name in names:
                self.replicas[name].set_fault(operation, error_number, "/", percent)
            self.sleep_for_fault()
            for name in names:
                self.replicas[name].clear_fault()
            time.sleep(0.3)

    def stall_disk(self) -> None:
        operation = random.choice(["sync", "sync", "write", "read", "rename"])
        self.inject_disk_fault(list(self.replicas), operation, random.choice([0, 0, -300]), 100)

    def fail_disk(self) -> None:
        operation = random.choice(["sync", "write", "read", "rename"])
        self.inject_disk_fault(self.minority_names, operation, errno.EIO, random.choice([5, 30, 100]))

    def fill_disks(self) -> None:
        names, free_bytes = self.choose_group(), random.choice([0, 30 << 20, 30 << 20])
        paths = [
            self.replicas[name].data_directory.readlink().with_name(f"fill-{threading.get_ident()}") for name in names
        ]
        paths = random.sample(paths, random.randint(1, len(paths)))
        self.log_fault("free_bytes", free_bytes, [path.parent.name for path in paths])
        with self.record_outage(Outage({path.parent.name.removeprefix("disk-") for path in paths})):
            for path in paths:
                with path.open("wb") as file, contextlib.suppress(OSError):
                    os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free - free_bytes)
            time.sleep(2)
            self.sleep_for_fault()
            for path in paths:
                path.unlink()

    def replace_disk(self) -> None:
        """Restart a node on an empty disk, or on an older copy of its disk."""
        with self.reserve_nodes(self.minority_names) as names:
            for name in names:
                directory, copy = self.replicas[name].data_directory.readlink(), self.cluster.temporary_directory / name
                self.kill_process(name)
                if random.random() < 0.5:
                    shutil.copytree(directory, copy)
                    self.start_node(name)
                    time.sleep(4)
                    self.kill_process(name)
                else:
                    copy.mkdir(mode=0o700)
                shutil.rmtree(directory)
                while True:
                    with contextlib.suppress(OSError):
                        shutil.copytree(copy, directory, dirs_exist_ok=True)
                        break
                    time.sleep(0.5)
                shutil.rmtree(copy)

    def replace_catalog_disks(self) -> None:
        """Restart all catalog nodes on empty disks, or on copies that are a few seconds old."""
        with self.reserve_nodes(self.groups["catalog"], len(self.groups["catalog"])) as names:
            if len(names) < len(self.groups["catalog"]):
                return
            copies = {
                self.replicas[name].data_directory.readlink(): self.cluster.temporary_directory / name for name in names
            }
            has_copies = random.random() < 0.6
            self.log_fault("has_copies", has_copies)
            for name in names:
                self.kill_process(name)
            for name, (directory, copy) in zip(names, copies.items(), strict=True):
                shutil.copytree(directory, copy) if has_copies else copy.mkdir(mode=0o700)
                self.start_node(name)
            time.sleep(8)
            for name, (directory, copy) in zip(names, copies.items(), strict=True):
                self.kill_process(name)
                shutil.rmtree(directory)
                shutil.move(copy, directory)
        if not has_copies:
            start_cluster_init(self.cluster, "--catalog")
        time.sleep(12)

    def corrupt_file(self) -> None:
        """Overwrite, truncate or delete one file of a replica or log, and restart its node."""
        with self.reserve_nodes(self.minority_names) as names:
            for name in names:
                with contextlib.suppress(OSError, IndexError):
                    path = random.choice(
                        [path for path in self.replicas[name].data_directory.glob("*/**/*") if path.is_file()]
                    )
                    offset = random.randrange(len(path.read_bytes().rstrip(b"\0")) + 1)
                    action = random.choice(["overwrite", "overwrite", "truncate", "delete"])
                    self.log_fault(action, path, offset)
                    if action == "overwrite":
                        with path.open("r+b") as file:
                            os.pwrite(file.fileno(), os.urandom(8), offset)
                    else:
                        os.truncate(path, offset) if action == "truncate" else path.unlink()
                time.sleep(random.choice([0, 3]))
                self.kill_process(name)

    def limit_descriptors(self) -> None:
        with self.reserve_nodes(list(self.nodes)) as names, contextlib.suppress(ProcessLookupError):
            for name in names:
                pid = self.processes[name].pid
                limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (8, limits[1]))
                self.sleep_for_fault()
                resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

    def cut_power(self) -> None:
        with self.reserve_nodes(self.choose_group(), random.choice([1, 2, 5, 5])) as names:
            for name in names:
                self.processes[name].kill()
            for name in names:
                self.processes[name].wait()
                self.machines[name].discard_unsynced_writes(random.Random())

    def change_membership(self) -> None:
        region, admin = random.choice(list(self.front_ports)), self.cluster.connect_client(socketTimeoutMS=3000).admin
        setting = random.choice([{"replicas": 3}] * 3 + [{"replicas": 5}, {"minShards": random.randint(8, 16)}])
        self.log_fault(region, setting, capture_status(admin.command, "configureRegion", region, **setting))
        command = {"decommissionStore": random.choice(self.groups[region]), "region": region}
        self.log_fault(command, capture_status(admin.command, command))
        self.sleep_for_fault()
        poll_until(lambda: capture_status(admin.command, command | {"cancel": True}) == "ok", 30)

    def inject_faults(self, fault_names: Sequence[str], deadline: float) -> None:
        while time.monotonic() < deadline:
            fault_name = random.choice(fault_names)
            self.log_fault("start", fault_name)
            getattr(self, fault_name)()
            self.log_fault("end", fault_name)
            time.sleep(random.random() * 3 * self.time_scale)
            self.restart_exited_nodes()


def prepare_record(injector: FaultInjector) -> None:
    """Keep a copy of the record if HEARTHDB_RECORD_DIRECTORY is set."""
    # The proxies' tasks log their cancellation at the end of the test.
    logging.getLogger("asyncio").setLevel(logging.CRITICAL)
    if output_directory := os.environ.get("HEARTHDB_RECORD_DIRECTORY"):
        copy_path = Path(output_directory, time.strftime("%H%M%S"))
        injector.cluster.cleanup.callback(shutil.copytree, injector.record_directory, copy_path)


def start_recorded_load(
    injector: FaultInjector, workloads: Sequence[str], function: Callable[..., None], *arguments: object
) -> BaseProcess:
    """Run `function` on the load's settings and `arguments` in a new process, and wait for its databases."""
    prepare_record(injector)
    cluster, directory = injector.cluster, injector.record_directory
    ports, password = injector.front_ports, read_root_password(cluster)
    settings = LoadSettings(ports, password, LOAD_DURATION_S, directory, cluster.binary, tuple(workloads))
    load = multiprocessing.get_context("spawn").Process(target=function, args=[settings, *arguments])
    load.start()
    cluster.cleanup.callback(load.kill)
    require_condition(poll_until((directory / "started").exists, 60), "the load has created its databases")
    return load


def inject_concurrent_faults(injector: FaultInjector, fault_names: Sequence[str], fault_count: int) -> None:
    """Inject up to `fault_count` faults at a time for LOAD_DURATION_S, and then start the nodes that have exited."""
    deadline = time.monotonic() + LOAD_DURATION_S
    with ThreadPoolExecutor(8) as executor:
        results = [executor.submit(injector.inject_faults, fault_names, deadline) for _ in range(fault_count)]
        time.sleep(LOAD_DURATION_S)
        for result in results:
            result.result()
    time.sleep(1)
    injector.restart_exited_nodes()


def run_history(
    cluster: Cluster,
    fault_names: Sequence[str],
    concurrent_fault_count: int,
    workloads: Sequence[str] = WORKLOADS,
    time_scale: float = 1,
    injector_class: type[FaultInjector] = FaultInjector,
) -> None:
    injector = injector_class(cluster, fault_names, time_scale)
    directory = injector.record_directory
    load = start_recorded_load(injector, workloads, run_load, create_rule_clients)
    inject_concurrent_faults(injector, fault_names, concurrent_fault_count)
    nodes = list(injector.replicas.values())
    is_ready = wait_until_ready(nodes)
    reasons = {node.name: node.fetch_endpoint("/ready") for node in nodes if not node.is_ready()}
    injector.log_fault("healed", reasons)
    (directory / "healed").touch()
    load.join(120)
    require_condition(load.exitcode == 0, f"the load finishes, but exitcode={load.exitcode}")
    checker = Checker(pickle.loads((directory / "events.pickle").read_bytes()), concurrent_fault_count > 0)
    checker.check_events()
    fronts = {
        port: f"{region}-front-{index}"
        for region, ports in injector.front_ports.items()
        for index, port in enumerate(ports)
    }
    for probe in checker.events["probe", None]:
        checker.check_probe(probe, fronts[probe["reply"]["port"]], injector.groups, injector.outages)
    checker.record_check("replica_recovery", is_ready, reasons)
    checker.record_check("no_node_exit", not injector.unexpected_exits, injector.unexpected_exits)
    for name in injector.nodes:
        panics = [line for line in (directory / f"{name}.log").read_text().splitlines() if "panic" in line]
        checker.record_check("no_panic", not panics, name, panics)
    lines = [f"{promise} {text}\n" for promise, details in checker.violations.items() for text in details]
    (directory / "violations.txt").write_text("".join(lines))
    violations = {promise: (len(details), details[0][:300]) for promise, details in checker.violations.items()}
    require_condition(violations or checker.check_counts["durability"] > 100, "over 100 writes were acknowledged")
    print(f"{violations=}, check_counts={dict(sorted(checker.check_counts.items()))}")
    assert not violations


def run_raised_ttl_during_outage(cluster: Cluster, has_earlier_reads: bool) -> None:
    apply_indexes(cluster, build_ttl_index(3600))
    names, stores = [f"user_{index}" for index in range(12)], ["eu-west-store-0", "eu-west-store-1"]
    cluster.client.admin.command("createDatabases", names, region="eu-west", schema="journal")
    client, due_time = cluster.connect_client("eu-west"), time.monotonic() + 20
    for name in names:
        client[name].entries.insert_many(
            [{"created_at": get_time(due_time - time.monotonic() - 3600)} for _ in range(10)]
        )
    cluster.kill_running_nodes(*stores)
    with ThreadPoolExecutor(len(names)) as executor:
        if not has_earlier_reads:
            apply_indexes(cluster, build_ttl_index(365 * 86_400))
            time.sleep(3)
        for name in names:
            executor.submit(client[name].entries.find_one)
        time.sleep(0.5)
        apply_indexes(cluster, build_ttl_index(365 * 86_400))
        require_condition(due_time - time.monotonic() > 11, "applySchema returns 11 s before the old expiry")
        time.sleep(due_time + 1 - time.monotonic())
        for name in stores:
            ManagedNode(cluster, name).start()
    time.sleep(2)
    counts = [client[name].entries.count_documents({}) for name in names]
    assert set(counts) == {10}, f"of 10 documents each, the databases have {counts}"
