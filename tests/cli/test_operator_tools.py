# mypy: disable-error-code="misc, var-annotated"
"""Checks the outcomes of the operator's tools and procedures.

The upgrade tests need the executable of release 0.1.0 in the environment variable HEARTHDB_0_1_0.
"""

import os
import signal
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pymongo
import pytest
from pymongo.collection import Collection

from documents import get_time
from harness import PASSWORD, REGIONS, REPOSITORY_DIRECTORY, Cluster, Document, poll_until, require_condition
from outcomes import capture_outcome, capture_status, is_rejection
from scenarios.operations import (
    FRONT,
    create_databases,
    create_deployment,
    read_ids,
    replace_initial_stores,
    require_success,
    restart_in_turn,
)

UNIQUE_INDEX = {"key": {"email": 1}, "name": "by_email", "unique": True}
DAY_S = 86_400
TTL_INDEX = {"key": {"created_at": 1}, "name": "retention", "expireAfterSeconds": 30 * DAY_S}


@pytest.mark.slow
@pytest.mark.parametrize("erases_disks", [True, False], ids=["trigger", "control"])
def test_reinstalled_initial_stores(small_cluster: Cluster, erases_disks: bool) -> None:
    """Decommissioned initial stores that start on empty disks do not found the region again: all fronts agree.

    Control: the same holds if those stores start on their old disks.
    """
    deployment = create_deployment(small_cluster)
    client, names = deployment.create_client(), [f"user_{index}" for index in range(4)]
    create_databases(client, names)
    initial_members = replace_initial_stores(deployment)
    if erases_disks:
        deployment.erase_disks(initial_members)
    deployment.start_nodes(initial_members)
    time.sleep(5)
    restart_in_turn(deployment, deployment.list_nodes("catalog"))
    second_front = deployment.define_front(REGIONS[0], 1)
    deployment.start_node(second_front)
    deployment.wait_until_ready(second_front, 15)
    del deployment.arguments[FRONT]
    second_client = deployment.create_client()
    old_reads = [read_ids(second_client[name].entries) for name in names]
    status_code = deployment.run_cli("status", "--check").returncode
    with pymongo.timeout(20):
        statuses = [
            capture_status(second_client.drop_database, names[0]),
            capture_status(second_client.admin.command, "createDatabase", names[0], region=REGIONS[0]),
            capture_status(second_client[names[0]].entries.insert_one, {"_id": "second front"}),
            capture_status(client[names[0]].entries.insert_one, {"_id": "first front"}),
        ]
    new_reads = [read_ids(reader[names[0]].entries) for reader in (client, second_client)]
    is_correct = old_reads == [[name] for name in names] and new_reads == [["first front", "second front"]] * 2
    assert is_correct, (
        f"a new front reads {old_reads}, and status --check exits {status_code} there; drop, create and two inserts "
        f"return {statuses}; then the two fronts read {new_reads}"
    )


