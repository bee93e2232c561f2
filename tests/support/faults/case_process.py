"""The child process of `faults.plugin`. Runs one case, and writes its verdict as JSON."""

import argparse
import importlib
import json
import signal
import sys
from pathlib import Path

from faults.harness import run_case


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("module")
    parser.add_argument("function")
    parser.add_argument("binary", help="the absolute path of the hearthdb executable")
    parser.add_argument("base_port", type=int, help="the first of 1,000 free ports")
    parser.add_argument("verdict_path", type=Path)
    parser.add_argument("memory_cap_mib", type=int, help="the RSS limit of one node")
    parser.set_defaults(erasure_wait_seconds=330)
    options = parser.parse_args()
    # SystemExit runs the cleanup of the case.
    signal.signal(signal.SIGTERM, lambda signal_number, _: sys.exit(128 + signal_number))
    function = getattr(importlib.import_module(options.module), options.function)
    options.verdict_path.write_text(json.dumps(run_case(options, function)))


if __name__ == "__main__":
    main()
