"""A control command that the client's network delays does not take effect after a later command on the same name."""

import contextlib
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import pymongo
import pytest
from bson import Timestamp
from pymongo.errors import NetworkTimeout
from pymongo.monitoring import CommandFailedEvent, CommandListener, CommandStartedEvent, CommandSucceededEvent
from pymongo.server_description import ServerDescription

from audit_log import list_audit_records
from control import PASSWORD, create_user, expect_error
from harness import Client, Cluster, assert_promise, generate_name, poll_until, run_cluster, wait_until
from region_helpers import add_store, run_region, wait_until_ready

REGION = "us-east"
USER_EXISTS = 51003
USER_NOT_FOUND = 11
NAMESPACE_NOT_FOUND = 26
UNAUTHORIZED = 13
AUTHENTICATION_FAILED = 18
REAUTHENTICATION_REQUIRED = 391


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster([REGION], ["--set", "front.enable_test_commands=true"]) as running_cluster:
        yield running_cluster


def relay_bytes(
    source: socket.socket, target: socket.socket, held_text: bytes, release: threading.Event, driver_name: bytes
) -> None:
    """Holds a message that contains `held_text` until `release` is set. Does not relay the end of the connection."""
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if held_text and held_text in data:
                release.wait()
            target.sendall(data.replace(b"PyMongo", driver_name))


@contextlib.contextmanager
def delay_command(
    cluster: Cluster,
    database_name: str,
    command_name: str,
    value: object,
    driver_name: bytes = b"PyMongo",
    timeout_ms: int = 2000,
    **fields: Any,
) -> Iterator[None]:
    """Sends a command that times out, and delivers it to the front at the end of the block."""
    user, release = create_user(cluster.connect_client(), "root", "admin"), threading.Event()
    host, _, port = cluster.list_nodes("front")[0].address.rpartition(":")
    with contextlib.ExitStack() as cleanup:
        listener = cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))

        def accept_connections() -> None:
            with contextlib.suppress(OSError):
                while True:
                    downstream = cleanup.enter_context(listener.accept()[0])
                    upstream = cleanup.enter_context(socket.create_connection((host, int(port))))
                    for arguments in [(downstream, upstream, command_name.encode()), (upstream, downstream, b"")]:
                        threading.Thread(
                            target=relay_bytes, args=[*arguments, release, driver_name], daemon=True
                        ).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        client: Client = pymongo.MongoClient(
            *listener.getsockname(), username=user, password=PASSWORD, socketTimeoutMS=timeout_ms
        )
        with client, pytest.raises(NetworkTimeout):
            client[database_name].command(command_name, value, **fields)
        yield
        release.set()
        wait_until(lambda: list_audit_records(cluster, user=user), "the front has answered the delayed command")


def test_delayed_drop_spares_the_next_database_of_that_name(cluster: Cluster) -> None:
    database = cluster.create_database()
    with delay_command(cluster, database.name, "dropDatabase", 1):
        database.command("dropDatabase")
        database.client.admin.command("createDatabase", database.name, region=REGION)
        database.entries.insert_one({"_id": "new"})
        # Returns once every front has polled a later position of the catalog.
        database.client.admin.command("applySchema", generate_name(), collections={})
    assert database.entries.distinct("_id") == ["new"]


@pytest.mark.parametrize("timeout_ms", [200, 2000])
def test_delayed_drop_of_another_driver_spares_the_next_database(cluster: Cluster, timeout_ms: int) -> None:
    database = cluster.create_database()
    with delay_command(cluster, database.name, "dropDatabase", 1, b"Unknown", timeout_ms):
        database.command("dropDatabase")
        database.client.admin.command("createDatabase", database.name, region=REGION)
        database.client.admin.command("applySchema", generate_name(), collections={})
    assert database.name in database.client.list_database_names()


@pytest.mark.parametrize("driver_name", [b"PyMongo", b"Unknown"])
def test_delayed_bulk_creation_does_not_undo_a_later_drop(cluster: Cluster, driver_name: bytes) -> None:
    admin, user = cluster.connect_client().admin, generate_name("app")
    users = [{"user": user, "pwd": PASSWORD, "roles": []}]
    with delay_command(cluster, "admin", "createUsers", users, driver_name):
        admin.command("createUsers", users)
        admin.command("dropUser", user)
    assert not admin.command("usersInfo", user)["users"]