@pytest.mark.slow
@pytest.mark.parametrize("restarts_front", [False, True], ids=["trigger", "control"])
def test_front_of_previous_cluster(small_cluster: Cluster, restarts_front: bool) -> None:
    """A front that keeps running while a cluster with another cluster_id replaces its own rejects or routes correctly.

    Control: a front that is restarted with the new cluster routes correctly, and rejects a user of the previous one.
    """
    deployment = create_deployment(small_cluster)
    client, names = deployment.create_client(), [f"user_{index:02}" for index in range(24)]
    # A restore creates the databases in about the order of their names, which differs from this order.
    create_databases(client, names[6:] + names[:6])
    backup_path = deployment.directory / "cluster.backup"
    require_success(deployment, "backup", "--all", "--concurrency", 1, "--output", backup_path)
    client.admin.command("createUser", "app", pwd=PASSWORD, roles=[{"role": "readWrite", "db": names[0]}])
    application = deployment.create_client(username="app", password=PASSWORD)
    require_condition(read_ids(application[names[0]].entries) == names[:1], "the user reads its database")
    nodes = deployment.list_nodes("store") + deployment.list_nodes("catalog")
    deployment.stop_nodes(nodes)
    deployment.erase_disks(nodes)
    time.sleep(12)
    deployment.cluster_id = "pulsewell-2"
    deployment.write_configuration()
    if restarts_front:
        deployment.stop_nodes([FRONT])
        deployment.start_node(FRONT)
    del deployment.arguments[FRONT]
    deployment.start_nodes([*nodes, deployment.define_front(REGIONS[0], 1)])
    deployment.run_init()
    require_condition(deployment.wait_until_healthy(), "the new cluster is healthy")
    require_success(deployment, "restore", "--concurrency", 1, "--input", backup_path)
    deployment.wait_until_ready(FRONT, 10)
    reads = {name: read_ids(client[name].entries, 1) for name in names}
    misrouted = {name: ids for name, ids in reads.items() if isinstance(ids, list) and ids != [name]}
    user_read = read_ids(application[names[0]].entries)
    assert not misrouted and isinstance(user_read, str), (
        f"{len(misrouted)} of {len(names)} databases return another one's documents, such as "
        f"{list(misrouted.items())[:2]}; a user that the new cluster lacks reads {user_read} from {names[0]}"
    )


def describe_collection(collection: Collection[Document]) -> dict[str, Any]:
    indexes = {index["name"]: index.get("expireAfterSeconds") for index in collection.list_indexes()}
    has_validator = "validator" in collection.options()
    return {"document_count": collection.count_documents({}), "has_validator": has_validator, "indexes": indexes}


def insert_old_entries(collection: Collection[Document]) -> None:
    collection.insert_many([{"email": index, "created_at": get_time(-90 * DAY_S)} for index in range(100)])


@pytest.mark.slow
@pytest.mark.parametrize("is_during_backup", [True, False], ids=["trigger", "control"])
def test_schema_change_during_backup(small_cluster: Cluster, is_during_backup: bool) -> None:
    """After applySchema during a backup, a new cluster gets a database's documents, validator and indexes of one
    snapshot.

    Control: the same holds if applySchema precedes the backup.
    """
    admin, path = small_cluster.client.admin, small_cluster.temporary_directory / "cluster.backup"
    admin.command("applySchema", "journal", collections={"entries": {"indexes": [TTL_INDEX]}})
    names = [f"user_{index:05}" for index in range(10_000)]
    admin.command("createDatabases", names, region=REGIONS[0], schema="journal")
    arguments = ("backup", "--all", "--concurrency", 1, "--output", path, "--dir", small_cluster.directory)
    backup = small_cluster.start_process(*arguments) if is_during_backup else None
    time.sleep(0.5)
    declaration = {"validator": {"email": {"$exists": True}}, "indexes": [UNIQUE_INDEX]}
    admin.command("applySchema", "journal", collections={"entries": declaration})
    insert_old_entries(small_cluster.client[names[-1]].entries)
    backup = backup or small_cluster.start_process(*arguments)
    require_condition(backup.wait(120) == 0, "the backup succeeds")
    require_condition("documents: 100\n" in small_cluster.read_output(0), "the backup holds the documents")
    expected = describe_collection(small_cluster.client[names[-1]].entries)
    deployment = create_deployment(small_cluster)
    result = deployment.run_cli("restore", "--input", path)
    actual = capture_outcome(describe_collection, deployment.create_client()[names[-1]].entries)
    assert actual == expected, f"exit code {result.returncode}, stderr={result.stderr!r}; {expected} became {actual}"


def compare_after_restore(cluster: Cluster, collection: Collection[Document], *options: str) -> tuple[bool, str]:
    path, expected = cluster.temporary_directory / "cluster.backup", describe_collection(collection)
    cluster.run_cli("backup", "--all", "--output", path)
    status = cluster.run_cli("restore", "--drop", "--input", path, *options, check=False)
    actual = describe_collection(collection)
    return status == "ok" and actual == expected, f"restore: {status}; {expected} became {actual}"


