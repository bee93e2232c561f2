"""A dependency graph of transactions, with real-time order in a linear number of edges."""

import bisect
import graphlib
import itertools
from collections import defaultdict, deque
from collections.abc import Collection
from typing import Literal

# A `commit` or `snapshot` vertex has the id of its operation, and a `time` vertex an index into the sorted end times.
Vertex = tuple[Literal["commit", "snapshot", "time"], int]


class DependencyGraph:
    def __init__(self) -> None:
        self._edges: defaultdict[Vertex, dict[Vertex, str]] = defaultdict(dict)

    def add_edge(self, earlier: Vertex, later: Vertex, reason: str) -> None:
        if earlier != later:
            self._edges[earlier][later] = reason

    def add_real_time_order(self, intervals: dict[Vertex, tuple[float, float]]) -> None:
        """Orders each vertex before all whose interval starts after its own has ended."""
        end_times = sorted({end_s for _, end_s in intervals.values()})
        for index in range(len(end_times)):
            self.add_edge(("time", index - 1), ("time", index), "")
        for vertex, (start_s, end_s) in intervals.items():
            self.add_edge(vertex, ("time", bisect.bisect_left(end_times, end_s)), "ended before the start of")
            self.add_edge(("time", bisect.bisect_left(end_times, start_s) - 1), vertex, "")

    def find_cycle(self, kinds: Collection[str]) -> list[Vertex]:
        """Returns a short cycle among the vertices of `kinds`, with its first vertex repeated, or an empty list."""
        edges = {vertex: targets for vertex, targets in self._edges.items() if vertex[0] in kinds}
        try:
            graphlib.TopologicalSorter(edges).prepare()
        except graphlib.CycleError as error:
            origin: Vertex = next(vertex for vertex in error.args[1] if vertex[0] != "time")
        else:
            return []
        parents: dict[Vertex, Vertex] = {}
        queue = deque([origin])
        while origin not in parents:
            vertex = queue.popleft()
            for target in edges.get(vertex, {}):
                if target not in parents:
                    parents[target] = vertex
                    # Time vertices do not count toward the length of the cycle.
                    (queue.appendleft if target[0] == "time" else queue.append)(target)
        cycle = [origin, parents[origin]]
        while cycle[-1] != origin:
            cycle.append(parents[cycle[-1]])
        return cycle[::-1]

    def format_cycle(self, cycle: list[Vertex]) -> str:
        edges = (edge for edge in itertools.pairwise(cycle) if edge[0][0] != "time")
        steps = [f"{source[0]} {source[1]} [{self._edges[source][target]}]" for source, target in edges]
        return " ".join([*steps, f"{cycle[0][0]} {cycle[0][1]}"])
