"""A client that drops, undrops and erases databases, and a search for their documents in the nodes' files."""

import contextlib
import itertools
import re
import string
import time
from collections import defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from bson import DatetimeMS

from promises.control_clients import ControlClient
from promises.history import OK, Request, Step, append_record, read_records

MARKER_LENGTH = 32
# Compression can replace the start of a marker by a reference, so the search uses only its end.
MARKER_SUFFIX_LENGTH = 16
# Each such round keeps its database, which shows that the search finds a marker.
KEPT_ROUND_INTERVAL = 4


class UndropClient(ControlClient):
    def cycle_databases(self) -> None:
        """A name is abandoned once its create, drop or undrop fails."""
        for round_index in self._count_rounds(1):
            name = f"{self._plan.prefix}_undrop_{round_index}"
            marker = "".join(self._random.choices(string.ascii_uppercase, k=MARKER_LENGTH))
            command = {"createDatabase": name, "region": self._random.choice(self._regions)}
            if self._run_admin_command("create", command, marker=marker).request.code != OK:
                continue
            time_ms = self._write_until_dropped(name, marker)
            if time_ms and self._run_admin_command("undrop", {"undropDatabase": name}).request.code == OK:
                self._read_keys(name, "read")
                if round_index % KEPT_ROUND_INTERVAL:
                    self._erase_database(name, time_ms)

    def _write_until_dropped(self, name: str, marker: str) -> int | None:
        """Inserts during a move and a drop. Returns a time at which the database existed, unless the drop fails."""

        def move_and_drop() -> int | None:
            time.sleep(0.5)
            time_ms = time.time_ns() // 10**6
            command = {"moveDatabase": name, "toRegion": self._random.choice(self._regions)}
            self._run_admin_command("move", {**command, "wait": self._random.random() < 0.5})
            time.sleep(self._random.uniform(0, 0.6))
            region = self._random.choice(self._regions)
            drop = self._record_step(name, "drop", region, partial(self._clients[region][name].command, "dropDatabase"))
            return time_ms if drop.request.code == OK else None

        with ThreadPoolExecutor(1) as pool:
            drop_result = pool.submit(move_and_drop)
            for key in itertools.takewhile(lambda _: not drop_result.done(), itertools.count()):
                region = self._random.choice(self._regions)
                with self._record_block(name, "insert", region, key=key):
                    self._clients[region][name].notes.insert_one({"_id": key, "marker": marker})
                time.sleep(0.02)
        return drop_result.result()

    def _read_keys(self, name: str, action: str) -> None:
        region = self._random.choice(self._regions)
        with self._record_block(name, action, region) as step:
            step.values["keys"] = [note["_id"] for note in self._clients[region][name].notes.find()]

    def _erase_database(self, name: str, time_ms: int) -> None:
        while self._run_admin_command("erase", {"eraseDatabase": name}).request.code != OK:
            if self._recording.stop_event.wait(1):
                return
        self._read_keys(name, "use_erased")
        self._run_admin_command("use_erased", {"restoreDatabase": name, "atTime": DatetimeMS(time_ms)})
        self._run_admin_command("use_erased", {"undropDatabase": name})


def find_marker_files(directories: Iterable[Path]) -> dict[str, set[str]]:
    """Returns the files in which each sequence of `MARKER_SUFFIX_LENGTH` capital letters occurs."""
    files = defaultdict(set)
    for path in (path for directory in directories for path in directory.rglob("*")):
        # The nodes keep running, so a file can disappear.
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            for text in set(re.findall(rb"[A-Z]{%d,}" % MARKER_SUFFIX_LENGTH, path.read_bytes().rstrip(b"\0"))):
                for offset in range(len(text) - MARKER_SUFFIX_LENGTH + 1):
                    files[text[offset : offset + MARKER_SUFFIX_LENGTH].decode()].add(str(path))
    return files


def record_marker_files(record_directory: Path, data_directories: Iterable[Path]) -> None:
    """Records a `search_files` step for each database of `UndropClient`."""
    start_s, files = time.monotonic(), find_marker_files(data_directories)
    request = Request("search_files", start_s, time.monotonic())
    for step in list(read_records(record_directory, Step)):
        if (step.workload, step.action) == ("undrop", "create"):
            values = {"files": sorted(files.get(step.values["marker"][-MARKER_SUFFIX_LENGTH:], ()))}
            append_record(record_directory, Step("undrop", step.subject, "search_files", "", request, values))