@pytest.mark.slow
@pytest.mark.parametrize("has_schema", [True, False], ids=["trigger", "control"])
def test_restore_of_extended_retention(small_cluster: Cluster, has_schema: bool) -> None:
    """collMod of the expireAfterSeconds of a schema's index is rejected, or a restore keeps it and the documents.

    Control: a restore keeps the expireAfterSeconds that collMod gave an index from createIndexes.
    """
    indexes = [TTL_INDEX] if has_schema else []
    small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})
    database = small_cluster.create_named_database(schema="journal")
    if not has_schema:
        database.command("createIndexes", "entries", indexes=[TTL_INDEX])
    change = {"name": TTL_INDEX["name"], "expireAfterSeconds": 365 * DAY_S}
    if (status := capture_status(database.command, "collMod", "entries", index=change)) != "ok":
        assert has_schema and is_rejection(status), f"collMod: {status}"
        return
    insert_old_entries(database.entries)
    is_correct, description = compare_after_restore(small_cluster, database.entries)
    assert is_correct, description


def add_own_index_to_schema(cluster: Cluster, index: dict[str, Any]) -> Collection[Document]:
    """Return a collection with its own index day_1, whose schema then gets a version that adds `index`."""
    admin = cluster.client.admin
    admin.command("applySchema", "journal", collections={"entries": {"indexes": [UNIQUE_INDEX]}})
    entries = cluster.create_named_database(schema="journal").entries
    entries.insert_one({"email": "ada@example.com", "day": 1})
    entries.create_index("day")
    admin.command("applySchema", "journal", collections={"entries": {"indexes": [UNIQUE_INDEX, index]}})
    return entries


@pytest.mark.slow
@pytest.mark.parametrize(
    "index",
    [{"key": {"day": 1}, "name": "day_1", "sparse": True}, {"key": {"day": 1}, "name": "day_1"}],
    ids=["trigger", "control"],
)
def test_restore_with_conflicting_index_name(small_cluster: Cluster, index: dict[str, Any]) -> None:
    """A database whose own index has the name of a newer schema version's index keeps its unique index in a restore.

    Control: the same holds if the two indexes are equal.
    """
    entries = add_own_index_to_schema(small_cluster, index)
    require_condition(capture_status(entries.insert_one, {"email": "ada@example.com"}) != "ok", "by_email is unique")
    is_equal, description = compare_after_restore(small_cluster, entries)
    status = capture_status(entries.insert_one, {"email": "ada@example.com"})
    assert is_equal and status != "ok", f"{description}; insert of a duplicate: {status}"


