"""Tests of the pytest plugins in `tests/support`."""
