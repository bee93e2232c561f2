"""The seeded fault schedule for a local cluster. After each scenario, the cluster must recover.

Disk faults always hit the same minority of a region's stores or of the catalog, because damage can stay undetected
for a while and the guarantees cover only a minority of damaged disks.
"""

import contextlib
import random
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from pymongo.errors import PyMongoError

from harness import BINARY_PATH, Cluster, Document, Node, wait_until
from promises.history import Fault, FaultScope, Plan, Stall, Step, append_record, get_record_path, read_records
from promises.stalls import StallIndex
from promises.stray_instance import find_free_address, forward_connections, run_stray_instance

RECOVERY_TIMEOUT_S = 180
MAX_NODE_COUNT = 50
# Exceeds the 10 s limits for revocations and for the detection of a cut-off region.
LONG_FAULT_S = 14
MAX_HOLD_FACTOR = 5
DRIVER_HEARTBEAT_INTERVAL_S = 10
MAX_OVERLAPPING_FAULTS = 3
DISK_DAMAGES = ("empty", "old", "flipped")
Disruption = Callable[[Sequence[str]], contextlib.AbstractContextManager[None]]
Scenario = tuple[FaultScope, Callable[[], None]]
# Every run starts with these, which together exercise all promises.
REQUIRED_FAULTS = ("kill_store", "cut_off_region", "stale_leader", "old_disk_quorum", "kill_catalog", "kill_cluster")


def is_node_ready(node: Node) -> bool:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(node.metrics_url.replace("/metrics", "/ready"), timeout=5):
        return True
    return False