@pytest.mark.slow
@pytest.mark.parametrize("index_name", ["by_day", "day_1"], ids=["trigger", "control"])
def test_restore_of_equivalent_indexes(small_cluster: Cluster, index_name: str) -> None:
    """A database that has an index of its own and an equivalent one of its schema can be restored.

    Control: the same holds if both have one name.
    """
    index, path = {"key": {"day": 1}, "name": index_name}, small_cluster.temporary_directory / "cluster.backup"
    entries = add_own_index_to_schema(small_cluster, index)
    entries.insert_one({"email": "bob@example.com"})
    small_cluster.run_cli("backup", "--all", "--output", path)
    copy_status = small_cluster.run_cli(
        "restore", "user_a", "--as", "copy", "--without-schemas", "--input", path, check=False
    )
    small_cluster.client.drop_database("user_a")
    indexes = [UNIQUE_INDEX, index, {"key": {"phone": 1}, "name": "by_phone", "unique": True}]
    small_cluster.client.admin.command("applySchema", "journal", collections={"entries": {"indexes": indexes}})
    status = small_cluster.run_cli("restore", "user_a", "--input", path, check=False)
    counts = [
        len(ids) if isinstance(ids, list) else ids
        for ids in map(read_ids, [small_cluster.client["copy"].entries, entries])
    ]
    assert counts == [2, 2], f"--without-schemas: {copy_status}; under a violated index: {status}; documents: {counts}"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("pattern", "locale"), [(r"^[\w-.]+@", "en_GB"), (r"^[\w.-]+@", "en")], ids=["trigger", "control"]
)
def test_restore_of_upgraded_definitions(small_cluster: Cluster, pattern: str, locale: str) -> None:
    """Backups from before and after the upgrade restore databases with a [\\w-.] validator or an en_GB schema index.

    Control: the same holds with [\\w.-] and en.
    """
    deployment = create_deployment(small_cluster, binary=os.path.abspath(os.environ["HEARTHDB_0_1_0"]))
    client, validator = deployment.create_client(), {"$jsonSchema": {"properties": {"email": {"pattern": pattern}}}}
    index = {**UNIQUE_INDEX, "collation": {"locale": locale, "strength": 2}}
    for name, declaration in [
        ("schema_validator", {"validator": validator}),
        ("schema_collation", {"indexes": [index]}),
    ]:
        client.admin.command("applySchema", name, collections={"entries": declaration})
        client.admin.command("createDatabase", name, region=REGIONS[0], schema=name)
    client.admin.command("createDatabase", "own_validator", region=REGIONS[0])
    client.own_validator.create_collection("entries", validator=validator)
    names = ["own_validator", "schema_validator", "schema_collation"]
    for name in names:
        client[name].entries.insert_one({"_id": 1, "email": "ada@example.com"})
    paths: list[Path] = [deployment.directory / name for name in ("before_upgrade", "after_upgrade")]
    require_success(deployment, "backup", "--all", "--output", paths[0])
    deployment.stop_nodes((), signal.SIGTERM)
    deployment.binary = small_cluster.binary
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the upgraded cluster is healthy")
    require_success(deployment, "backup", "--all", "--output", paths[1])
    outcomes = {}
    for port_offset, path in zip((700, 800), paths, strict=True):
        target = create_deployment(small_cluster, port_offset=port_offset)
        result, target_client = target.run_cli("restore", "--input", path), target.create_client()
        outcomes[path.name] = [name for name in names if read_ids(target_client[name].entries) != [1]]
    assert not any(outcomes.values()), f"not restored: {outcomes}; stderr={result.stderr[:200]!r}"


@pytest.mark.slow
@pytest.mark.parametrize("replaces_stores", [True, False], ids=["trigger", "control"])
def test_front_restart_after_store_replacement(small_cluster: Cluster, replaces_stores: bool) -> None:
    """After the initial stores are replaced, a front that restarts while the catalog is down serves.

    Control: the same holds on the initial stores.
    """
    deployment = create_deployment(small_cluster)
    create_databases(deployment.create_client(), ["user_a"])
    if replaces_stores:
        replace_initial_stores(deployment)
    deployment.stop_nodes(deployment.list_nodes("catalog"))
    restart_in_turn(deployment, [FRONT])
    deployment.wait_until_ready(FRONT, 45)
    ids = read_ids(deployment.create_client().user_a.entries, 10)
    description = f"read: {ids}; /ready: {deployment.get_readiness(FRONT)}"
    assert ids == ["user_a"], description


@pytest.mark.slow
@pytest.mark.parametrize("adds_region", [True, False], ids=["trigger", "control"])
def test_add_region_during_outage(small_cluster: Cluster, adds_region: bool) -> None:
    """add-region while one of three regions is down is rejected or succeeds, and the other two keep serving.

    Control: without add-region the other two keep serving.
    """
    deployment = create_deployment(small_cluster, region_count=3)
    client = deployment.create_client(REGIONS[1])
    create_databases(client, ["user_a"], REGIONS[1])
    deployment.stop_nodes([*deployment.list_nodes(REGIONS[0]), "catalog-0"])
    time.sleep(12)
    require_condition(read_ids(client.user_a.entries) == ["user_a"], "two of three regions serve")
    exit_code = None
    if adds_region:
        names = deployment.define_region("us-west")
        deployment.write_configuration()
        deployment.start_nodes(names)
        arguments = ("--config", deployment.configuration_path, "--uri", deployment.get_uri(REGIONS[1]))
        exit_code = deployment.run_cli("add-region", "us-west", *arguments).returncode
        deployment.stop_nodes(names)
    time.sleep(15)
    ids = read_ids(client.user_a.entries)
    assert ids == ["user_a"], f"add-region exits {exit_code}; 15 s later a read in {REGIONS[1]} returns {ids}"


