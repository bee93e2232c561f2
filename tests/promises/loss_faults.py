"""The faults of the lossy mode: a quorum override on stores or on the catalog, and a catalog without any disk."""

import time
from collections.abc import Sequence
from functools import partial

from bootstrap import find_config_path, run_init
from harness import Cluster, run_hearthdb
from promises.faults import FaultInjector
from promises.loss_clients import LossRound, run_concurrently
from promises.recorder import Recording, connect_client


class LossInjector(FaultInjector):
    """Leaves the stores of the last region intact, so that the load generator can run there."""

    def __init__(self, cluster: Cluster, recording: Recording) -> None:
        super().__init__(cluster, recording.directory, recording.plan.seed)
        self._recording = recording
        self._clients = {region: connect_client(uri) for region, uri in recording.uris.items()}
        self._rounds: list[LossRound] = []
        self._fault_regions = cluster.regions[:-1]
        self.scenarios = {
            "override_stores": ("quorum", partial(self._override_quorum, "store")),
            "override_catalog": ("catalog", partial(self._override_quorum, "catalog")),
            "empty_catalog": ("catalog", self._empty_catalog),
        }
        self._required_faults = tuple(self.scenarios)

    def run_schedule(self, duration_s: float, names: Sequence[str]) -> None:
        """Ends by inspecting the databases of all rounds again, which later faults must not have changed."""
        super().run_schedule(duration_s, names)
        for loss_round in self._rounds if not self._fault.error else []:
            loss_round.inspect_names()
        for client in self._clients.values():
            client.close()

    def _start_round(self, lost_region: str | None) -> LossRound:
        self._rounds.append(LossRound(self._recording, self._clients, len(self._rounds), self._region, lost_region))
        self._rounds[-1].run_before_window()
        # Exceeds the age of the lag that `describeRegion` reports.
        self._hold_state(2)
        self._wait_for_region(
            lambda region: all(each["lagEntries"] == 0 for shard in region["shards"] for each in shard["replicas"]),
            "all replicas hold every commit",
        )
        return self._rounds[-1]

    def _override_quorum(self, role: str) -> None:
        loss_round = self._start_round(self._region if role == "store" else None)
        names = self._list_stores() if role == "store" else self._list_catalog()
        survivors = self._random.sample(names, self._random.randint(1, len(names) // 2))
        lost_names = [name for name in names if name not in survivors]
        with self._isolate_targets(survivors):
            loss_round.run_window()
            self._cluster.kill_nodes(*lost_names)
        options = ["--dir", self._cluster.directory, "--lost-nodes", ",".join(lost_names)]
        run_concurrently(partial(run_hearthdb, "cluster", "restart", name, *options) for name in survivors)
        loss_round.run_after_window()
        for name in lost_names:
            if self._random.random() < 0.5:
                self._damage_disk(name, "empty")
            self._cluster.restart_node(name)
        self._wait_for_recovery()
        self._wait_for_region(
            lambda region: all(len(shard["replicas"]) == region["replicaCount"] for shard in region["shards"]),
            "all shards have their replicas again",
        )
        # An override stays armed for a minute, and would let a survivor that the next round isolates lead alone.
        for name in survivors:
            time.sleep(3)
            self._wait_for_recovery()
            self._cluster.restart_node(name)

    def _empty_catalog(self) -> None:
        loss_round = self._start_round(None)
        loss_round.run_window()
        with self._kill_nodes(self._list_catalog()):
            for name in self._list_catalog():
                self._damage_disk(name, "empty")
        run_init(find_config_path(self._cluster.directory), "--catalog")
        loss_round.run_after_window()
