"""Measures how this machine's processors, disks and network interfaces are used."""

import time
from collections import Counter
from pathlib import Path

SECTOR_BYTES = 512


def read_cpu_ticks() -> Counter[str]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return Counter(user=user + nice, kernel=system + irq + softirq, iowait=iowait, steal=steal, idle=idle)


def read_device_counters() -> dict[str, Counter[str]]:
    """Returns counters by disk and by network interface, in units whose increase per second is the reported figure."""
    counters: dict[str, Counter[str]] = {"disk busy %": Counter(), "written MB/s": Counter(), "sent MB/s": Counter()}
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        counters["disk busy %"][fields[2]] = int(fields[12]) // 10
        counters["written MB/s"][fields[2]] = int(fields[9]) * SECTOR_BYTES // 10**6
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, values = line.strip().partition(":")
        if interface != "lo":
            counters["sent MB/s"][interface] = int(values.split()[8]) // 10**6
    return counters


class UsageMeter:
    def __init__(self) -> None:
        self._start_time, self._ticks, self._counters = time.monotonic(), read_cpu_ticks(), read_device_counters()

    def measure_usage(self) -> dict[str, float]:
        """Returns the averages since the construction. Devices can be stacked, so only the busiest of a kind counts."""
        ticks, seconds = read_cpu_ticks() - self._ticks, time.monotonic() - self._start_time
        usage = {f"{name} %": 100 * ticks[name] / max(1, ticks.total()) for name in self._ticks}
        for name, counters in read_device_counters().items():
            usage[name] = max((counters - self._counters[name]).values(), default=0) / seconds
        return usage
