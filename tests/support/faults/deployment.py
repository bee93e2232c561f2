"""Runs nodes from one configuration file, as docs/operations/deployment.md describes, on 200 loopback ports."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any

from pymongo import MongoClient

from bootstrap import INVALID_USAGE, declare_lost_nodes, has_init_command, run_init, start_init
from harness import REGIONS, poll_until, require_condition


class Deployment:
    """The catalog nodes are `catalog-N`, the stores `REGION-store-N`, and the fronts `REGION-front-N`."""

    def __init__(self, binary: str, directory: Path, base_port: int, cleanup: contextlib.ExitStack) -> None:
        self.binary, self.directory, self.next_port, self.cleanup = binary, directory, base_port, cleanup
        self.cluster_id = "pulsewell"
        self.extra_configuration = ""
        self.choose_thread_count: Callable[[str], int] = lambda name: 1
        self.ports: dict[str, int] = {}
        self.arguments: dict[str, list[object]] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.catalog_regions: dict[str, str] = {}
        self.initial_members: dict[str, list[str]] = {}
        self.configuration_path = directory / "hearthdb.toml"
        for name in ("cluster.secret", "root.password"):
            subprocess.run([binary, "generate-secret", directory / name], check=True)

    def define_node(self, name: str, role: str, *arguments: object) -> str:
        self.ports[name] = self.next_port
        self.next_port += 2
        self.arguments[name] = [role, "--threads", self.choose_thread_count(name), *arguments]
        if role != "front":
            self.arguments[name] += ["--name", name, "--data-dir", self.directory / name]
        return name

    def define_front(self, region: str, index: int) -> str:
        return self.define_node(
            f"{region}-front-{index}", "front", "--region", region, "--listen", f"127.0.0.1:{self.next_port}"
        )

    def define_joining_store(self, region: str, name: str) -> str:
        return self.define_node(
            name, "store", "--region", region, "--zone", name, "--address", f"127.0.0.1:{self.next_port}"
        )

    def define_region(self, region: str, store_count: int = 3, front_count: int = 1) -> list[str]:
        stores = [self.define_node(f"{region}-store-{index}", "store") for index in range(store_count)]
        self.initial_members[region] = stores
        return stores + [self.define_front(region, index) for index in range(front_count)]

    def write_configuration(self) -> None:
        lines = [
            f'cluster_id = "{self.cluster_id}"',
            'secret_file = "cluster.secret"',
            'root_password_file = "root.password"',
        ]
        if any(len(stores) < 3 for stores in self.initial_members.values()) and has_init_command(self.binary):
            lines.append("allow_sole_voters = true")
        lines.append("catalog_nodes = [")
        for name, region in self.catalog_regions.items():
            lines.append(f'{{ name = "{name}", region = "{region}", address = "127.0.0.1:{self.ports[name]}" }},')
        lines.append("]")
        for region, stores in self.initial_members.items():
            lines += ["[[regions]]", f'name = "{region}"', "stores = ["]
            lines += [f'{{ name = "{name}", address = "127.0.0.1:{self.ports[name]}" }},' for name in stores]
            lines.append("]")
        self.configuration_path.write_text("\n".join([*lines, self.extra_configuration]))

    def start_node(self, name: str, *arguments: object) -> subprocess.Popen[bytes]:
        command = [self.binary, *self.arguments[name], "--config", self.configuration_path, *arguments]
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)
        self.processes[name] = process
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def start_nodes(self, names: Sequence[str] = ()) -> None:
        for name in names or self.arguments:
            self.start_node(name)

    def start_survivor(self, name: str, lost_nodes: Sequence[str]) -> subprocess.Popen[bytes]:
        return self.start_node(name, *declare_lost_nodes(self.binary, self.directory / name, lost_nodes))

    def start_with_removed_flag(self, name: str, lost_nodes: Sequence[str]) -> subprocess.Popen[bytes]:
        """Start a node with `--lost-nodes` among its arguments, and again without the flag after its rejection."""
        exit_code = self.start_node(name, "--lost-nodes", ",".join(lost_nodes)).wait(30)
        is_rejected = exit_code == INVALID_USAGE and "override-quorum" in self.read_log(name)[-1]
        require_condition(is_rejected, f"{name} refuses the flag, but {exit_code=}")
        return self.start_node(name)

    def run_init(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return run_init(self.configuration_path, *arguments, binary=self.binary, check=check)

    def start_init(self, *arguments: object) -> subprocess.Popen[bytes]:
        return start_init(self.cleanup, self.configuration_path, *arguments, binary=self.binary)

    def bootstrap_cluster(self) -> None:
        """Start all nodes of a new cluster. A release without `hearthdb init` needs nothing more."""
        self.start_nodes()
        if has_init_command(self.binary):
            self.run_init()

    def register_region(self, region: str) -> None:
        """Register a region whose stores need not run, unlike `hearthdb add-region`."""
        addresses = {name: f"127.0.0.1:{self.ports[name]}" for name in self.initial_members[region]}
        stores = [{"name": name, "zone": name, "address": address} for name, address in addresses.items()]
        self.create_client().admin.command("addRegion", region, stores=stores)

    def stop_nodes(self, names: Sequence[str] = (), signal_number: int = signal.SIGKILL) -> None:
        processes = [self.processes[name] for name in names or self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(60)

    def erase_disks(self, names: Sequence[str]) -> None:
        for name in names:
            shutil.rmtree(self.directory / name)

    def list_nodes(self, text: str) -> list[str]:
        return [name for name in self.arguments if text in name]

    def read_log(self, name: str) -> list[str]:
        return (self.directory / f"{name}.log").read_text().splitlines()

    def get_readiness(self, name: str) -> tuple[int | None, str]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://127.0.0.1:{self.ports[name] + 1}/ready", timeout=3) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except OSError as error:
            return None, str(error)

    def wait_until_ready(self, name: str, timeout_s: float = 30) -> bool:
        return poll_until(lambda: self.get_readiness(name)[0] == 200, timeout_s, 0.02)

    def wait_until_healthy(self, timeout_s: float = 60) -> bool:
        return poll_until(lambda: self.run_cli("status", "--check").returncode == 0, timeout_s, 0.3)

    def get_uri(self, region: str = REGIONS[0]) -> str:
        hosts = ",".join(f"127.0.0.1:{self.ports[name]}" for name in self.list_nodes(f"{region}-front"))
        password = (self.directory / "root.password").read_text().strip()
        return f"mongodb://root:{password}@{hosts}/?authSource=admin"

    def start_cli(self, *arguments: object) -> subprocess.Popen[str]:
        process = subprocess.Popen(
            [self.binary, *map(str, arguments)],
            env={**os.environ, "HEARTHDB_URI": self.get_uri()},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def run_cli(self, *arguments: object, timeout_s: float = 150) -> subprocess.CompletedProcess[str]:
        process = self.start_cli(*arguments)
        output, errors = process.communicate(timeout=timeout_s)
        return subprocess.CompletedProcess(arguments[0], process.returncode, output, errors)

    def get_store_states(self, region: str = REGIONS[0]) -> dict[str, str]:
        result = self.run_cli("describe-region", region, "--json")
        return {store["node"]: store["state"] for store in json.loads(result.stdout or "{}").get("stores", [])}

    def create_client(self, region: str = REGIONS[0], **options: Any) -> MongoClient:
        defaults = {"socketTimeoutMS": 45_000, "serverSelectionTimeoutMS": 10_000}
        return self.cleanup.enter_context(MongoClient(self.get_uri(region), **{**defaults, **options}))


@contextlib.contextmanager
def start_deployment(
    binary: str,
    base_port: int,
    region_count: int = 1,
    store_count: int = 3,
    front_count: int = 1,
    extra_configuration: str = "",
    choose_thread_count: Callable[[str], int] = lambda name: 1,
) -> Iterator[Deployment]:
    with tempfile.TemporaryDirectory(prefix="hearthdb-") as directory, contextlib.ExitStack() as cleanup:
        deployment = Deployment(binary, Path(directory), base_port, cleanup)
        deployment.extra_configuration, deployment.choose_thread_count = extra_configuration, choose_thread_count
        for index in range(3):
            name = deployment.define_node(f"catalog-{index}", "catalog")
            deployment.catalog_regions[name] = REGIONS[index % region_count]
        for region in REGIONS[:region_count]:
            deployment.define_region(region, store_count, front_count)
        deployment.write_configuration()
        deployment.bootstrap_cluster()
        require_condition(deployment.wait_until_healthy(), "the deployment is healthy after its first start")
        yield deployment