@pytest.mark.slow
@pytest.mark.parametrize("role", ["catalog", "store"], ids=["trigger", "control"])
def test_status_with_dead_catalog_node(small_cluster: Cluster, role: str) -> None:
    """status --check fails while a catalog node is dead.

    Control: status --check fails while a store is dead.
    """
    is_healthy = poll_until(lambda: small_cluster.run_cli("status", "--check", check=False) == "ok", 30, 0.5)
    require_condition(is_healthy, "the cluster is healthy")
    name = next(node.name for node in small_cluster.list_nodes() if role in node.name)
    small_cluster.kill_running_nodes(name)
    time.sleep(20)
    status = small_cluster.run_cli("status", "--check", check=False)
    assert status != "ok", f"20 s after the kill of {name}: {status}"


@pytest.mark.slow
@pytest.mark.parametrize("duration_s", [4, 0.5], ids=["trigger", "control"])
def test_stopping_front_finishes_transaction(small_cluster: Cluster, duration_s: float) -> None:
    """A front that gets SIGTERM finishes an open transaction that runs for 4 s more.

    Control: the same holds for 0.5 s.
    """
    small_cluster.create_named_database()
    client = small_cluster.connect_client(serverSelectionTimeoutMS=1000)
    with client.start_session() as session:
        session.start_transaction()
        status = capture_status(client.user_a.entries.insert_one, {}, session=session)
        os.kill(small_cluster.get_node(FRONT).pid, signal.SIGTERM)
        start_time = time.monotonic()
        while status == "ok" and time.monotonic() - start_time < duration_s:
            time.sleep(0.1)
            status = capture_status(client.user_a.entries.insert_one, {}, session=session)
        elapsed_s = time.monotonic() - start_time
        status = capture_status(session.commit_transaction) if status == "ok" else status
    assert status == "ok", f"{elapsed_s:.1f} s after SIGTERM: {status}"


@pytest.mark.parametrize(
    "signal_number",
    [
        pytest.param(signal.SIGSTOP, id="trigger", marks=pytest.mark.manual),
        pytest.param(signal.SIGKILL, id="control", marks=pytest.mark.slow),
    ],
)
def test_backup_with_silent_front(small_cluster: Cluster, signal_number: int) -> None:
    """A backup finishes or fails if one of its two fronts stops answering without closing its connections.

    Control: the same holds if that front is killed.
    """
    deployment = create_deployment(small_cluster, front_count=2)
    names = [f"user_{index}" for index in range(10_000)]
    deployment.create_client().admin.command("createDatabases", names, region=REGIONS[0])
    backup = deployment.start_cli("backup", "--all", "--concurrency", 2, "--output", deployment.directory / "backup")
    time.sleep(0.3)
    require_condition(backup.poll() is None, "the backup is running")
    deployment.processes["us-east-front-1"].send_signal(signal_number)
    has_exited = poll_until(lambda: backup.poll() is not None, 200)
    print(f"exit code {backup.poll()}" if has_exited else "still running after 200 s")
    assert has_exited


