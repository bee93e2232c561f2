"""Proxies, disk faults, emulated machines and the loads that run under them."""
