"""Creates the databases, runs one client process per region and one for control commands, and reads the final state."""

import contextlib
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

from harness import Client, generate_name, wait_until
from promises.control_clients import ControlClient, build_schema
from promises.data_clients import ClientRole, DataClient
from promises.feature_clients import FeatureClient, create_feature_databases
from promises.history import OK, FinalState, Plan, Step, append_record, compute_checksum, group_by, read_records
from promises.recorder import Recording, capture_requests, connect_client
from promises.replay_clients import (
    FINAL_WATCH_TIMEOUT_S,
    EventSource,
    ReplayClient,
    fetch_feed_options,
    fetch_start_tokens,
    list_event_sources,
)
from promises.search_indexes import search_all_rows
from promises.stalls import record_disk_stalls, record_scheduler_stalls
from promises.stream_clients import StreamClient, create_stream_database
from promises.undrop_clients import UndropClient

# The number of mixed clients in the home region for each of its stationary databases. Other regions add one each.
LOCAL_CLIENT_COUNTS = (4, 1)
# The longest stay of each moving database. The first is large, and those after the busy ones have only slow clients.
MOVE_INTERVALS_S = (5, 2, 1, 1, 1, 1, 1, 1)
BUSY_MOVING_DATABASE_COUNT = 2
LARGE_DATABASE_KILOBYTES = 4_000
FEATURE_MOVE_INTERVAL_S = 10
# PyMongo's watchers of the counter. That of Node.js has the next index.
WATCHER_COUNT = 2
FINAL_READ_TIMEOUT_S = 120
# Exceeds the 120 s for which `withTransaction` repeats a commit.
NODE_STOP_TIMEOUT_S = 180
Task = Callable[[], object]


@dataclass
class ClientOptions:
    """The fields of `Plan` that the command line sets."""

    seed: int
    max_slowdown: float
    is_extended: bool
    removed_region: str | None = None


def create_databases(directory: Path, uris: dict[str, str], options: ClientOptions) -> Plan:
    prefix, regions = generate_name("check"), list(uris)
    moving_databases = [f"{prefix}_moving_{index}" for index in range(len(MOVE_INTERVALS_S))]
    homes = {f"{prefix}_{region}_{index}": region for region in regions for index in range(len(LOCAL_CLIENT_COUNTS))}
    homes.update(zip(moving_databases, itertools.cycle(regions)))
    with connect_client(uris[regions[0]]) as client:
        client.admin.command("applySchema", prefix, collections=build_schema(0, options.is_extended))
        for name, region in {**homes, f"{prefix}_idle": regions[-1]}.items():
            client.admin.command("createDatabase", name, region=region, schema=prefix)
        generator = random.Random(options.seed)
        entries = [{"_id": index, "body": generator.randbytes(1_000)} for index in range(LARGE_DATABASE_KILOBYTES)]
        client[moving_databases[0]].entries.insert_many(entries)
        replayed_names = [*moving_databases[:BUSY_MOVING_DATABASE_COUNT], *(f"{prefix}_{each}_1" for each in regions)]
        start_tokens = fetch_start_tokens(client, replayed_names if options.is_extended else [])
        # The removal of a region ends a feed of all regions.
        feed_regions = {
            replayed_names[-1]: regions[-1],
            **({} if options.removed_region else {replayed_names[0]: None}),
        }
        feed_options = {
            name: fetch_feed_options(client, feed_regions[name]) for name in start_tokens.keys() & feed_regions
        }
    create_feature_databases(directory, prefix, uris)
    checksums = {moving_databases[0]: compute_checksum(entries)}
    create_stream_database(prefix, uris)
    return Plan(
        prefix=prefix,
        start_s=time.monotonic(),
        homes=homes,
        moving_databases=moving_databases,
        entry_checksums=checksums,
        start_tokens=start_tokens,
        feed_options=feed_options,
        **vars(options),
    )


def run_client_process(
    directory: Path,
    plan: Plan,
    uris: dict[str, str],
    list_tasks: Callable[[Recording], list[Task]],
    stop_pipe: Connection,
) -> None:
    """Runs the clients of `list_tasks` until one fails or the parent closes `stop_pipe`.

    A `multiprocessing.Event` would make all threads contend for one lock, which stalls them on a busy machine.
    """
    recording = Recording(directory, plan, uris)
    tasks = list_tasks(recording)
    tasks.append(partial(record_scheduler_stalls, recording))
    tasks.append(partial(stop_pipe.poll, None))
    with ThreadPoolExecutor(len(tasks)) as pool:
        futures = [pool.submit(task) for task in tasks]
        try:
            wait(futures, return_when=FIRST_COMPLETED)
        finally:
            recording.stop_event.set()
    for future in futures:
        future.result()


