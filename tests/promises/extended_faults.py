"""Further faults: power losses, restarts beside a suspended store, rebalancing, and new certificates.

A power loss needs `cc` on PATH, and the record's directory on a tmpfs.
"""

import os
import shlex
import shutil
import signal
import subprocess
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path

from faults.machines import KEEP_PROBABILITIES, Machine, build_shim
from harness import BINARY_PATH, Cluster, Document, run_hearthdb, wait_until
from promises.faults import DISK_DAMAGES, RECOVERY_TIMEOUT_S, FaultInjector

# With these, a region of a few megabytes rebalances all the time.
REBALANCING_SETTINGS = (
    "placement.rebalance_delay_ms=3000",
    "placement.min_rebalance_bytes=1",
    "placement.min_rebalance_requests_per_second=50",
)
REBALANCING_METRIC = "hearthdb_catalog_rebalanced_databases_total"
RELOAD_MESSAGE = "reloaded the certificates"


class ExtendedInjector(FaultInjector):
    def __init__(self, cluster: Cluster, directory: Path, seed: int) -> None:
        super().__init__(cluster, directory, seed)
        self.scenarios["restart_beside_suspended"] = ("quorum", self._restart_beside_suspended)
        self.scenarios["kill_during_rebalancing"] = ("minority", self._kill_during_rebalancing)
        if "tls=true" in cluster.get_uri():
            self.scenarios["reload_certificates"] = ("minority", self._reload_certificates)
        # The emulation identifies files by their inode numbers, which other file systems reuse.
        if subprocess.check_output(["stat", "--file-system", "--format=%T", directory], text=True) == "tmpfs\n":
            self.scenarios["power_loss_region"] = ("quorum", partial(self._cut_power, self._list_stores))
            self.scenarios["power_loss_cluster"] = ("cluster", partial(self._cut_power, self._list_nodes))
            self.scenarios["drop_unsynced_writes"] = ("quorum", partial(self._cut_power, self._list_stores, [0]))

    def _cut_power(
        self, list_targets: Callable[[], list[str]], keep_probabilities: Sequence[float] = KEEP_PROBABILITIES
    ) -> None:
        """Restarts the targets with a library that records their syncs. Twice, they then lose their other writes."""
        machines = [Machine(self._cluster, name) for name in list_targets()]
        names = [machine.name for machine in machines]
        machines = [machine for machine in machines if machine.data_directory]
        with self._kill_nodes(names):
            for machine in machines:
                machine.mark_all_durable()
                self._binaries[machine.name] = self._write_launch_script(machine)
        for is_last in (False, True):
            self._wait_for_recovery()
            self._hold_state(self._random.uniform(2, 6))
            with self._kill_nodes(names):
                for machine in machines:
                    machine.discard_unsynced_writes(self._random, keep_probabilities)
                if is_last:
                    self._binaries.clear()
        unsynced_count = sum(count for each in machines for name, count in each.counts.items() if "unsynced" in name)
        print(f"the power losses hit {unsynced_count} files or directories with unsynced changes", flush=True)
        for machine in machines:
            shutil.rmtree(machine.state_directory)

    def _write_launch_script(self, machine: Machine) -> Path:
        variables = [
            f"LD_PRELOAD={build_shim(self._cluster, 'disk')}",
            f"POWER_STATE_DIRECTORY={machine.state_directory}",
        ]
        path = machine.state_directory.with_suffix(".sh")
        path.write_text(f'#!/bin/sh\nexec env {shlex.join([*variables, str(BINARY_PATH)])} "$@"\n')
        path.chmod(0o755)
        return path

    def _restart_beside_suspended(self) -> None:
        """While a minority is dead and suspended, another store restarts on a bad disk, and a third on its own."""
        damaged, *others = self._list_stores()
        self._random.shuffle(others)
        dead, live = others[: len(others) // 2], others[len(others) // 2 :]
        self._copy_disks([damaged])

        def is_serving(region: Document) -> bool:
            replicas = [replica for shard in region["shards"] for replica in shard["replicas"]]
            has_states = all(
                replica["isSuspended"] if replica["node"] in dead else replica["state"] == "healthy"
                for replica in replicas
            )
            return has_states and all(shard.get("leader") for shard in region["shards"])

        with self._kill_nodes(dead):
            for name in (damaged, live[0]):
                self._wait_for_region(is_serving, f"the shards have suspended {dead}")
                with self._kill_nodes([name]):
                    if name == damaged:
                        self._damage_disk(name, self._random.choice(DISK_DAMAGES[:2]))
            self._wait_for_region(is_serving, f"the shards serve without {dead}")
            self._hold_state(3)

    def _kill_during_rebalancing(self) -> None:
        """Adds empty shards, and kills a leader once the region moves databases between its shards."""
        # This count includes the directory and the placement shard, which `minShards` does not.
        shard_count = len(self._wait_for_leaders()["shards"])
        self._admins[self._region].command("configureRegion", self._region, minShards=shard_count)
        self._wait_for_region(lambda region: region["isRebalancing"], "the rebalancing has started")
        self._disrupt_targets(self._kill_nodes, self._choose_leader, 5)
        print(f"{REBALANCING_METRIC} is {self._cluster.sum_metric(REBALANCING_METRIC, 'catalog'):.0f}", flush=True)

    def _reload_certificates(self) -> None:
        """Renews the certificate of all nodes, and then restarts a store, so that its peers need new connections."""
        directory = self._cluster.directory / "config"
        run_hearthdb("generate-certificate", "node", "--dir", directory, "--hosts", "127.0.0.1,localhost")
        for name in self._list_nodes():
            self._send_hangup(name)
        self._disrupt_targets(self._kill_nodes, self._choose_leader, 5)

    def _send_hangup(self, name: str) -> None:
        node = self._cluster.get_node(name)
        log_path = Path(node.log_file)
        count = log_path.read_text().count(RELOAD_MESSAGE)
        os.kill(node.pid, signal.SIGHUP)
        wait_until(
            lambda: log_path.read_text().count(RELOAD_MESSAGE) > count, f"{name} has reloaded", RECOVERY_TIMEOUT_S
        )
