"""Runs `hearthdb bench` in each given region beside the recorded clients, and records how each command ended."""

import contextlib
import json
import math
import os
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import BINARY_PATH, generate_name
from promises.history import BenchCommand, append_record

DATABASE_KILOBYTES = 100
SATURATION_DURATION_S = 10
# A fault schedule outlasts its duration, so short runs follow the first until it ends.
EXTENSION_DURATION_S = 15
COMMAND_GRACE_PERIOD_S = 300
VERIFY_ATTEMPT_COUNT = 3


@dataclass
class LoadOptions:
    """Either `rate`, in transactions/s per region, or `percent` of the measured saturation rate."""

    rate: int | None
    percent: float | None
    database_count: int
    duration_s: float


def run_with_uri(uri: str, *arguments: object, timeout_s: float) -> subprocess.CompletedProcess[str]:
    """Runs `hearthdb`, and sends it SIGKILL after `timeout_s`."""
    command, environment = [str(BINARY_PATH), *map(str, arguments)], {**os.environ, "HEARTHDB_URI": uri}
    with subprocess.Popen(command, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as child:
        with contextlib.suppress(subprocess.TimeoutExpired):
            child.communicate(timeout=timeout_s)
        child.kill()
        stdout, stderr = child.communicate()
    return subprocess.CompletedProcess(command, child.returncode, stdout, stderr)


class LoadGenerator:
    def __init__(self, directory: Path, region: str, uri: str, options: LoadOptions) -> None:
        self._directory = directory
        self._region = region
        self._uri = uri
        self._options = options

    def _run_bench(self, action: str, *arguments: object, duration_s: float = 0, rate: int = 0) -> BenchCommand:
        model_path = self._directory / f"bench-{self._region}.model"
        target = ["bench", "--region", self._region, "--model-file", model_path, "--threads", 1, "--json"]
        start_s = time.monotonic()
        result = run_with_uri(self._uri, *target, *arguments, timeout_s=duration_s + COMMAND_GRACE_PERIOD_S)
        record = BenchCommand(self._region, action, start_s, time.monotonic(), result.returncode, result.stderr, rate)
        if result.returncode == 0 and duration_s:
            record.duration_s = duration_s
            record.commits_per_second = json.loads(result.stdout)["series"]["steady"]["commits_per_second"]
            with (self._directory / f"bench-{self._region}.jsonl").open("a") as reports:
                reports.write(result.stdout)
        append_record(self._directory, record)
        return record

    def _run_mix(self, action: str, duration_s: float, rate: int = 0) -> BenchCommand:
        # The reconciliation would fail if the run ended during an outage. `verify` compares every document instead.
        arguments = ["run", "--no-reconcile", "--warmup-seconds", 0, "--seconds", math.ceil(duration_s)]
        arguments += ["--rate", rate] if rate else ["--connections", self._options.database_count // 4]
        return self._run_bench(action, *arguments, duration_s=math.ceil(duration_s), rate=rate)

    def load_databases(self) -> None:
        sizes = ["--databases", self._options.database_count, "--database-kb", DATABASE_KILOBYTES]
        record = self._run_bench("load", "load", "--prefix", generate_name("check") + "_", *sizes)
        assert record.exit_code == 0, f"`bench load` failed in {self._region}: {record.message}"

    def choose_rate(self) -> int:
        if self._options.percent is None:
            return self._options.rate or 0
        saturation_rate = self._run_mix("saturate", SATURATION_DURATION_S).commits_per_second
        return max(1, round(saturation_rate * self._options.percent / 100))

    def run_until_stopped(self, rate: int, stop_event: threading.Event) -> None:
        deadline_s = time.monotonic() + self._options.duration_s
        while not stop_event.is_set():
            record = self._run_mix("run", max(deadline_s - time.monotonic(), EXTENSION_DURATION_S), rate)
            if record.has_wrong_answer():
                return
            if record.exit_code != 0:
                stop_event.wait(0.5)
        for _ in range(VERIFY_ATTEMPT_COUNT):
            record = self._run_bench("verify", "verify")
            if record.exit_code == 0 or record.has_wrong_answer():
                return
            time.sleep(5)


@contextlib.contextmanager
def run_load(directory: Path, uris: dict[str, str], options: LoadOptions | None) -> Iterator[None]:
    """Runs the load for the duration of the block, and then verifies its databases."""
    if options is None:
        yield
        return
    generators = [LoadGenerator(directory, region, uri, options) for region, uri in uris.items()]
    stop_event = threading.Event()
    with ThreadPoolExecutor(len(generators)) as pool:
        list(pool.map(LoadGenerator.load_databases, generators))
        rates = list(pool.map(LoadGenerator.choose_rate, generators))
        print(f"load in transactions/s: {dict(zip(uris, rates, strict=True))}", flush=True)
        runs = pool.map(lambda generator, rate: generator.run_until_stopped(rate, stop_event), generators, rates)
        try:
            yield
        finally:
            stop_event.set()
        list(runs)
