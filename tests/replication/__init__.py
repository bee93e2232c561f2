"""Outages, replacements and copies of replicas."""