def test_briefly_delayed_creation_of_another_driver_does_not_undo_a_later_drop(cluster: Cluster) -> None:
    database = cluster.create_database()
    with delay_command(cluster, "admin", "createDatabase", database.name, b"Unknown", 200, region=REGION):
        database.command("dropDatabase")
    assert database.name not in database.client.list_database_names()


def test_delayed_change_of_a_region_is_not_made(cluster: Cluster) -> None:
    admin = cluster.connect_client(front_index=0).admin
    admin.command("ping")
    with delay_command(cluster, "admin", "configureRegion", REGION, minShards=2):
        admin.command("configureRegion", REGION, minShards=1)
    records = list_audit_records(cluster, command="configureRegion", outcome="ok")
    assert {record["user"] for record in records} == {"root"}


@pytest.mark.parametrize("command_name", ["configureRegion", "decommissionStore"])
def test_delayed_change_of_a_region_by_another_driver_is_not_made(command_name: str) -> None:
    with run_region("placement.replica_count=3") as cluster:
        admin = cluster.connect_client().admin
        admin.command("ping")
        if command_name == "configureRegion":
            delay = delay_command(cluster, "admin", command_name, REGION, b"Unknown", minShards=2)
        else:
            wait_until_ready(cluster, store := add_store(cluster))
            delay = delay_command(cluster, "admin", command_name, store, b"Unknown", region=REGION)
        with delay:
            admin.command("configureRegion", REGION, minShards=1)
        records = list_audit_records(cluster, command=command_name, outcome="ok")
        assert {record["user"] for record in records} <= {"root"}


def test_repeated_bulk_command_runs_each_item_once(cluster: Cluster) -> None:
    admin, idle_admin = cluster.connect_client().admin, cluster.connect_client(front_index=0).admin
    users = [{"user": generate_name("app"), "pwd": PASSWORD, "roles": []} for _ in range(3)]
    idle_admin.command("ping")
    admin.command("createUsers", users[1:])
    admin.command("dropUser", users[1]["user"])
    for expected_indexes in [2], [0, 1, 2]:
        reply = idle_admin.command("createUsers", users)
        assert [(error["index"], error["code"]) for error in reply["errors"]] == [
            (index, USER_EXISTS) for index in expected_indexes
        ]
        assert reply["n"] == len(users) - len(expected_indexes)


class RejectionListener(CommandListener):
    """Calls `callback` between error 391 and the driver's login."""

    def __init__(self, callback: Callable[[], object]) -> None:
        self.callback, self.rejection_count = callback, 0

    def started(self, event: CommandStartedEvent) -> None:
        pass

    def succeeded(self, event: CommandSucceededEvent) -> None:
        pass

    def failed(self, event: CommandFailedEvent) -> None:
        if event.failure.get("code") == REAUTHENTICATION_REQUIRED:
            self.rejection_count += 1
            self.callback()


def run_rejected_bulk_command(cluster: Cluster, user: str, callback: Callable[[list[str]], object]) -> dict[str, Any]:
    """Sends `createUsers` as `user` with 3 items, of which one may be late, and returns the reply.

    `callback` gets the names of the items between the rejection and the repetition.
    """
    names = [generate_name("app") for _ in range(3)]
    admin, listener = cluster.connect_client().admin, RejectionListener(lambda: callback(names))
    options = {"username": user, "password": PASSWORD, "serverSelectionTimeoutMS": 3000, "event_listeners": [listener]}
    idle_admin = cluster.connect_client(None, 0, **options).admin
    users = [{"user": name, "pwd": PASSWORD, "roles": []} for name in names]
    idle_admin.command("ping")
    admin.command("createUsers", users[:1])
    admin.command("dropUser", users[0]["user"])
    try:
        return dict(idle_admin.command("createUsers", users))
    finally:
        assert listener.rejection_count == 1


def list_existing_users(cluster: Cluster, names: list[str]) -> list[str]:
    return [name for name in names if cluster.connect_client().admin.command("usersInfo", name)["users"]]


@pytest.mark.parametrize("login_delay_s", [0, 2.5])
def test_no_item_of_a_bulk_command_runs_before_its_repetition(cluster: Cluster, login_delay_s: float) -> None:
    existing_names = []

    def inspect_users(names: list[str]) -> None:
        time.sleep(login_delay_s)
        existing_names.append(list_existing_users(cluster, names))

    reply = run_rejected_bulk_command(cluster, create_user(cluster.connect_client(), "root", "admin"), inspect_users)
    assert (existing_names, reply["n"], reply["errors"]) == ([[]], 3, [])


