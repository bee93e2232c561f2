"""Records what clients see while a HearthDB cluster fails, and checks the record against each promise."""

import argparse
import contextlib
import math
import shutil
import signal
import sys
import time
from pathlib import Path

from harness import REGIONS, Cluster, generate_name, reserve_ports
from promises.bench_load import LoadOptions, run_load
from promises.check_load import describe_load
from promises.checker import check_history
from promises.extended_faults import REBALANCING_SETTINGS, ExtendedInjector
from promises.faults import FaultInjector
from promises.history import Fault, Plan, append_record, get_record_path, read_history
from promises.loss_faults import LossInjector
from promises.node_usage import record_node_usage
from promises.recorder import Recording
from promises.removal_faults import REMOVED_REGION, RemovalInjector
from promises.stalls import StallIndex, describe_slowdown, list_external_stalls
from promises.undrop_clients import record_marker_files
from promises.upgrade_faults import UpgradeInjector
from promises.workload import ClientOptions, record_clients

SMALL_BUFFER_SETTINGS = (
    f"raft_log.checkpoint_log_bytes={2**20}",
    f"raft_log.max_segment_bytes={2**20}",
    f"raft_log.max_retained_log_bytes={2**21}",
    f"storage.memory_budget_bytes={2**23}",
)


def parse_region_uri(text: str) -> tuple[str, str]:
    region, _, uri = text.partition("=")
    if not uri.startswith("mongodb://") or "@" not in uri:
        raise argparse.ArgumentTypeError("expected REGION=mongodb://root:PASSWORD@HOSTS/?authSource=admin")
    return region, uri


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/check-promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a local cluster, record clients during faults, and check the record")
    record = commands.add_parser("record", help="record clients of a running cluster, with faults from outside")
    check = commands.add_parser("check", help="check a record")
    for command in (run, record, check):
        command.add_argument("directory", type=Path, help="the directory of the record")
    for command in (run, record):
        command.add_argument("--seed", type=int, default=1, help="selects faults and operations (default: 1)")
        command.add_argument("--duration-s", type=float, default=75, help="the time under load (default: 75)")
        command.add_argument(
            "--max-slowdown", type=float, default=8, help="how much clients may slow down during stalls (default: 8)"
        )
        command.add_argument(
            "--extended", action="store_true", help="add Node.js, searches, replayed streams, undrops and more faults"
        )
        load = command.add_mutually_exclusive_group()
        load.add_argument("--load-rate", type=int, help="run `hearthdb bench` at this rate in each region")
        load.add_argument("--load-percent", type=float, help="the same, at this share of the measured saturation rate")
        command.add_argument("--load-databases", type=int, default=500, help="its databases per region (default: 500)")
    run.add_argument("--lossy", action="store_true", help="inject only the faults that lose commits")
    run.add_argument("--upgrade-to", type=Path, metavar="BINARY", help="instead of faults, upgrade and roll back")
    run.add_argument(
        "--remove-region", action="store_true", help="remove a fourth region, and then inject three faults"
    )
    run.add_argument("--replicas", type=int, choices=(3, 5), default=3, help="replicas per shard (default: 3)")
    run.add_argument("--store-threads", type=int, default=1, help="worker threads per store (default: 1)")
    run.add_argument("--fault", action="append", default=[], help="inject only this fault, or `all`; repeatable")
    run.add_argument("--tls", action="store_true", help="use TLS for clients and between nodes")
    run.add_argument(
        "--erasure-deadline-s",
        type=int,
        help="with --extended: set that deadline, wait for it at the end, and search the files",
    )
    run.add_argument("--small-buffers", action="store_true", help="force frequent checkpoints, snapshots and evictions")
    run.add_argument("--no-archive", action="store_true", help="run without continuous backup")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="configure every node")
    record.add_argument(
        "--uri", type=parse_region_uri, action="append", required=True, metavar="REGION=URI", help="once per region"
    )
    arguments = parser.parse_args()
    if arguments.command == "check":
        if not get_record_path(arguments.directory, Plan).exists():
            parser.error(f"directory {arguments.directory} contains no record")
    elif any(arguments.directory.glob("*")):
        parser.error(f"directory {arguments.directory} is not empty")
    elif arguments.max_slowdown < 1 or arguments.load_databases < 4:
        parser.error("--max-slowdown must be at least 1, and --load-databases at least 4")
    elif any(value is not None and value <= 0 for value in (arguments.load_rate, arguments.load_percent)):
        parser.error("--load-rate and --load-percent must be positive")
    elif arguments.command == "run" and arguments.extended and arguments.lossy:
        parser.error("--extended and --lossy exclude each other")
    elif arguments.command == "run" and arguments.erasure_deadline_s and not arguments.extended:
        parser.error("--erasure-deadline-s needs --extended")
    return arguments


def get_load_options(arguments: argparse.Namespace) -> LoadOptions | None:
    if not (arguments.load_rate or arguments.load_percent):
        return None
    return LoadOptions(arguments.load_rate, arguments.load_percent, arguments.load_databases, arguments.duration_s)


