"""The one failure that a restart of all stores of a cluster's only region may cause."""

import time
from collections.abc import Callable

from pymongo.errors import OperationFailure

from harness import Cluster, T

FAILED_TO_SATISFY_READ_PREFERENCE = 133
# A revocation proof lasts 8 s from the poll that obtained it, which precedes the kill.
MIN_PROOF_LIFETIME_S = 7.5
# The time for the directory's election and the front's next poll, after the last store has started.
PROOF_RENEWAL_TIMEOUT_S = 5


class StoreOutage:
    """`restart_node` waits 3 s for a store without a quorum, so the third store starts over 6 s after the kill.

    On a busy machine the directory then has no leader at 8 s, when a front must reject requests to bound revocations.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.store_names = [store.name for store in cluster.list_nodes("store")]
        self.kill_time = self.restart_time = float("inf")

    def kill_stores(self) -> None:
        self.kill_time, self.restart_time = time.monotonic(), float("inf")
        self.cluster.kill_nodes(*self.store_names)

    def restart_stores_sequentially(self) -> None:
        for name in self.store_names:
            self.cluster.restart_node(name)
        self.restart_time = time.monotonic()

    def retry_on_expired_proof(self, function: Callable[[], T]) -> T:
        """Repeats `function` after error 133 while the proof may have expired. Raises it at any other time."""
        while True:
            try:
                return function()
            except OperationFailure as error:
                now = time.monotonic()
                is_expected = (
                    error.code == FAILED_TO_SATISFY_READ_PREFERENCE
                    and self.kill_time + MIN_PROOF_LIFETIME_S <= now <= self.restart_time + PROOF_RENEWAL_TIMEOUT_S
                )
                if not is_expected:
                    raise
                time.sleep(0.05)