class FaultInjector:
    def __init__(self, cluster: Cluster, directory: Path, seed: int) -> None:
        self._cluster = cluster
        self._directory = directory
        self._seed = seed
        self._random = random.Random(seed)
        self._region = cluster.regions[0]
        self._fault_regions = cluster.regions
        self._required_faults: Sequence[str] = REQUIRED_FAULTS
        self._removed_stores: set[str] = set()
        # The nodes that restart with another executable than the launcher's.
        self._binaries: dict[str, Path] = {}
        self._fault = Fault("none", "minority", None, 0, 0, 0, 0)
        self._admins = {region: cluster.connect_client(region).admin for region in cluster.regions}
        self.scenarios: dict[str, Scenario] = {
            "cut_off_region": (
                "cut_off",
                lambda: self._disrupt_targets(self._isolate_targets, lambda: [self._region], LONG_FAULT_S),
            ),
            "kill_region": ("quorum", partial(self._disrupt_targets, self._kill_nodes, self._list_stores, 1)),
            "kill_cluster": ("cluster", partial(self._disrupt_targets, self._kill_nodes, self._list_nodes, 1)),
            "kill_catalog": (
                "catalog",
                partial(self._disrupt_targets, self._kill_nodes, self._list_catalog, LONG_FAULT_S),
            ),
            "stale_leader": ("quorum", self._expose_stale_leader),
            "resume_replaced_store": ("quorum", self._resume_replaced_store),
            "kill_during_large_commit": ("quorum", self._kill_during_large_commits),
            "overlapping": ("cluster", self._overlap_faults),
            "interrupted_replacement": ("quorum", partial(self._replace_store, is_interrupted=True)),
            "replace_all_stores": ("cluster", self._replace_all_stores),
            "rolling_restart": ("restart", self._restart_gracefully),
            "replace_store": ("minority", self._replace_store),
        }
        self._disruptions: dict[str, Disruption] = {
            "kill": self._kill_nodes,
            "pause": self._pause_nodes,
            "isolate": self._isolate_targets,
        }
        for verb, disruption in self._disruptions.items():
            disrupt = partial(self._disrupt_targets, disruption)
            self.scenarios[f"{verb}_store"] = ("minority", partial(disrupt, self._choose_leader, 5))
            self.scenarios[f"{verb}_minority"] = ("minority", partial(disrupt, self._choose_minority, 5))
            self.scenarios[f"{verb}_front"] = ("front", partial(disrupt, self._choose_front, LONG_FAULT_S))
        for damage in DISK_DAMAGES:
            self.scenarios[f"{damage}_disk"] = ("minority", partial(self._damage_minority, damage))
        for damage in ("empty", "old"):
            self.scenarios[f"{damage}_disk_quorum"] = ("quorum", partial(self._offer_stale_quorum, damage))

    def run_schedule(self, duration_s: float, names: Sequence[str]) -> None:
        """Runs each of `names`, or of the required faults, and then shuffled rounds until `duration_s` has passed."""
        deadline_s = time.monotonic() + duration_s
        order = random.Random(self._seed)
        first_names, all_names = names or self._required_faults, names or list(self.scenarios)
        pending = order.sample(first_names, len(first_names))
        self._wait_for_recovery()
        self._hold_state(5)
        fault_count = 0
        while fault_count < len(first_names) or time.monotonic() < deadline_s:
            pending = pending or order.sample(all_names, len(all_names))
            self._region = order.choice(self._fault_regions)
            self._random.seed(order.random())
            self._run_fault(pending.pop())
            if self._fault.error:
                return
            fault_count += 1
            time.sleep(order.uniform(0, 2))

    def _run_fault(self, name: str) -> None:
        scope, run_scenario = self.scenarios[name]
        start_s = time.monotonic()
        region = None if scope in ("catalog", "cluster") else self._region
        fault = self._fault = Fault(name, scope, region, start_s, start_s, start_s, start_s)
        try:
            run_scenario()
            self._wait_for_recovery()
        except (AssertionError, TimeoutError, PyMongoError, subprocess.SubprocessError) as error:
            fault.error = f"{type(error).__name__}: {error}"
        fault.end_s = time.monotonic()
        append_record(self._directory, fault)
        scope_name = fault.region or "all regions"
        print(f"fault {name} in {scope_name}: {fault.end_s - start_s:.1f} s {fault.error}", flush=True)

    def _hold_state(self, duration_s: float) -> None:
        """Waits for `duration_s` outside stalls, and records that interval as the fault's active one."""
        start_s = self._fault.active_s = time.monotonic()
        remaining_s = duration_s
        while remaining_s > 0 and time.monotonic() < start_s + MAX_HOLD_FACTOR * duration_s:
            time.sleep(remaining_s + 0.1)
            stalls = StallIndex(read_records(self._directory, Stall))
            remaining_s = duration_s - stalls.compute_running_time(start_s, time.monotonic())
        self._fault.repair_s = time.monotonic()

    def _wait_for_recovery(self) -> None:
        def is_ready(name: str) -> bool:
            node = self._cluster.get_node(name)
            assert node.state == "running", f"node {name} exited by itself: see {node.log_file}"
            return is_node_ready(node)

        for name in self._list_nodes():
            wait_until(partial(is_ready, name), f"{name} is ready", RECOVERY_TIMEOUT_S)
        self._wait_for_region(
            lambda region: all(each["state"] == "healthy" for shard in region["shards"] for each in shard["replicas"]),
            "all replicas are healthy",
        )

    def _wait_for_region(self, condition: Callable[[Document], bool], description: str) -> Document:
        def describe_region() -> Document | None:
            with contextlib.suppress(PyMongoError):
                region = self._admins[self._region].command("describeRegion", self._region)
                return region if condition(region) else None
            return None

        return wait_until(describe_region, f"{description} in {self._region}", RECOVERY_TIMEOUT_S)

    def _list_nodes(self, role: str | None = None, region: str | None = None) -> list[str]:
        return [node.name for node in self._cluster.list_nodes(role, region) if node.name not in self._removed_stores]

    def list_data_directories(self) -> list[Path]:
        return [Path(self._cluster.get_node(name).data_dir) for name in self._list_nodes("store")]

    def _list_stores(self) -> list[str]:
        return self._list_nodes("store", self._region)

    def _list_catalog(self) -> list[str]:
        return self._list_nodes("catalog")

    def _choose_front(self) -> list[str]:
        return [self._random.choice(self._list_nodes("front", self._region))]

    def _wait_for_leaders(self) -> Document:
        return self._wait_for_region(
            lambda region: all(shard.get("leader") for shard in region["shards"]), "all shards have a leader"
        )

    def _choose_leader(self) -> list[str]:
        return [self._random.choice(self._wait_for_leaders()["shards"])["leader"]]

    def _choose_minority(self) -> list[str]:
        stores = self._list_stores()
        return [*self._random.sample(stores, len(stores) // 2), self._random.choice(self._list_catalog())]

    @contextlib.contextmanager
    def _kill_nodes(self, names: Sequence[str]) -> Iterator[None]:
        self._fault.nodes.extend(names)
        self._cluster.kill_nodes(*names)
        try:
            yield
        finally:
            with ThreadPoolExecutor(len(names)) as pool:
                list(pool.map(self._cluster.restart_node, names, map(self._binaries.get, names)))

    @contextlib.contextmanager
    def _pause_nodes(self, names: Sequence[str]) -> Iterator[None]:
        self._fault.nodes.extend(names)
        with contextlib.ExitStack() as cleanup:
            for name in names:
                self._cluster.pause_node(name)
                cleanup.callback(self._cluster.resume_node, name)
            yield

    @contextlib.contextmanager
    def _isolate_targets(self, names: Sequence[str]) -> Iterator[None]:
        self._fault.nodes.extend(names)
        try:
            for name in names:
                self._cluster.isolate_target(name)
            yield
        finally:
            self._cluster.heal_network()

    def _disrupt_targets(
        self, disruption: Disruption, choose_targets: Callable[[], list[str]], duration_s: float
    ) -> None:
        with disruption(choose_targets()):
            self._hold_state(duration_s)

    def _expose_stale_leader(self) -> None:
        """Resumes a replaced leader, which has heard nothing of its successor, as the only store that answers."""
        leader = self._choose_leader()
        with contextlib.ExitStack() as leader_fault:
            leader_fault.enter_context(self._isolate_targets(leader))
            leader_fault.enter_context(self._pause_nodes(leader + self._choose_front()))
            self._hold_state(2.5)
            with self._pause_nodes([name for name in self._list_stores() if name not in leader]):
                leader_fault.close()
                self._hold_state(2)

    def _resume_replaced_store(self) -> None:
        """Resumes a store that was replaced under its name, in a majority that lacks the replacement's commits."""
        name, *others = self._list_stores()
        self._random.shuffle(others)
        lagging, current = others[: len(others) // 2], others[len(others) // 2 :]
        node, address = self._cluster.get_node(name), find_free_address()
        self._cluster.kill_nodes(name)
        with run_stray_instance(self._cluster, node, address) as (instance, process):
            with forward_connections(node, address):
                wait_until(partial(is_node_ready, instance), f"the first {name} is ready", RECOVERY_TIMEOUT_S)
                self._hold_state(3)
                process.send_signal(signal.SIGSTOP)
            if self._random.random() < 0.5:
                self._damage_disk(name, "empty")
            self._cluster.restart_node(name)
            self._wait_for_recovery()
            with contextlib.ExitStack() as pause:
                with self._isolate_targets(lagging):
                    self._hold_state(3)
                    pause.enter_context(self._pause_nodes([name, *current]))
                process.send_signal(signal.SIGCONT)
                self._hold_state(4)
            wait_until(lambda: process.poll() is not None, f"the superseded {name} has exited", RECOVERY_TIMEOUT_S)

    def _kill_during_large_commits(self) -> None:
        """Kills the leader or all stores of the large database, three times, shortly after a commit is sent."""
        (plan,) = read_records(self._directory, Plan)
        self._region = self._fault.region = self._cluster.regions[0]
        for _ in range(3):
            self._wait_for_recovery()
            shard_id = self._admins[self._region].command("describeDatabase", f"{plan.prefix}_large")["shard"]
            shards = self._wait_for_leaders()["shards"]
            leaders = [shard["leader"] for shard in shards if shard["id"] == shard_id]
            self._wait_for_large_commit()
            time.sleep(self._random.uniform(0, 0.05))
            with self._kill_nodes(self._random.choice([leaders, self._list_stores()])):
                self._hold_state(1)

    def _wait_for_large_commit(self) -> None:
        with get_record_path(self._directory, Step).open("rb") as steps:
            steps.seek(0, 2)
            description = "a large transaction is about to commit"
            wait_until(lambda: b'_large","action":"prepare"' in steps.read(), description, RECOVERY_TIMEOUT_S, 0.002)

    def _overlap_faults(self) -> None:
        damageable_nodes = self._list_damageable_nodes()
        self._copy_disks(damageable_nodes)
        targets = [*self._list_nodes(), *self._list_catalog(), *self._list_stores(), *self._cluster.regions]
        self._disrupt_randomly(targets, damageable_nodes, duration_s=20)

    def _disrupt_randomly(self, targets: list[str], damageable_nodes: list[str], duration_s: float) -> None:
        """Starts and ends short faults in quick succession, so that they also hit elections and recoveries."""
        active: dict[str, contextlib.ExitStack] = {}
        deadline_s = time.monotonic() + duration_s
        with contextlib.ExitStack() as cleanup:
            while time.monotonic() < deadline_s:
                time.sleep(self._random.expovariate(3))
                if self._random.randrange(MAX_OVERLAPPING_FAULTS) < len(active):
                    active.pop(self._random.choice(list(active))).close()
                    continue
                target = self._random.choice([target for target in targets if target not in active])
                verb = "isolate" if target in self._cluster.regions else self._random.choice(list(self._disruptions))
                active[target] = cleanup.enter_context(contextlib.ExitStack())
                active[target].enter_context(self._disruptions[verb]([target]))
                if verb == "kill" and target in damageable_nodes:
                    self._damage_disk(target, self._random.choice(DISK_DAMAGES))

    def _restart_gracefully(self) -> None:
        for name in self._list_nodes(region=self._region):
            node, start_s = self._cluster.get_node(name), time.monotonic()
            self._cluster.restart_node(name, self._binaries.get(name))
            self._wait_for_recovery()
            if node.role == "front":
                self._fault.front_restarts[node.address] = start_s, time.monotonic()
                time.sleep(DRIVER_HEARTBEAT_INTERVAL_S)

    def _replace_store(self, name: str | None = None, is_interrupted: bool = False) -> None:
        if len(self._cluster.list_nodes()) == MAX_NODE_COUNT:
            return
        name = name or self._random.choice(self._list_stores())
        self._fault.nodes.append(name)
        store_count = len(self._cluster.list_nodes("store", self._region))
        command = [str(BINARY_PATH), "cluster", "add-store", self._region, "--dir", str(self._cluster.directory)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=RECOVERY_TIMEOUT_S)
        added_name = self._cluster.list_nodes("store", self._region)[store_count].name

        def get_states(region: Document) -> dict[str, str]:
            return {store["node"]: store["state"] for store in region["stores"]}

        self._wait_for_region(lambda region: added_name in get_states(region), f"{added_name} has joined")
        self._admins[self._region].command("decommissionStore", name, region=self._region)
        if is_interrupted:
            self._disrupt_randomly(self._list_stores(), [], duration_s=10)
        # `stores` is empty while the placement shard has no leader.
        self._wait_for_region(
            lambda region: get_states(region).get(name) == "decommissioned", f"{name} is decommissioned"
        )
        self._cluster.kill_nodes(name)
        self._removed_stores.add(name)

    def _replace_all_stores(self) -> None:
        """Restarts the cluster, and adds a store, when no store that the configuration lists for the region is left."""
        for name in self._list_stores():
            self._replace_store(name)
        with self._kill_nodes(self._list_nodes()):
            for name in self._list_damageable_nodes():
                self._damage_disk(name, "empty")
        self._wait_for_recovery()
        self._replace_store()

    def _get_copy_directory(self, name: str) -> Path:
        return self._cluster.directory / "old-disks" / name

    def _copy_disks(self, names: Sequence[str]) -> None:
        """Keeps the first copy of each data directory, so a later fault restores an ever older state."""
        if missing_names := [name for name in names if not self._get_copy_directory(name).exists()]:
            with self._kill_nodes(missing_names):
                for name in missing_names:
                    shutil.copytree(self._cluster.get_node(name).data_dir, self._get_copy_directory(name))
            self._wait_for_recovery()

    def _damage_disk(self, name: str, damage: str) -> None:
        data_directory = Path(self._cluster.get_node(name).data_dir)
        if damage == "flipped":
            paths = sorted(path for path in data_directory.rglob("*") if path.is_file() and path.stat().st_size)
            for path in self._random.sample(paths, min(3, len(paths))):
                contents = bytearray(path.read_bytes())
                offset = self._random.randrange(len(contents.rstrip(b"\0")) or 1)
                contents[offset] ^= 1 << self._random.randrange(8)
                path.write_bytes(contents)
                print(f"flipped a bit at offset {offset} of {path}", flush=True)
            return
        shutil.rmtree(data_directory)
        if damage == "old":
            shutil.copytree(self._get_copy_directory(name), data_directory)

    def _list_damageable_nodes(self) -> list[str]:
        stores, catalog = self._list_stores(), self._list_catalog()
        return [*stores[: len(stores) // 2], catalog[self._seed % len(catalog)]]

    def _damage_minority(self, damage: str) -> None:
        names = self._list_damageable_nodes()
        if damage == "old":
            self._copy_disks(names)
        with self._kill_nodes(names):
            for name in names:
                self._damage_disk(name, damage)
        self._hold_state(3)

    def _offer_stale_quorum(self, damage: str) -> None:
        """Leaves a majority running in which no store has the latest commits: one lost them, the rest missed them."""
        damaged, *others = self._list_stores()
        self._random.shuffle(others)
        lagging, current = others[: len(others) // 2], others[len(others) // 2 :]
        if damage == "old":
            self._copy_disks([damaged])
        with contextlib.ExitStack() as pause:
            with self._isolate_targets(lagging):
                self._hold_state(3)
                with self._kill_nodes([damaged]):
                    pause.enter_context(self._pause_nodes(current))
                    self._damage_disk(damaged, damage)
            self._hold_state(4)