@pytest.mark.slow
@pytest.mark.parametrize("follows_unit", [True, False], ids=["trigger", "control"])
def test_superseded_store_under_systemd(small_cluster: Cluster, follows_unit: bool) -> None:
    """Under the packaged unit's restart policy, a replaced store that resumes leaves its replacement serving.

    Control: the same holds without restarts.
    """
    lines = (REPOSITORY_DIRECTORY / "packaging/hearthdb@.service").read_text().splitlines()
    final_codes = [
        "0",
        *(
            code
            for line in lines
            if line.startswith("RestartPreventExitStatus=")
            for code in line.partition("=")[2].split()
        ),
    ]
    deployment = create_deployment(small_cluster)
    name = deployment.define_joining_store(REGIONS[0], "us-east-store-3")
    deployment.start_node(name)
    time.sleep(5)
    require_condition(deployment.wait_until_healthy(), f"{name} has joined")
    deployment.processes[name].send_signal(signal.SIGSTOP)
    time.sleep(3)
    replacement = deployment.define_joining_store(REGIONS[0], "replacement")
    deployment.arguments[replacement] = [
        name if item == replacement else item for item in deployment.arguments[replacement]
    ]
    deployment.start_node(replacement)
    require_condition(
        deployment.wait_until_ready(replacement) and deployment.wait_until_healthy(), "the replacement serves"
    )
    deployment.processes[name].send_signal(signal.SIGCONT)
    restarts = []
    for _ in range(30):
        time.sleep(1)
        for node in (name, replacement):
            exit_code = deployment.processes[node].poll()
            if follows_unit and exit_code is not None and str(exit_code) not in final_codes:
                restarts.append(f"{node} after exit code {exit_code}")
                deployment.start_node(node)
    readiness, status_code = deployment.get_readiness(replacement), deployment.run_cli("status", "--check").returncode
    is_correct = readiness[0] == 200 and status_code == 0 and not any(item.startswith(replacement) for item in restarts)
    assert is_correct, (
        f"restarts: {restarts[:4]}; the replacement's /ready: {readiness}; status --check exits {status_code}"
    )


@pytest.mark.slow
@pytest.mark.parametrize("is_decommissioning", [True, False], ids=["trigger", "control"])
def test_readiness_of_decommissioning_store(small_cluster: Cluster, is_decommissioning: bool) -> None:
    """A store that is being decommissioned answers 503 while its voting replicas have no leader.

    Control: the same holds for any other store.
    """
    deployment = create_deployment(small_cluster)
    name = deployment.define_joining_store(REGIONS[0], "us-east-store-3")
    deployment.start_node(name)
    time.sleep(5)
    require_condition(deployment.wait_until_healthy(), f"{name} has joined")
    # The pause stands in for replica copies that take minutes.
    deployment.processes[name].send_signal(signal.SIGSTOP)
    if is_decommissioning:
        require_success(deployment, "decommission-store", "us-east-store-0", "--region", REGIONS[0])
    time.sleep(8)
    deployment.stop_nodes(["us-east-store-1", "us-east-store-2"])
    time.sleep(8)
    readiness = deployment.get_readiness("us-east-store-0")
    assert readiness[0] == 503, f"/ready of the only running store: {readiness}"


@pytest.mark.slow
@pytest.mark.parametrize("has_duplicate", [True, False], ids=["trigger", "control"])
def test_restore_under_removed_validator(small_cluster: Cluster, has_duplicate: bool) -> None:
    """A restored database that violated its schema's index loses the validator that the current version has removed.

    Control: the same holds for one that violated no index.
    """
    admin, path = small_cluster.client.admin, small_cluster.temporary_directory / "cluster.backup"
    admin.command("applySchema", "journal", collections={"entries": {"validator": {"mood": {"$exists": True}}}})
    entries = small_cluster.create_named_database(schema="journal").entries
    entries.insert_many(
        [{"_id": 1, "email": "a", "mood": 1}, {"_id": 2, "email": "a" if has_duplicate else "b", "mood": 1}]
    )
    small_cluster.run_cli("backup", "user_a", "--output", path)
    admin.command("applySchema", "journal", collections={"entries": {"indexes": [UNIQUE_INDEX]}})
    small_cluster.run_cli("restore", "--drop", "--input", path)
    entries.delete_one({"_id": 2})
    require_condition(poll_until(lambda: "by_email" in entries.index_information(), 20), "version 2 is adopted")
    status = capture_status(entries.insert_one, {"email": "c"})
    assert status == "ok", f"insert without mood on version 2: {status}"


