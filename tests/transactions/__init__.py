"""Isolation, atomicity, statement order and contention of transactions."""
