"""Reads the election counters of the nodes."""

import contextlib
import re
import urllib.parse
import urllib.request
from collections import Counter

from harness import Cluster


def count_elections(cluster: Cluster) -> Counter[str]:
    """Return elections_won_total of each store and catalog node that answers."""
    counts: Counter[str] = Counter()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for node in cluster.list_nodes():
        with contextlib.suppress(OSError), opener.open(node.metrics_url, timeout=3) as response:
            values = re.findall(r"^hearthdb_elections_won_total\S* (\d+)", response.read().decode(), re.MULTILINE)
            counts[node.name] = sum(map(int, values))
    return counts
