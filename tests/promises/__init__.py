"""The promise check: recording clients, a fault schedule, and a checker of the record.

See docs/internals/promise-check.md.
"""
