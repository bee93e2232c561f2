"""Reproduces four known issues: an omitted region, a repeated read-only commit, and errors 91 and 20."""

import signal
import sys
import threading
from typing import Any

from bson import Int64
from pymongo import MongoClient, monitoring

from administration import create_deployment
from harness import (
    Cluster,
    Failure,
    Verdict,
    capture_outcome,
    capture_status,
    define_case,
    require_condition,
    run_cases,
    wait_until,
)
from history import build_uri, connect_to_port, signal_nodes, start_second_front
from lost_first_region import ADDED_REGION, FIRST_REGION, NEW_ROOT_PASSWORD, create_grown_deployment
from unadopted_collations import create_failed_adoption
from unknown_collations import UNIQUE_INDEX

GROUP = "known_issues"
SETUP_TIMEOUT_S = 60


def has_error_code(outcome: object, *codes: int | None) -> bool:
    return isinstance(outcome, Failure) and outcome.code in codes


def recover_first_region(cluster: Cluster, omits_surviving_region: bool) -> Verdict:
    """Restart the catalog and the first region on empty disks, while the added region keeps running."""
    deployment = create_grown_deployment(cluster)
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=ADDED_REGION)
    client.user_a.entries.insert_one({"_id": 1})
    client.admin.command("updateUser", "root", pwd=NEW_ROOT_PASSWORD)
    stateful_nodes = deployment.list_nodes("catalog") + deployment.founding_stores[FIRST_REGION]
    nodes = stateful_nodes + deployment.list_nodes(f"{FIRST_REGION}-front")
    deployment.stop_nodes(nodes)
    deployment.erase_disks(stateful_nodes)
    if omits_surviving_region:
        del deployment.founding_stores[ADDED_REGION]
        deployment.write_configuration()
    deployment.start_nodes(nodes)
    current_client = deployment.create_client(timeoutMS=3000, password=NEW_ROOT_PASSWORD)
    revoked_client = deployment.create_client(timeoutMS=3000)
    outcomes: dict[str, object] = {}

    def has_accepted_password() -> bool:
        outcomes["ids"] = capture_outcome(current_client.user_a.entries.distinct, "_id")
        outcomes["revoked_login"] = capture_status(revoked_client.list_database_names)
        return outcomes["ids"] == [1] or outcomes["revoked_login"] == "ok"

    wait_until(has_accepted_password, SETUP_TIMEOUT_S)
    return outcomes["ids"] == [1] and outcomes["revoked_login"] != "ok", str(outcomes)


@define_case(GROUP)
def check_configuration_without_surviving_region(cluster: Cluster) -> Verdict:
    """Empty nodes whose configuration omits a surviving region recover its database, and revive no password."""
    return recover_first_region(cluster, omits_surviving_region=True)


@define_case(GROUP)
def check_configuration_without_surviving_region_control(cluster: Cluster) -> Verdict:
    """The same holds if the configuration lists that region."""
    return recover_first_region(cluster, omits_surviving_region=False)


def repeat_commit_after_restart(cluster: Cluster, statement: dict[str, Any]) -> Verdict:
    """Commit `statement`, restart all stores to empty the session registry, and commit through another front."""
    deployment = create_deployment(cluster, front_count=2)
    credentials = {"username": "root", "password": (deployment.directory / "root.password").read_text().strip()}
    options: dict[str, Any] = {"host": "127.0.0.1", **credentials}
    clients: list[MongoClient] = [
        MongoClient(port=deployment.ports[name], **options) for name in deployment.list_nodes("front")
    ]
    first_client, second_client = (cluster.cleanup.enter_context(client) for client in clients)
    first_client.admin.command("createDatabase", "user_a", region=FIRST_REGION)
    first_client.user_a.entries.insert_one({"_id": 1})
    # PyMongo takes `lsid` from the session object, so both clients' sessions get the same id.
    first_session, second_session = (cluster.cleanup.enter_context(client.start_session()) for client in clients)
    second_session_id: Any = second_session.session_id
    second_session_id.update(first_session.session_id)
    fields: dict[str, Any] = {"txnNumber": Int64(100), "autocommit": False}

    def run_transaction() -> None:
        fields["txnNumber"] = Int64(fields["txnNumber"] + 1)
        fields.pop("recoveryToken", None)
        reply = first_client.user_a.command(statement | fields | {"startTransaction": True}, session=first_session)
        fields["recoveryToken"] = reply["recoveryToken"]
        first_client.admin.command({"commitTransaction": 1} | fields, session=first_session)

    is_committed = wait_until(lambda: capture_status(run_transaction) == "ok", SETUP_TIMEOUT_S)
    require_condition(is_committed, "the first commit succeeds")
    deployment.stop_nodes(deployment.list_nodes("store"))
    deployment.start_nodes(deployment.list_nodes("store"))
    statuses = []

    def repeat_commit() -> bool:
        command = {"commitTransaction": 1} | fields
        statuses.append(capture_status(second_client.admin.command, command, session=second_session))
        return not has_error_code(statuses[-1], None, 6, 133, 262)

    wait_until(repeat_commit, SETUP_TIMEOUT_S)
    return statuses[-1] == "ok", f"repeated commit: {statuses[-1]}"


