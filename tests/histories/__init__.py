"""Recorded histories of mixed loads under random faults."""
