"""The parts of `scripts/benchmark_machines.py`."""
