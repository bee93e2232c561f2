"""The clients of the lossy mode. They act before, during and after the window whose commits a fault loses."""

import contextlib
import itertools
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from harness import Client, Document, wait_until
from promises.control_clients import REVOCATION_LIMIT_S, StepClient
from promises.history import OK
from promises.recorder import Recording, connect_client

ANSWER_TIMEOUT_S = 120
# What happens to each database of a round in the window. Those in `ARRIVALS` start in another region.
FATES = ("kept", "moved_out", "moved_in", "dropped", "recreated", "created", "queued_out", "queued_in", "bystander")
ARRIVALS = ("moved_in", "queued_in", "bystander")
NEW_NAME_COUNT = 6


def run_concurrently(tasks: Iterable[Callable[[], object]]) -> None:
    with ThreadPoolExecutor(32) as pool:
        for future in [pool.submit(task) for task in tasks]:
            future.result()


class LossRound(StepClient):
    """The databases and users of one fault. `lost_region` is `None` if the catalog loses commits."""

    def __init__(
        self, recording: Recording, clients: dict[str, Client], index: int, region: str, lost_region: str | None
    ) -> None:
        super().__init__(recording, clients, "loss", index)
        self._prefix = f"{self._plan.prefix}_{index}"
        self._region = region
        self._other_region = self._random.choice([each for each in self._regions if each != region])
        self._context: Document = {"phase": "before", "lost_region": lost_region}
        self._write_ids = itertools.count()
        self._names = [f"{self._prefix}_{fate}" for fate in FATES]
        self._user_clients: dict[str, dict[str, Client]] = {}
        self._revocation_end_s = 0.0

    def _repeat_step(
        self, subject: str, action: str, region: str, send: Callable[[], Document], *codes: int, **values: object
    ) -> None:
        """Repeats `send` until it succeeds or fails with one of `codes`. The checker reports a timeout."""

        def try_step() -> bool:
            with self._record_block(subject, action, region, **self._context, **values) as step:
                step.values["documents"] = send().get("cursor", {}).get("firstBatch")
            return step.request.code in (OK, *codes)

        with contextlib.suppress(TimeoutError):
            wait_until(try_step, f"{action} of {subject} is answered", ANSWER_TIMEOUT_S, interval_s=0.5)

    def _run_control(self, action: str, command: Document, *codes: int, **values: object) -> None:
        region = self._random.choice(self._regions)
        send = partial(self._clients[region].admin.command, command)
        self._repeat_step(next(iter(command.values())), action, region, send, *codes, **values)

    def _write_everywhere(self, name: str) -> None:
        for region, client in self._clients.items():
            key = next(self._write_ids)
            with self._record_block(name, "write", region, key=key, **self._context):
                client[name].entries.insert_one({"_id": key, "database": name})

    def _read_everywhere(self, name: str) -> None:
        for region, client in self._clients.items():
            send = partial(client[name].command, {"find": "entries", "batchSize": 10_000})
            self._repeat_step(name, "read", region, send, 26, 96)

    def _create_database(self, name: str, region: str) -> None:
        self._run_control("create", {"createDatabase": name, "region": region}, target=region)
        self._write_everywhere(name)

    def _create_user(self, suffix: str) -> None:
        user, roles = f"{self._prefix}_user_{suffix}", [{"role": "read", "db": f"{self._prefix}_bystander"}]
        self._run_control("create_user", {"createUser": user, "pwd": user, "roles": roles}, 51003)
        uris = self._recording.uris.items()
        self._user_clients[user] = {region: connect_client(uri, username=user, password=user) for region, uri in uris}
        self._use_user(user)

    def _use_user(self, user: str) -> None:
        for region, client in self._user_clients[user].items():
            send = partial(client[f"{self._prefix}_bystander"].command, {"count": "entries"})
            self._repeat_step(user, "use", region, send, 13, 18)

    def _drop_user(self, suffix: str) -> None:
        self._run_control("revoke", {"dropUser": f"{self._prefix}_user_{suffix}"}, 11)
        self._revocation_end_s = time.monotonic()

    def _apply_fate(self, fate: str) -> None:
        name = f"{self._prefix}_{fate}"
        if fate != "created":
            self._write_everywhere(name)
        if fate in ("dropped", "recreated"):
            send = partial(self._clients[self._other_region][name].command, {"dropDatabase": 1})
            self._repeat_step(name, "drop", self._other_region, send, 26)
        if fate in ("created", "recreated"):
            self._create_database(name, self._random.choice([self._region, self._other_region]))
        if fate.startswith("moved"):
            self._move_database(fate, wait=True)
            self._write_everywhere(name)

    def _move_database(self, fate: str, wait: bool) -> None:
        target = self._region if fate in ARRIVALS else self._other_region
        command = {"moveDatabase": f"{self._prefix}_{fate}", "toRegion": target, "wait": wait}
        self._run_control("move" if wait else "queue_move", command, target=target)

    def run_before_window(self) -> None:
        homes = {fate: self._other_region if fate in ARRIVALS else self._region for fate in FATES if fate != "created"}
        run_concurrently(partial(self._create_database, f"{self._prefix}_{fate}", homes[fate]) for fate in homes)
        run_concurrently(partial(self._create_user, suffix) for suffix in ("kept", "dropped_in_window", "old"))

    def run_window(self) -> None:
        """Ends while two queued moves are at a random stage."""
        self._context["phase"] = "window"
        tasks = [partial(self._drop_user, "dropped_in_window"), partial(self._create_user, "from_window")]
        run_concurrently([*tasks, *(partial(self._apply_fate, fate) for fate in FATES)])
        run_concurrently(partial(self._move_database, fate, wait=False) for fate in ("queued_out", "queued_in"))
        time.sleep(self._random.uniform(0, 0.8))

    def run_after_window(self) -> None:
        """Creates names, which would reuse any lost id, and revokes users from before and from within the window."""
        self._context["phase"] = "after"
        new_names = [f"{self._prefix}_new_{index}" for index in range(NEW_NAME_COUNT)]
        self._names += new_names
        run_concurrently(map(partial, itertools.repeat(self._create_database), new_names, self._regions * 2))
        run_concurrently(partial(self._create_user, suffix) for suffix in ("new_kept", "new"))
        run_concurrently(partial(self._drop_user, suffix) for suffix in ("old", "from_window", "new"))
        self.inspect_names()

    def inspect_names(self) -> None:
        for action in (self._read_everywhere, self._write_everywhere, self._read_everywhere):
            run_concurrently(partial(action, name) for name in self._names)
        time.sleep(max(0, self._revocation_end_s + REVOCATION_LIMIT_S - time.monotonic()))
        # A front may close an open connection once with code 13 after the catalog's recovery.
        for _ in range(2):
            run_concurrently(partial(self._use_user, user) for user in self._user_clients)
        for clients in self._user_clients.values():
            for client in clients.values():
                client.close()
        self._user_clients.clear()
