"""Moves of databases between regions."""