def list_settings(arguments: argparse.Namespace) -> list[str]:
    settings: list[str] = [*(SMALL_BUFFER_SETTINGS if arguments.small_buffers else ())]
    settings += REBALANCING_SETTINGS if arguments.extended else ()
    if arguments.erasure_deadline_s:
        settings.append(f"storage.erasure_deadline_seconds={arguments.erasure_deadline_s}")
    return [*settings, *arguments.set]


def record_local_cluster(directory: Path, arguments: argparse.Namespace) -> None:
    with reserve_ports() as base_port, contextlib.ExitStack() as cleanup:
        options = ["--base-port", base_port, "--stores", arguments.replicas, "--front-threads", 2]
        options += [
            "--store-threads",
            arguments.store_threads,
            *(f"--set={setting}" for setting in list_settings(arguments)),
        ]
        options += [] if arguments.no_archive else ["--archive"]
        options += ["--tls"] if arguments.tls else []
        regions = (REMOVED_REGION, *REGIONS) if arguments.remove_region else REGIONS
        cluster = Cluster(directory / "cluster", regions, options, {})
        cleanup.callback(cluster.stop_nodes)
        cleanup.push(cluster.cleanup)
        cluster.start_nodes()
        uris = {region: cluster.get_uri(region) for region in REGIONS}
        plan = Plan(arguments.seed, generate_name("check"), time.monotonic(), {}, [], is_lossy=True)
        injector = (ExtendedInjector if arguments.extended else FaultInjector)(cluster, directory, arguments.seed)
        if arguments.lossy:
            injector = LossInjector(cluster, Recording(directory, plan, uris))
        fault_names = list(injector.scenarios) if arguments.fault == ["all"] else arguments.fault
        if unknown_names := set(fault_names) - injector.scenarios.keys():
            sys.exit(f"unknown faults {sorted(unknown_names)}: choose from {', '.join(injector.scenarios)}")
        removed_region = REMOVED_REGION if arguments.remove_region and arguments.extended else None
        client_options = ClientOptions(arguments.seed, arguments.max_slowdown, arguments.extended, removed_region)
        if arguments.lossy:
            append_record(directory, plan)
            uris = {REGIONS[-1]: uris[REGIONS[-1]]}
        with (
            record_node_usage(cluster, directory),
            contextlib.nullcontext() if arguments.lossy else record_clients(directory, uris, client_options),
            run_load(directory, uris, get_load_options(arguments)),
        ):
            if arguments.upgrade_to:
                UpgradeInjector(cluster, directory, arguments.seed, arguments.upgrade_to).run_upgrade(
                    arguments.extended
                )
            elif arguments.remove_region:
                injector = RemovalInjector(cluster, directory, arguments.seed)
                injector.run_removal(arguments.extended)
            else:
                injector.run_schedule(arguments.duration_s, fault_names)
        if arguments.erasure_deadline_s:
            time.sleep(arguments.erasure_deadline_s)
            record_marker_files(directory, [*injector.list_data_directories(), cluster.directory / "archive"])


def record_external_cluster(directory: Path, arguments: argparse.Namespace) -> None:
    uris = dict(arguments.uri)
    with (
        record_clients(directory, uris, ClientOptions(arguments.seed, arguments.max_slowdown, arguments.extended)),
        run_load(directory, uris, get_load_options(arguments)),
    ):
        append_record(directory, Fault("external", "external", None, 0, 0, math.inf, math.inf))
        print(f"recording for {arguments.duration_s:.0f} s: faults may start", flush=True)
        time.sleep(arguments.duration_s)


def check_record(directory: Path) -> bool:
    history = read_history(directory)
    verdicts = check_history(history)
    start_s = history.plan.start_s
    last_requests = [*(each.requests[-1] for each in history.operations), *(step.request for step in history.steps)]
    end_s = max((request.end_s for request in last_requests), default=start_s)
    stalled_s, excluded_s = (
        end_s - start_s - StallIndex(stalls).compute_running_time(start_s, end_s)
        for stalls in (history.stalls, list_external_stalls(history))
    )
    print(
        f"seed {history.plan.seed}: {len(history.operations)} operations, {len(history.steps)} control steps and "
        f"{len(history.faults)} faults in {end_s - start_s:.0f} s, of which the machine stalled for {stalled_s:.0f} s "
        f"({stalled_s - excluded_s:.0f} s because of the nodes)"
    )
    print(describe_slowdown(history.slowdowns), *describe_load(history), verdicts.format_report(start_s), sep="\n")
    return verdicts.has_passed()


def run_command() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    if arguments.command == "record":
        record_external_cluster(directory, arguments)
        return 0
    if arguments.command == "run":
        record_local_cluster(directory, arguments)
    if not check_record(directory):
        return 1
    if arguments.command == "run":
        shutil.rmtree(directory / "cluster")
    return 0


if __name__ == "__main__":
    sys.exit(run_command())