def list_data_tasks(recording: Recording, region: str) -> list[Task]:
    region_client = connect_client(recording.uris[region])
    fronts = [connect_client(uri) for uri in recording.list_front_uris(region)]
    indexes = itertools.count(list(recording.uris).index(region) + 1, len(recording.uris))
    local_counts = {f"{recording.plan.prefix}_{region}_{index}": n for index, n in enumerate(LOCAL_CLIENT_COUNTS)}
    tasks: list[Task] = []
    for name in recording.plan.homes:
        roles: list[tuple[ClientRole, Client]] = [("mixed", region_client)] * local_counts.get(name, 1)
        if name in recording.plan.moving_databases[BUSY_MOVING_DATABASE_COUNT:]:
            roles = [("slow", region_client)]
        elif name in local_counts or name in recording.plan.moving_databases:
            roles.extend(("write_probe", front) for front in fronts)
            roles.extend(("read_probe", front) for front in fronts)
        else:
            roles.append(("read_probe", fronts[len(tasks) // 2 % len(fronts)]))
        for role, client in roles:
            data_client = DataClient(recording, next(indexes), region, name, client, fronts)
            tasks.append(partial(data_client.run_operations, role))
    return tasks


def list_control_tasks(recording: Recording) -> list[Task]:
    clients = {region: connect_client(uri) for region, uri in recording.uris.items()}
    create_client = partial(ControlClient, recording, clients)
    create_feature_client = partial(FeatureClient, recording, clients)
    tasks: list[Task] = [
        create_feature_client("expiry").renew_sessions,
        create_feature_client("large").write_large_commits,
        create_feature_client("large", 1).repeat_reads,
        create_feature_client("restored").restore_backups,
        create_feature_client("restored", 1).repeat_reads,
        create_feature_client("late").abandon_drops,
        create_client("names").cycle_names,
        create_client("schemas").change_schema,
        partial(record_disk_stalls, recording),
    ]
    for index, name in enumerate(recording.plan.moving_databases):
        tasks.append(partial(create_client("moves", index).move_database, name, MOVE_INTERVALS_S[index]))
    for index, suffix in enumerate(("expiry", "timestamps", "streams"), len(MOVE_INTERVALS_S)):
        name = f"{recording.plan.prefix}_{suffix}"
        tasks.append(partial(create_client("moves", index).move_database, name, FEATURE_MOVE_INTERVAL_S))
    for index, region in enumerate(clients):
        tasks.append(partial(create_feature_client("timestamps", index).write_timestamps, region))
    create_stream_client = partial(StreamClient, recording, clients, "streams")
    tasks.extend(partial(create_stream_client(index).follow_stream, index) for index in range(WATCHER_COUNT))
    tasks.extend(create_stream_client(WATCHER_COUNT + index).increment_counter for index in range(2))
    tasks.append(create_stream_client(WATCHER_COUNT + 2).start_at_read_times)
    tasks.append(create_stream_client(WATCHER_COUNT + 3).follow_feed)
    tasks.append(create_stream_client(WATCHER_COUNT + 4).restore_random_times)
    for index, method in enumerate(("drop", "password", "role")):
        tasks.append(partial(create_client("credentials", index).revoke_users, method))
    return tasks


def list_extended_tasks(recording: Recording) -> list[Task]:
    clients = {region: connect_client(uri) for region, uri in recording.uris.items()}
    create_client = partial(ReplayClient, recording, clients, "replay")
    sources = list_event_sources(recording.plan)
    tasks: list[Task] = [partial(create_client(index).follow_events, *source) for index, source in enumerate(sources)]
    tasks.append(create_client(len(sources)).restore_random_times)
    tasks.append(UndropClient(recording, clients, "undrop").cycle_databases)
    return tasks


def record_final_state(recording: Recording) -> None:
    """Reads every database once more. The checker reports those that stay unreadable."""
    clients = {region: connect_client(uri) for region, uri in recording.uris.items()}
    deadline_s = time.monotonic() + FINAL_READ_TIMEOUT_S

    def read_database(name: str) -> bool:
        database = clients[recording.plan.homes[name]][name]
        with capture_requests([]):
            lists = {document["_id"]: document["values"] for document in database.lists.find()}
            rows, receipts = ([row["_id"] for row in database[each].find({}, ["_id"])] for each in ("rows", "receipts"))
            checksum = compute_checksum(database.entries.find().sort("_id"))
            searched_rows = search_all_rows(database) if recording.plan.is_extended else {}
            append_record(recording.directory, FinalState(name, lists, rows, receipts, checksum, searched_rows))
            return True
        return False

    def repeat_read(read: Callable[[], bool]) -> None:
        with contextlib.suppress(TimeoutError):
            wait_until(read, "the final state is readable", deadline_s - time.monotonic())

    def is_answered(read: Callable[..., Step], *arguments: str) -> bool:
        return read(*arguments).request.code in (OK, 26)

    def finish_stream(watcher: int) -> bool:
        step = stream_client.read_events(watcher, tokens.get(watcher))
        tokens[watcher] = step.values["token"]
        return step.request.code == OK

    def finish_feed() -> bool:
        step = stream_client.read_feed(feed_tokens[-1])
        feed_tokens.append(step.values["token"])
        return step.request.code == OK

    def finish_replay(name: str, source: EventSource) -> bool:
        token = replay_tokens.get((name, source))
        step = replay_client.read_events(name, source, token, FINAL_WATCH_TIMEOUT_S, is_final=True)
        replay_tokens[name, source] = step.values["token"]
        return bool(step.values["has_ended"])

    replay_client = ReplayClient(recording, clients, "replay")
    stream_client = StreamClient(recording, clients, "streams")
    steps = group_by(read_records(recording.directory, Step), lambda step: (step.workload, step.action))
    feed_tokens = [None, *(step.values["token"] for step in steps["streams", "feed"])]
    tokens = {step.values["watcher"]: step.values["token"] for step in steps["streams", "watch"]}
    replay_steps = steps["replay", "watch"] + steps["replay", "feed"]
    replay_tokens = {(step.subject, step.action): step.values["token"] for step in replay_steps}
    create_client = partial(FeatureClient, recording, clients)
    reads = [partial(read_database, name) for name in recording.plan.homes]
    reads.append(partial(is_answered, create_client("expiry").read_sessions))
    reads.append(partial(is_answered, create_client("timestamps").read_timestamps))
    reads.append(partial(is_answered, create_client("large").read_large_commit))
    reads.append(partial(is_answered, create_client("restored").read_restored_database))
    reads.extend(partial(finish_stream, watcher) for watcher in range(WATCHER_COUNT + recording.plan.is_extended))
    reads.extend(partial(finish_replay, *source) for source in list_event_sources(recording.plan))
    reads.append(partial(finish_feed))
    inspector = ControlClient(recording, clients, "names")
    for step in read_records(recording.directory, Step):
        if step.action == "queue_move" and step.request.code == OK and step.values["generation"] == 1:
            reads.append(partial(inspector.inspect_name, step.subject, generation=1))
        elif (step.workload, step.action, step.request.code) == ("late", "create", OK):
            inspect_name = create_client("late", len(reads)).inspect_recreated_name
            reads.append(partial(is_answered, inspect_name, step.subject, step.values["kind"]))
    with ThreadPoolExecutor(32) as pool:
        list(pool.map(repeat_read, reads))
    for client in clients.values():
        client.close()


@contextlib.contextmanager
def run_node_clients(directory: Path, uris: dict[str, str]) -> Iterator[None]:
    command = ["node", str(Path(__file__).with_name("node_clients.js")), str(directory), str(WATCHER_COUNT)]
    environment = {**os.environ, "HEARTHDB_REGION_URIS": json.dumps(uris)}
    with subprocess.Popen(command, stdin=subprocess.PIPE, env=environment) as process:
        try:
            yield
            process.communicate(timeout=NODE_STOP_TIMEOUT_S)
        finally:
            process.kill()
    if process.returncode:
        raise RuntimeError(f"the record is incomplete: the Node.js clients exited with {process.returncode}")


@contextlib.contextmanager
def record_clients(directory: Path, uris: dict[str, str], options: ClientOptions) -> Iterator[None]:
    """Runs all clients for the duration of the block, and then records the final state."""
    context = multiprocessing.get_context("spawn")
    plan = create_databases(directory, uris, options)
    append_record(directory, plan)
    receiver, sender = context.Pipe(duplex=False)
    task_lists = [*(partial(list_data_tasks, region=region) for region in uris), list_control_tasks]
    task_lists += [list_extended_tasks] if plan.is_extended else []
    processes = [
        context.Process(target=run_client_process, args=(directory, plan, uris, list_tasks, receiver))
        for list_tasks in task_lists
    ]
    for process in processes:
        process.start()
    try:
        with run_node_clients(directory, uris) if plan.is_extended else contextlib.nullcontext():
            yield
    finally:
        sender.close()
        for process in processes:
            process.join()
    exit_codes = [process.exitcode for process in processes]
    if any(exit_codes):
        raise RuntimeError(f"the record is incomplete: client processes exited with {exit_codes}")
    record_final_state(Recording(directory, plan, uris))
