#!/usr/bin/env python3
"""Deploys a cluster on a list of machines, and runs `hearthdb bench` on it. See docs/operations/benchmark.md.

Run `prepare` once, and copy its directory to all machines. Run each other step on all machines at the same time.
The first machine of the list prints the results.
"""

import argparse
import os
import shlex
import shutil
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machines.deployment import EXCHANGE_PORT_OFFSET, LOAD_ROLES, BenchmarkError, Deployment, Machine
from machines.exchange import Exchange
from machines.processes import Processes
from machines.report import Sample, report_run, report_step
from machines.usage import UsageMeter

# The catalog creates databases on one thread, so more concurrent batches would only wait in its queue.
TOTAL_CREATE_BATCH_COUNT = 96


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


class Step:
    """This machine's part of one step."""

    def __init__(self, arguments: argparse.Namespace, deployment: Deployment, machine: Machine) -> None:
        self.arguments, self.deployment, self.machine = arguments, deployment, machine
        self.machines = deployment.list_machines()
        self.nodes = [node for node in deployment.list_nodes() if node.machine == machine]
        self.load_roles = [role for role in LOAD_ROLES if role in machine.roles]
        self.target_region = deployment.get_move_target(machine.region)
        # The seconds after which each part of this step ended on this machine.
        self.durations: dict[str, float] = {}
        self.data_directory: Path = arguments.data_directory.resolve() / "benchmark"
        self.processes = Processes(arguments.binary, deployment, self.data_directory, arguments.listen_ip)
        is_first = machine == self.machines[0]
        host = arguments.listen_ip if is_first else self.machines[0].host
        self.exchange = Exchange((host, deployment.base_port + EXCHANGE_PORT_OFFSET), is_first, len(self.machines))

    def count_peers(self, role: str) -> int:
        return sum(role in machine.roles and machine.region == self.machine.region for machine in self.machines)

    def run_generator(self, role: str, options: str) -> None:
        command = [self.arguments.binary, "bench", "--region", self.machine.region]
        command += ["--model-file", str(self.data_directory / f"{role}.model"), *self.machine.list_thread_options(role)]
        uris = {
            "HEARTHDB_URI": self.deployment.build_uri(self.machine.region, self.machine),
            "HEARTHDB_MOVE_TO_URI": self.deployment.build_uri(self.target_region, self.machine),
        }
        subprocess.run([*command, *shlex.split(options)], env=os.environ | uris, stdout=subprocess.DEVNULL, check=True)

    def run_parts(self, parts: dict[str, tuple[str, str]]) -> None:
        """Runs the generators in `parts` concurrently. It maps a label to a role and its options."""

        def run_part(label: str) -> None:
            start_time = time.monotonic()
            self.run_generator(*parts[label])
            self.durations[label] = time.monotonic() - start_time

        with ThreadPoolExecutor() as executor:
            list(executor.map(run_part, parts))

    def stop_cluster(self) -> None:
        self.processes.kill_nodes()

    def start_cluster(self) -> None:
        self.processes.kill_nodes()
        if self.data_directory.exists() and not self.arguments.keep_data:
            shutil.rmtree(self.data_directory)
        self.data_directory.mkdir(parents=True, exist_ok=True)
        self.exchange.wait_for_all()
        for node in self.nodes:
            self.processes.start_node(node, self.arguments.set)
        if self.exchange.is_first and not self.arguments.keep_data:
            options = self.deployment.list_configuration_options(self.machine)
            subprocess.run([self.arguments.binary, "init", *options], check=True)
        for node in self.nodes:
            self.processes.wait_until_ready(node)

    def load_databases(self) -> None:
        arguments, prefix = self.arguments, f"m{self.machines.index(self.machine)}"
        parts = {}
        if "generator" in self.machine.roles:
            generator_count = self.count_peers("generator")
            if idle_count := arguments.idle_databases // generator_count:
                batch_count = TOTAL_CREATE_BATCH_COUNT // sum("generator" in other.roles for other in self.machines)
                options = f"--databases {idle_count} --connections {max(1, batch_count)}"
                parts["idle databases"] = ("generator", f"create --prefix {prefix}_idle_ {options}")
            options = f"--databases {arguments.databases // generator_count} --database-kb {arguments.database_kb}"
            options += f" --connections {arguments.connections}"
            parts["active databases"] = ("generator", f"load --prefix {prefix}_user_ --schema pulsewell {options}")
        if "mover" in self.machine.roles and arguments.moving_databases:
            # A generator needs one database that does not move.
            database_count = arguments.moving_databases // self.count_peers("mover") + 1
            options = f"--databases {database_count} --database-kb {arguments.moving_database_kb} --connections 8"
            parts["moving databases"] = ("mover", f"load --prefix {prefix}_moving_ --schema pulsewell {options}")
            (self.data_directory / "moving_count").write_text(str(database_count - 1))
        self.run_parts(parts)

    def verify_databases(self) -> None:
        roles = [role for role in self.load_roles if (self.data_directory / f"{role}.model").exists()]
        self.run_parts({f"{role}s": (role, "verify") for role in roles})

    def build_load_options(self, rate: int) -> dict[str, str]:
        """Returns the options of `bench run` for each role that takes part. A `rate` of 0 is a closed loop."""
        options = {}
        if "generator" in self.machine.roles:
            options["generator"] = self.arguments.generator_options
            options["generator"] += f" --rate {rate // self.count_peers('generator')}" if rate else ""
        if "mover" in self.machine.roles and self.arguments.moves_per_minute:
            options["mover"] = (
                f"--rate 0 --moves-per-minute {self.arguments.moves_per_minute // self.count_peers('mover')} "
                f"--move-to {self.target_region} "
                f"--moving-databases {(self.data_directory / 'moving_count').read_text()}"
            )
        return options

    def measure_rate(self, rate: int) -> Sample:
        arguments = self.arguments
        warmup_time = self.exchange.reduce_values(None, lambda _: int(time.time()) + arguments.setup_seconds)
        start_time = warmup_time + arguments.warmup_seconds
        if self.exchange.is_first:
            print(f"the measurement starts at Unix time {start_time}", flush=True)
        timing = f"--start-at {warmup_time} --warmup-seconds {arguments.warmup_seconds} --seconds {arguments.seconds}"
        if any(node.name == arguments.kill for node in self.nodes):
            delay = start_time + arguments.kill_at_seconds - time.time()
            threading.Timer(delay, self.processes.kill_nodes, [arguments.kill]).start()
        with ThreadPoolExecutor() as executor:
            runs = {}
            for role, options in self.build_load_options(rate).items():
                path = self.data_directory / f"{role}.json"
                path.unlink(missing_ok=True)
                options = f"run --no-reconcile --histogram-file {shlex.quote(str(path))} {timing} {options}"
                runs[role] = (path, executor.submit(self.run_generator, role, options))
            sleep_until(start_time)
            meter, first_counters = UsageMeter(), list(map(self.processes.sample_counters, self.nodes))
            sleep_until(start_time + arguments.seconds)
            usage = meter.measure_usage()
            pairs = zip(self.nodes, first_counters, strict=True)
            counters = {node.role: self.processes.sample_counters(node) - first for node, first in pairs}
        return {
            "host": self.machine.host,
            "roles": "+".join(self.machine.roles),
            "region": self.machine.region,
            "target_region": self.target_region,
            "usage": usage,
            "counters": counters,
            "histograms": {role: path.read_text() for role, (path, run) in runs.items() if not run.exception()},
            "failed_roles": [role for role, (_, run) in runs.items() if run.exception()],
        }

    def run_load(self) -> None:
        arguments, miss_count = self.arguments, 0
        if arguments.kill not in [None, *(node.name for node in self.deployment.list_nodes())]:
            raise BenchmarkError(f"--kill: the cluster has no node {arguments.kill!r}")
        if arguments.cut_off_region not in [None, *self.deployment.list_regions()]:
            raise BenchmarkError(f"--cut-off-region: the cluster has no region {arguments.cut_off_region!r}")
        bounds = [0, *arguments.phase_starts, arguments.seconds]
        if bounds != sorted(set(bounds)):
            raise BenchmarkError(f"--phase-starts must be increasing, above 0 and below --seconds {arguments.seconds}")
        for rate in arguments.rates:
            is_within_limit = self.exchange.reduce_values(
                self.measure_rate(rate), lambda samples: report_run(samples, arguments)
            )
            sys.stdout.flush()
            miss_count = miss_count + 1 if rate and not is_within_limit else 0
            if miss_count == arguments.max_misses:
                break


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("deployment", type=Path, help="the directory that `prepare` creates")
    parser.add_argument("--binary", default="hearthdb")
    parser.add_argument("--host", default=socket.gethostname(), help="this machine in the list (default: its hostname)")
    parser.add_argument("--listen-ip", default="0.0.0.0")
    parser.add_argument("--data-directory", type=Path, default=Path(), help="gets the subdirectory `benchmark`")
    steps = parser.add_subparsers(required=True, dest="step")

    prepare = steps.add_parser("prepare", help="write the configuration, secrets and certificates")
    prepare.add_argument("machines", type=Path, help="one line per machine: HOST REGION ROLE[:THREADS]...")
    prepare.add_argument("--replicas", type=int, default=3)
    prepare.add_argument("--base-port", type=int, default=7100, help="the first of 7 ports")
    prepare.add_argument("--no-tls", action="store_true")

    start = steps.add_parser("start", help="kill the previous cluster, delete its data, and start a new one")
    start.add_argument("--keep-data", action="store_true", help="restart the previous cluster instead")
    start.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of all nodes")
    start.set_defaults(run_step=Step.start_cluster)

    load = steps.add_parser("load", help="create the databases; each count is per region")
    load.add_argument("--databases", type=int, required=True)
    load.add_argument("--database-kb", type=int, default=64)
    load.add_argument("--connections", type=int, default=512, help="the databases that a generator loads at a time")
    load.add_argument("--idle-databases", type=int, default=0, help="empty ones, which get no load")
    load.add_argument("--moving-databases", type=int, default=0)
    load.add_argument("--moving-database-kb", type=int, default=4000)
    load.set_defaults(run_step=Step.load_databases)

    run = steps.add_parser("run", help="measure each rate in turn")
    run.add_argument("rates", type=int, nargs="+", help="transactions per second and region; 0 is a closed loop")
    run.add_argument("--seconds", type=int, default=60)
    run.add_argument("--warmup-seconds", type=int, default=3)
    run.add_argument("--setup-seconds", type=int, default=15, help="the time for opening the connections")
    run.add_argument("--max-misses", type=int, default=2, help="end after this many successive p99 above 25 ms")
    run.add_argument("--moves-per-minute", type=int, help="per region, to the next region of the list and back")
    run.add_argument("--kill", metavar="NODE", help="a node to kill, such as us-east-store-0")
    run.add_argument("--kill-at-seconds", type=int, default=5)
    run.add_argument("--phase-starts", type=int, nargs="+", default=[], metavar="SECOND", help="divide the report")
    run.add_argument("--cut-off-region", help="also report the total without this region, which you cut off")
    run.add_argument("--generator-options", default="", help="further options of `hearthdb bench run`")
    run.add_argument("--output-file", type=Path, help="append each rate's figures as a line of JSON")
    run.set_defaults(run_step=Step.run_load)

    steps.add_parser("verify", help="compare all documents with the models").set_defaults(
        run_step=Step.verify_databases
    )
    steps.add_parser("stop", help="kill the nodes").set_defaults(run_step=Step.stop_cluster)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.step == "prepare":
        machine_list = arguments.machines.read_text(encoding="utf-8-sig")
        deployment = Deployment(arguments.deployment, machine_list, arguments.base_port, not arguments.no_tls)
        return deployment.write_files(arguments.binary, arguments.replicas)
    deployment = Deployment.read_from(arguments.deployment)
    machine = next((machine for machine in deployment.list_machines() if machine.host == arguments.host), None)
    if machine is None:
        raise BenchmarkError(f"the machine list has no host {arguments.host!r}; pass --host")
    step, start_time, meter = Step(arguments, deployment, machine), time.monotonic(), UsageMeter()
    arguments.run_step(step)
    step.exchange.wait_for_all()
    if step.exchange.reduce_values(bool(step.durations), any):
        roles = "+".join(machine.roles)
        sample = {"host": machine.host, "roles": roles, "durations": step.durations, "usage": meter.measure_usage()}
        step.exchange.reduce_values(sample, report_step)
    if step.exchange.is_first:
        print(f"{arguments.step}: completed in {time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    try:
        main()
    except (BenchmarkError, OSError, UnicodeDecodeError, subprocess.CalledProcessError) as error:
        sys.exit(f"error: {error}")
