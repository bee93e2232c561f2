"""Corrupt, slow and full disks, and power loss."""
