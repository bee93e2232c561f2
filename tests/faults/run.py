"""Runs the cases of recovery, backup, answers, erasure and isolation. See docs/internals/testing.md."""

import sys

import answers
import backup
import erasure
import isolation
import recovery
from harness import run_cases

if __name__ == "__main__":
    sys.exit(run_cases([recovery, backup, answers, erasure, isolation]))
