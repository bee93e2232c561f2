"""Backups, restores and dumps."""