@pytest.mark.parametrize("change", [{"pwd": PASSWORD + "2"}, {"roles": []}], ids=["login", "repetition"])
def test_bulk_command_whose_repetition_is_rejected_has_no_effect(cluster: Cluster, change: dict[str, Any]) -> None:
    client, item_names = cluster.connect_client(), list[str]()
    user = create_user(client, "root", "admin")

    def revoke_credential(names: list[str]) -> None:
        item_names.extend(names)
        client.admin.command("updateUser", user, **change)
        # The front polls for revocations every 100 ms.
        time.sleep(1)

    with expect_error(AUTHENTICATION_FAILED if "pwd" in change else UNAUTHORIZED):
        run_rejected_bulk_command(cluster, user, revoke_credential)
    assert (len(item_names), list_existing_users(cluster, item_names)) == (3, [])


@pytest.mark.usefixtures("use_unknown_driver")
def test_other_driver_gets_133_only_for_the_late_items_of_a_bulk_command(cluster: Cluster) -> None:
    idle_admin, names = cluster.connect_client(front_index=0).admin, [generate_name() for _ in range(2)]
    idle_admin.command("ping")
    other_client = cluster.connect_client()
    other_client.admin.command("createDatabase", names[0], region=REGION)
    other_client[names[0]].command("dropDatabase")
    for expected_errors in [(names[0], 133)], []:
        reply = idle_admin.command("createDatabases", names, region=REGION)
        assert [(error["name"], error["code"]) for error in reply["errors"]] == expected_errors


@pytest.mark.parametrize("driver_name", ["PyMongo", "Unknown"])
def test_changes_of_a_region_by_alternating_clients_succeed(cluster: Cluster, driver_name: str) -> None:
    with mock.patch.dict(pymongo.pool_options._METADATA["driver"], name=driver_name):
        clients = [cluster.connect_client(front_index=0) for _ in range(2)]
    for client in clients * 2:
        assert client.admin.command("configureRegion", REGION, minShards=1)["ok"]


