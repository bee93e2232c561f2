"""Retries of writes and commits, and the session registry."""