@pytest.mark.slow
@pytest.mark.parametrize("store_count", [2, 0], ids=["trigger", "control"])
def test_status_with_full_disks(small_cluster: Cluster, store_count: int) -> None:
    """status --check fails while two of three stores are below storage.min_free_disk_bytes.

    Control: status --check succeeds while no store is.
    """
    deployment = create_deployment(small_cluster)
    for name in deployment.list_nodes("store")[:store_count]:
        deployment.stop_nodes([name], signal.SIGTERM)
        deployment.start_node(name, "--set", f"storage.min_free_disk_bytes={10**15}")
        deployment.wait_until_ready(name)
        time.sleep(5)
    is_healthy = deployment.wait_until_healthy(15)
    full_count = deployment.run_cli("status").stdout.count("free disk space")
    assert is_healthy == (store_count == 0), f"{full_count} stores wait for free disk space; is_healthy={is_healthy}"


@pytest.mark.slow
@pytest.mark.parametrize("is_override_first", [True, False], ids=["trigger", "control"])
def test_upgrade_after_catalog_override(small_cluster: Cluster, is_override_first: bool) -> None:
    """Catalog nodes that --lost-nodes dropped on 0.1.0 vote again after the upgrade.

    Control: the same holds if the override follows the upgrade.
    """
    deployment = create_deployment(small_cluster, binary=os.path.abspath(os.environ["HEARTHDB_0_1_0"]))
    lost_nodes = ["catalog-0", "catalog-1"]

    def upgrade_nodes() -> None:
        deployment.stop_nodes()
        deployment.binary = small_cluster.binary
        deployment.start_nodes()

    def override_quorum() -> None:
        deployment.stop_nodes(deployment.list_nodes("catalog"))
        deployment.erase_disks(lost_nodes)
        deployment.start_survivor("catalog-2", lost_nodes)
        require_condition(deployment.wait_until_ready("catalog-2"), "the override elects a leader")
        deployment.start_nodes(lost_nodes)

    for run_step in (override_quorum, upgrade_nodes) if is_override_first else (upgrade_nodes, override_quorum):
        run_step()
        deployment.wait_until_healthy(20)
    is_ready = poll_until(lambda: all(deployment.get_readiness(name)[0] == 200 for name in lost_nodes), 45)
    status_code = deployment.run_cli("status", "--check").returncode
    description = f"/ready of catalog-0: {deployment.get_readiness('catalog-0')}; status --check exits {status_code}"
    assert is_ready, description


def start_store_with_invalid_values(cluster: Cluster, settings: Sequence[str]) -> None:
    deployment, name, exit_codes = create_deployment(cluster), "us-east-store-0", {}
    for setting in settings:
        deployment.stop_nodes([name])
        process = deployment.start_node(name, "--set", setting)
        poll_until(lambda process=process: process.poll() is not None, 5)
        exit_codes[setting] = process.poll()
    assert all(code in (2, None) for code in exit_codes.values()), f"exit codes: {exit_codes}"


@pytest.mark.slow
def test_exit_code_of_invalid_values(small_cluster: Cluster) -> None:
    """A store that cannot run with a value of [storage] or [raft_log] exits with 2, which systemd does not restart."""
    settings = ["storage.memory_budget_bytes=2048", "storage.purge_period_seconds=0", "raft_log.max_segment_bytes=0"]
    start_store_with_invalid_values(small_cluster, settings)


@pytest.mark.slow
def test_exit_code_of_invalid_values_control(small_cluster: Cluster) -> None:
    """The same holds for [placement] and [runtime]."""
    start_store_with_invalid_values(small_cluster, ["placement.max_shard_bytes=0", "runtime.read_threads=0"])


@pytest.mark.slow
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le"], ids=["trigger", "control"])
def test_name_list_with_mixed_encodings(small_cluster: Cluster, encoding: str) -> None:
    """A UTF-16 name list with a line appended in UTF-8 is rejected, or gives the intended names.

    Control: the same holds for a line appended in UTF-16.
    """
    path = small_cluster.temporary_directory / "names.txt"
    path.write_bytes("user_41\r\n".encode("utf-16") + "user_42\n".encode(encoding))
    status = small_cluster.run_cli("create-database", "--file", path, "--region", REGIONS[0], check=False)
    names = small_cluster.client.list_database_names()
    is_correct = names == ["user_41", "user_42"] or (status != "ok" and set(names) <= {"user_41"})
    assert is_correct, f"{status}; databases: {names!a}"