@pytest.fixture
def use_unknown_driver(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(pymongo.pool_options._METADATA, "driver", {"name": "Unknown", "version": "1.0"})


class FrontSelector:
    """A `server_selector` that sends each command of `client` to the front that `run_command` names."""

    def __init__(self, cluster: Cluster) -> None:
        self.ports = [int(node.address.rpartition(":")[2]) for node in cluster.list_nodes("front")]
        self.front_index = 0
        self.client = cluster.connect_client(server_selector=self.select_servers)

    def select_servers(self, servers: list[ServerDescription]) -> list[ServerDescription]:
        return [server for server in servers if server.address[1] == self.ports[self.front_index]]

    def run_command(self, front_index: int, database_name: str, command: dict[str, Any]) -> None:
        self.front_index = front_index
        self.client[database_name].command(command)


@pytest.mark.usefixtures("use_unknown_driver")
def test_other_driver_is_not_rejected_after_its_own_commands_on_other_connections(cluster: Cluster) -> None:
    selector, name = FrontSelector(cluster), generate_name()
    # The next test covers a reply between two commands, such as that of a new connection's handshake.
    for front_index in 0, 1:
        selector.run_command(front_index, "admin", {"ping": 1})
    for _ in range(10):
        selector.run_command(0, "admin", {"createDatabase": name, "region": REGION})
        selector.run_command(1, name, {"dropDatabase": 1})
    assert {record["outcome"] for record in list_audit_records(cluster, database=name)} == {"ok"}


@pytest.mark.known_issue("a reply of a later second replaces the client's catalog position", is_deterministic=False)
@pytest.mark.usefixtures("use_unknown_driver")
def test_other_driver_is_not_rejected_after_a_reply_of_a_front_that_lacks_its_command(cluster: Cluster) -> None:
    """The `ping` must reach the second front after a change of the second, and before that front's next poll."""
    selector, name = FrontSelector(cluster), generate_name()

    def is_drop_rejected() -> bool:
        selector.run_command(0, "admin", {"createDatabase": name, "region": REGION})
        for _ in range(10):
            selector.run_command(1, "admin", {"ping": 1})
        selector.run_command(1, name, {"dropDatabase": 1})
        return bool(list_audit_records(cluster, database=name, outcome="FailedToSatisfyReadPreference"))

    assert_promise(not poll_until(is_drop_rejected, 10, 0), "dropDatabase got 133 after the client's createDatabase")


@pytest.mark.usefixtures("use_unknown_driver")
def test_other_driver_with_backpressure_repeats_a_rejected_drop(cluster: Cluster) -> None:
    idle_client = cluster.connect_client(front_index=0)
    idle_client.admin.command("ping")
    name = cluster.create_database().name
    idle_client[name].command("dropDatabase")
    assert name not in idle_client.list_database_names()
    assert list_audit_records(cluster, database=name, outcome="FailedToSatisfyReadPreference")


@pytest.mark.usefixtures("use_unknown_driver")
def test_other_driver_is_not_rejected_for_a_command_that_changes_nothing(cluster: Cluster) -> None:
    name = generate_name()
    commands: list[tuple[str, dict[str, Any], int | None]] = [
        ("admin", {"createDatabase": name, "region": REGION}, None),
        ("admin", {"moveDatabase": name, "toRegion": REGION}, None),
        ("admin", {"cancelMove": name}, None),
        (name, {"dropDatabase": 1}, NAMESPACE_NOT_FOUND),
        ("admin", {"applySchema": name, "collections": {}}, None),
        ("admin", {"createUser": name, "pwd": PASSWORD, "roles": []}, USER_EXISTS),
        ("admin", {"dropUser": name}, USER_NOT_FOUND),
    ]
    idle_clients = [cluster.connect_client(front_index=0, maxAdaptiveRetries=0) for _ in commands]
    for idle_client in idle_clients:
        idle_client.admin.command("ping")
    for idle_client, (database_name, command, expected_code) in zip(idle_clients, commands, strict=True):
        cluster.connect_client()[database_name].command(command)
        assert idle_client[database_name].command(command, check=False).get("code") == expected_code, command


@pytest.mark.usefixtures("use_unknown_driver")
def test_other_driver_is_not_rejected_after_a_reply_of_a_front_whose_clock_is_ahead(cluster: Cluster) -> None:
    creator, dropper = (cluster.connect_client(front_index=0, maxAdaptiveRetries=0) for _ in range(2))
    name, cluster_time = generate_name(), dropper.admin.command("ping")["$clusterTime"]
    cluster_time = {**cluster_time, "clusterTime": Timestamp(cluster_time["clusterTime"].time + 60, 1)}
    with creator.start_session() as first_session, dropper.start_session() as second_session:
        first_session.advance_cluster_time(cluster_time)
        creator.admin.command("createDatabase", name, region=REGION, session=first_session)
        assert first_session.cluster_time is not None
        second_session.advance_cluster_time(first_session.cluster_time)
        dropper[name].command("dropDatabase", session=second_session)
    assert name not in creator.list_database_names()


def test_delayed_drop_spares_a_user_that_was_updated_since(cluster: Cluster) -> None:
    client = cluster.connect_client()
    user = create_user(client, "read", "user_*")
    with delay_command(cluster, "admin", "dropUser", user):
        client.admin.command("updateUser", user, pwd="new password")
    assert client.admin.command("usersInfo", user)["users"]


def test_repetition_succeeds_although_another_command_runs_during_the_login(cluster: Cluster) -> None:
    admin, slow_admin = (cluster.connect_client(front_index=0, appname=name).admin for name in ("fast", "slow"))
    command = {"createDatabase": generate_name(), "region": REGION}
    slow_admin.command(command)
    admin.command(command)
    delay = {"failCommands": ["saslStart"], "appName": "slow", "blockConnection": True, "blockTimeMS": 3000}
    admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data=delay)
    with ThreadPoolExecutor() as executor:
        reply = executor.submit(lambda: slow_admin.command(command))
        while not reply.done():
            admin.command(command)
    assert reply.result()["region"] == REGION


def test_driver_repeats_commands_that_follow_those_of_other_clients(cluster: Cluster) -> None:
    name, clients = generate_name(), [cluster.connect_client() for _ in range(8)]

    def create_database(client: Client) -> list[str]:
        return [client.admin.command("createDatabase", name, region=REGION)["region"] for _ in range(3)]

    with ThreadPoolExecutor(len(clients)) as executor:
        assert list(executor.map(create_database, clients)) == [[REGION] * 3] * len(clients)
    assert list_audit_records(cluster, command="createDatabase", outcome="ReauthenticationRequired")