@define_case(GROUP)
def check_repeated_commit_without_changes(cluster: Cluster) -> Verdict:
    """A successful read-only commit succeeds again through another front, after a restart of all stores."""
    return repeat_commit_after_restart(cluster, {"find": "entries"})


@define_case(GROUP)
def check_repeated_commit_without_changes_control(cluster: Cluster) -> Verdict:
    """The same holds for a commit with an insert."""
    return repeat_commit_after_restart(cluster, {"insert": "entries", "documents": [{}]})


class FrontShutdownListener(monitoring.CommandListener):
    """Delays the first `update` until the front that the driver has selected for it refuses new requests."""

    def __init__(self, cluster: Cluster, ports: list[int]) -> None:
        self.cluster, self.ports = cluster, ports
        self.has_sent_signal = False

    def extend_drain(self, port: int) -> None:
        """Keep a transaction with a write active at `port`, which extends that front's drain to 10 s."""
        client, stop_event = connect_to_port(self.cluster, port), threading.Event()
        session, entries = client.start_session(), client.user_a.entries
        session.start_transaction()
        capture_status(entries.insert_one, {}, session=session)

        def send_statements() -> None:
            while not stop_event.wait(0.05) and capture_status(entries.insert_one, {}, session=session) == "ok":
                pass

        threading.Thread(target=send_statements, daemon=True).start()
        self.cluster.cleanup.callback(stop_event.set)

    def started(self, event: monitoring.CommandStartedEvent) -> None:
        if event.command_name != "update" or self.has_sent_signal:
            return
        port = next(port for port in self.ports if port == event.connection_id[1])
        probe = connect_to_port(self.cluster, port, retryReads=False, serverSelectionTimeoutMS=500).user_a.entries
        wait_until(lambda: capture_status(probe.find_one) == "ok", SETUP_TIMEOUT_S)
        self.extend_drain(port)
        if port == self.ports[0]:
            signal_nodes(self.cluster, [f"{FIRST_REGION}-front-0"], signal.SIGTERM)
        else:
            self.cluster.processes[-1].terminate()
        self.has_sent_signal = True
        wait_until(lambda: capture_status(probe.find_one) != "ok", SETUP_TIMEOUT_S)

    def succeeded(self, event: monitoring.CommandSucceededEvent) -> None:
        pass

    def failed(self, event: monitoring.CommandFailedEvent) -> None:
        pass


def update_at_stopping_front(cluster: Cluster, is_retryable: bool) -> Verdict:
    cluster.create_database().entries.insert_one({"_id": 1, "count": 0})
    ports = start_second_front(cluster)
    listener = FrontShutdownListener(cluster, ports)
    client: MongoClient = MongoClient(build_uri(cluster, *ports), event_listeners=[listener])
    entries = cluster.cleanup.enter_context(client).user_a.entries
    update_documents = entries.update_one if is_retryable else entries.update_many
    status = capture_status(update_documents, {"_id": 1}, {"$inc": {"count": 1}})
    require_condition(listener.has_sent_signal, "the selected front gets SIGTERM")
    counts = capture_outcome(entries.distinct, "count")
    return (status, counts) == ("ok", [1]), f"update: {status}, {counts=}"


@define_case(GROUP)
def check_non_retryable_write_at_stopping_front(cluster: Cluster) -> Verdict:
    """An update_many succeeds although the front that the driver has selected, one of two, is stopping."""
    return update_at_stopping_front(cluster, is_retryable=False)


@define_case(GROUP)
def check_non_retryable_write_at_stopping_front_control(cluster: Cluster) -> Verdict:
    """The same holds for update_one, which is retryable."""
    return update_at_stopping_front(cluster, is_retryable=True)


def drop_collated_collection(cluster: Cluster, is_restored: bool) -> Verdict:
    """The schema version that the database cannot adopt lacks the collection's unique index."""
    pending_index = {"key": {"state": 1}, "name": "state"}
    _, entries = create_failed_adoption(cluster, UNIQUE_INDEX, pending_index, "restore" if is_restored else None)
    entries.insert_one({"name": "work"})
    status, document_count = capture_status(entries.drop), entries.count_documents({})
    return (status, document_count) == ("ok", 0), f"drop: {status}, {document_count=}"


@define_case(GROUP)
def check_collated_drop_beside_schema_error(cluster: Cluster) -> Verdict:
    """A restored database with a schemaError drops a collated collection that has a declared unique index."""
    return drop_collated_collection(cluster, is_restored=True)


@define_case(GROUP)
def check_collated_drop_beside_schema_error_control(cluster: Cluster) -> Verdict:
    """The same holds in a database that was not restored."""
    return drop_collated_collection(cluster, is_restored=False)


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