@pytest.mark.slow
@pytest.mark.parametrize("changes_schema", [True, False], ids=["trigger", "control"])
def test_extended_retention_after_schema_change(small_cluster: Cluster, changes_schema: bool) -> None:
    """collMod of a schema's TTL index is rejected, or a version that only adds a collection keeps the documents.

    Control: the same holds if applySchema repeats the definition.
    """
    collections = {"entries": {"indexes": [TTL_INDEX]}}
    small_cluster.client.admin.command("applySchema", "journal", collections=collections)
    database = small_cluster.create_named_database(schema="journal")
    change = {"name": TTL_INDEX["name"], "expireAfterSeconds": 365 * DAY_S}
    if (status := capture_status(database.command, "collMod", "entries", index=change)) != "ok":
        assert is_rejection(status), f"collMod: {status}"
        return
    insert_old_entries(database.entries)
    expected = describe_collection(database.entries)
    additions = {"habits": {}} if changes_schema else {}
    small_cluster.client.admin.command("applySchema", "journal", collections={**collections, **additions})
    actual = describe_collection(database.entries)
    assert actual == expected, f"{expected} became {actual}"


@pytest.mark.slow
@pytest.mark.parametrize("keeps_flag", [True, False], ids=["trigger", "control"])
def test_lost_nodes_left_in_node_flags(small_cluster: Cluster, keeps_flag: bool) -> None:
    """--lost-nodes that stays in NODE_FLAGS after a finished recovery loses no commit at a later power loss.

    Control: the same holds if the flag was removed.
    """
    deployment = create_deployment(small_cluster)
    client = deployment.create_client()
    create_databases(client, ["user_a"])
    time.sleep(1)
    *lost_nodes, survivor = deployment.list_nodes("store")
    deployment.stop_nodes([*lost_nodes, survivor])
    deployment.erase_disks(lost_nodes)
    deployment.start_survivor(survivor, lost_nodes)
    require_condition(deployment.wait_until_ready(survivor), "the override elects leaders")
    deployment.start_nodes(lost_nodes)
    require_condition(deployment.wait_until_healthy(), "the lost nodes are rebuilt")
    deployment.stop_nodes([survivor])
    client.user_a.entries.insert_one({"_id": "later"})
    deployment.stop_nodes(lost_nodes)
    if keeps_flag:
        deployment.start_with_removed_flag(survivor, lost_nodes)
    else:
        deployment.start_node(survivor)
    time.sleep(8)
    deployment.start_nodes(lost_nodes)
    require_condition(deployment.wait_until_healthy(), "the region is healthy after the power loss")
    ids = read_ids(client.user_a.entries)
    assert ids == ["later", "user_a"], f"documents: {ids}"


@pytest.mark.slow
@pytest.mark.parametrize("pauses_front", [True, False], ids=["trigger", "control"])
def test_front_after_missed_address_changes(small_cluster: Cluster, pauses_front: bool) -> None:
    """A front that was paused while each store was replaced at a new address serves again within 60 s.

    Control: the same holds for a front that kept running.
    """
    deployment = create_deployment(small_cluster)
    client = deployment.create_client()
    create_databases(client, ["user_a"])
    time.sleep(3)
    if pauses_front:
        deployment.processes[FRONT].send_signal(signal.SIGSTOP)
    for name in deployment.list_nodes("store"):
        deployment.stop_nodes([name], signal.SIGTERM)
        deployment.erase_disks([name])
        deployment.ports[name] += 50
        deployment.write_configuration()
        deployment.start_node(name)
        require_condition(deployment.wait_until_ready(name), f"{name} is rebuilt at its new address")
        time.sleep(8)
    deployment.processes[FRONT].send_signal(signal.SIGCONT)
    is_serving = poll_until(lambda: read_ids(client.user_a.entries) == ["user_a"], 60, 1)
    description = f"read: {read_ids(client.user_a.entries)}; /ready: {deployment.get_readiness(FRONT)}"
    assert is_serving, description
