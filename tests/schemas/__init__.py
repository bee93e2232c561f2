"""Shared schemas: validators, indexes, collations and TTLs."""
