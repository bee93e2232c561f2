"""A session's requests keep their identity across fronts, and across the replacement of their user or database."""

import time
from contextlib import nullcontext

import pytest
from bson import Int64
from pymongo.driver_info import DriverInfo
from pymongo.errors import OperationFailure

from control import PASSWORD, create_user, expect_error, generate_session_id, send_command
from harness import Client, Cluster, Database, Document, generate_name
from scenarios.session_commands import (
    FIRST,
    INCREMENT,
    build_insert,
    commit_transaction,
    connect_named_driver,
    create_automatic_user,
    generate_transaction_fields,
    generate_write_fields,
)


def connect_user(cluster: Cluster, user: str, front_index: int = 0) -> Client:
    return cluster.connect_client(front_index=front_index, username=user, password=PASSWORD)


@pytest.mark.parametrize("second_region", ["us-east", "eu-west"])
@pytest.mark.parametrize("uses_two_databases", [False, True])
def test_first_statements_on_two_fronts_commit_nothing(
    cluster: Cluster, database: Database, second_region: str, uses_two_databases: bool
) -> None:
    first = cluster.connect_client(front_index=0)[database.name]
    second_name = cluster.create_database().name if uses_two_databases else database.name
    second = cluster.connect_client(second_region, front_index=1)[second_name]
    fields = generate_transaction_fields()
    send_command(first, build_insert(1) | fields | FIRST)
    with expect_error(251):
        send_command(second, build_insert(2) | fields | FIRST)
    for target in (first, second):
        with expect_error(251):
            commit_transaction(target.client, fields)
        assert target.entries.count_documents({}) == 0


def connect_regional_databases(cluster: Cluster) -> list[Database]:
    """Returns a new database in each of two regions, through a local front, as an asynchronous driver."""
    return [
        cluster.connect_client(region, front_index=0, driver=DriverInfo("async"))[cluster.create_database(region).name]
        for region in ("us-east", "eu-west")
    ]


def test_transaction_on_local_databases_of_two_regions_commits_nothing(cluster: Cluster) -> None:
    databases, fields = connect_regional_databases(cluster), generate_transaction_fields()
    # The split transactions follow one of the first region, and one of the second region.
    for number, indexes in enumerate([(0,), (0,), (0,), (0, 1), (0,), (0,), (1, 0), (1,), (0,), (1, 0)], start=1):
        fields["txnNumber"] = Int64(number)
        first, last = databases[indexes[0]], databases[indexes[-1]]
        send_command(first, build_insert(number) | fields | FIRST)
        if first is last:
            commit_transaction(first.client, fields)
            # The session's first notice is not awaited.
            time.sleep(1 if number == 1 else 0)
            continue
        with expect_error(251):
            send_command(last, build_insert(number) | fields | FIRST)
        with expect_error(251):
            commit_transaction(first.client, fields)
    assert [database.entries.distinct("_id") for database in databases] == [[1, 2, 3, 5, 6, 9], [8]]


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="known issue: a first notice is not awaited")
def test_first_transaction_on_local_databases_of_two_regions_commits_nothing(cluster: Cluster) -> None:
    databases, fields = connect_regional_databases(cluster), generate_transaction_fields()
    for database in databases:
        database.entries.find_one()

    def run_transaction() -> None:
        for database in databases:
            send_command(database, build_insert(1) | fields | FIRST)
        commit_transaction(databases[0].client, fields)

    with expect_error(251):
        run_transaction()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="known issue: a cut-off region is not notified")
def test_transaction_through_a_cut_off_region_commits_nothing(private_cluster: Cluster) -> None:
    databases, fields = connect_regional_databases(private_cluster), generate_transaction_fields()
    for database in databases:
        database.entries.find_one()
    private_cluster.isolate_target("eu-west")
    for database in reversed(databases):
        send_command(database, build_insert(1) | fields | FIRST)
    with expect_error(251):
        commit_transaction(databases[0].client, fields)


@pytest.mark.parametrize("second_region", ["us-east", "eu-west"])
def test_statement_that_fails_on_another_front_aborts_its_transaction(
    cluster: Cluster, database: Database, second_region: str
) -> None:
    first = cluster.connect_client(front_index=0)[database.name]
    second = cluster.connect_client(second_region, front_index=1)[database.name]
    fields = generate_transaction_fields()
    send_command(first, build_insert(1) | fields | FIRST)
    with expect_error(251):
        send_command(second, build_insert(2) | fields)
    with expect_error(251):
        commit_transaction(first.client, fields)


def test_fifth_diverted_later_statement_ends_the_reruns(cluster: Cluster, database: Database) -> None:
    first, second = (cluster.connect_client(front_index=index)[database.name] for index in range(2))
    fields = generate_transaction_fields()
    for number, expected_code in enumerate([251, 251, 251, 251, 117], start=1):
        fields["txnNumber"] = Int64(number)
        send_command(first, build_insert(1) | fields | FIRST)
        with expect_error(expected_code):
            send_command(second, build_insert(2) | fields)
        with expect_error(expected_code):
            commit_transaction(first.client, fields)


def test_commit_repeats_the_error_that_ends_the_reruns(cluster: Cluster, database: Database) -> None:
    first, second = (cluster.connect_client(front_index=index)[database.name] for index in range(2))
    fields = generate_transaction_fields()
    for number, expected_code in enumerate([251, 251, 251, 251, 117], start=1):
        fields["txnNumber"] = Int64(number)
        send_command(first, build_insert(1) | fields | FIRST)
        with expect_error(expected_code):
            send_command(second, build_insert(2) | fields | FIRST)
        with expect_error(expected_code):
            commit_transaction(second.client, fields)


@pytest.mark.parametrize("ending", ["commitTransaction", "abortTransaction"])
def test_other_front_knows_the_outcome_of_a_transaction_without_changes(
    cluster: Cluster, database: Database, ending: str
) -> None:
    first, second = (cluster.connect_client(front_index=index)[database.name] for index in range(2))
    fields, update = generate_transaction_fields(), {"update": "entries", "updates": [{"q": {}, "u": {"count": 1}}]}
    fields["recoveryToken"] = send_command(first, update | fields | FIRST)["recoveryToken"]
    send_command(first.client.admin, {ending: 1, **fields})
    with expect_error(251) if ending == "abortTransaction" else nullcontext():
        commit_transaction(second.client, fields)


@pytest.mark.parametrize("driver_name", ["PyMongo", "mongo-rust-driver"])
@pytest.mark.parametrize(
    ("first_region", "second_region"),
    [("us-east", "us-east"), ("us-east", "eu-west"), ("eu-west", "us-east"), ("eu-west", "ap-south")],
)
def test_other_region_knows_the_commit_of_a_transaction_without_changes(
    cluster: Cluster, database: Database, driver_name: str, first_region: str, second_region: str
) -> None:
    first, second = (
        cluster.connect_client(region, front_index=index, connect=False)
        for index, region in enumerate((first_region, second_region))
    )
    for client in (first, second):
        client.options.pool_options._PoolOptions__metadata["driver"]["name"] = driver_name  # type: ignore[attr-defined]
    fields = generate_transaction_fields()
    fields["recoveryToken"] = send_command(first[database.name], {"find": "entries"} | fields | FIRST)["recoveryToken"]
    commit_transaction(first, fields)
    commit_transaction(second, fields)


@pytest.mark.parametrize("region_id", [None, 60, -1])
def test_token_from_before_a_write_commits_nothing(cluster: Cluster, database: Database, region_id: int | None) -> None:
    target, fields = cluster.connect_client(front_index=0)[database.name], generate_transaction_fields()
    token = send_command(target, {"find": "entries"} | fields | FIRST)["recoveryToken"]
    send_command(target, INCREMENT | fields)
    fields["recoveryToken"] = token if region_id is None else token | {"readOnlyRegion": region_id}
    with pytest.raises(OperationFailure) as failure:
        commit_transaction(cluster.connect_client("eu-west"), fields)
    assert failure.value.has_error_label("TransientTransactionError")
    with expect_error(251):
        commit_transaction(target.client, fields)
    assert database.entries.count_documents({}) == 0


def test_every_statement_may_be_marked_as_the_first(cluster: Cluster, database: Database) -> None:
    target, fields = cluster.connect_client(front_index=0)[database.name], generate_transaction_fields()
    for document_id in range(3):
        send_command(target, build_insert(document_id) | fields | FIRST)
    commit_transaction(target.client, fields)
    assert database.entries.distinct("_id") == [0, 1, 2]


@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("defect", ["depth", "depth_in_large_message", "generic_field", "command_name"])
def test_unparsable_statement_aborts_its_transaction(
    cluster: Cluster, database: Database, defect: str, is_first: bool
) -> None:
    deep_document: Document = {}
    for _ in range(210):
        deep_document = {"child": deep_document}
    statements: dict[str, Document] = {
        "depth": {"insert": "entries", "documents": [deep_document]},
        "depth_in_large_message": {"insert": "entries", "documents": [{"text": "x" * 2_000_000}, deep_document]},
        "generic_field": {"find": "entries", "x" * 3000: 1, "maxTimeMS": "soon"},
        "command_name": {"insret": "entries"},
    }
    target, fields = cluster.connect_client(front_index=0)[database.name], generate_transaction_fields()
    if not is_first:
        send_command(target, build_insert(1) | fields | FIRST)
    with pytest.raises(OperationFailure):
        send_command(target, statements[defect] | fields | (FIRST if is_first else {}))
    with expect_error(251):
        commit_transaction(target.client, fields)


def test_reject_another_write_with_the_same_number(database: Database) -> None:
    fields = generate_write_fields()
    send_command(database, build_insert(1) | fields)
    with expect_error(6, "another write"):
        send_command(database, build_insert(2) | fields)
    assert send_command(database, build_insert(1) | fields)["n"] == 1
    assert database.entries.distinct("_id") == [1]


@pytest.mark.parametrize("regions", [("us-east", "eu-west"), ("eu-west", "us-east"), ("eu-west", "ap-south")])
@pytest.mark.parametrize(
    ("driver_name", "numbers", "is_retry"),
    [
        ("nodejs", [1, 2], True),
        *(
            (driver_name, numbers, is_retry)
            for driver_name in ("nodejs", "PyMongo|c|async")
            for numbers, is_retry in [([1, 3], False), ([2, 3], False), ([2, 3], True)]
        ),
    ],
)
def test_equal_write_through_another_region_is_acknowledged_only_as_a_retry(
    cluster: Cluster, database: Database, regions: tuple[str, str], driver_name: str, numbers: list[int], is_retry: bool
) -> None:
    first, second = (connect_named_driver(cluster, driver_name, region)[database.name] for region in regions)
    second.command("ping")
    write = INCREMENT | generate_write_fields()
    # Two concurrent writes each increment the number before either is sent, so one number stays unused.
    for number in numbers:
        write["txnNumber"] = Int64(number)
        send_command(first, write)
    if is_retry and numbers[0] > 1:
        # After an older unused number, only the disconnect shows a retry. `close` would send `endSessions` first.
        first.client._topology.close()
    with nullcontext() if is_retry else expect_error(6, "another write"):
        send_command(second, write)
    assert database.entries.distinct("count") == [2]


def test_retry_finds_its_outcome_after_its_user_is_recreated(cluster: Cluster, database: Database) -> None:
    user = create_user(database.client, "readWrite", database.name)
    target = connect_user(cluster, user)[database.name]
    write, fields = INCREMENT | generate_write_fields(), generate_transaction_fields()
    send_command(target, write)
    fields["recoveryToken"] = send_command(target, INCREMENT | fields | FIRST)["recoveryToken"]
    commit_transaction(target.client, fields)
    database.client.admin.command("dropUser", user)
    database.client.admin.command("createUser", user, pwd=PASSWORD, roles=[{"role": "readWrite", "db": database.name}])

    target = connect_user(cluster, user, front_index=1)[database.name]
    send_command(target, write)
    commit_transaction(target.client, fields)
    assert database.entries.distinct("count") == [2]


@pytest.mark.parametrize("is_recreated", [False, True])
@pytest.mark.parametrize("retry_front_index", [0, 1])
def test_retry_does_not_reach_the_next_database_of_its_name(
    cluster: Cluster, database: Database, retry_front_index: int, is_recreated: bool
) -> None:
    user, write = create_automatic_user(cluster), INCREMENT | generate_write_fields()
    send_command(connect_user(cluster, user)[database.name], write)
    database.client.drop_database(database.name)
    if is_recreated:
        database.client.admin.command("createDatabase", database.name, region="us-east")
    target = connect_user(cluster, user, retry_front_index)[database.name]
    with expect_error(6, "dropped or replaced"):
        send_command(target, write)
    assert (database.name in database.client.list_database_names()) == is_recreated
    send_command(target, write | {"txnNumber": Int64(2)})
    assert target.entries.distinct("count") == [1]


def test_create_database_automatically_despite_bypassed_validation(cluster: Cluster) -> None:
    entries = connect_user(cluster, create_automatic_user(cluster))[generate_name()].entries
    entries.insert_one({"_id": 1}, bypass_document_validation=True)
    assert entries.distinct("_id") == [1]


@pytest.mark.parametrize("region", ["us-east", "ap-south"])
def test_staged_name_reaches_nothing_after_the_switch(cluster: Cluster, region: str) -> None:
    root, name = cluster.connect_client(), generate_name()
    user = create_user(root, "restore", "admin")
    staged_name = root.admin.command("stageDatabase", name, region="us-east")["stagedName"]
    staged = cluster.connect_client(region, front_index=0, username=user, password=PASSWORD)[staged_name]
    staged.entries.insert_many({"_id": index} for index in range(3))
    session = {"lsid": generate_session_id()}
    cursor_id = Int64(send_command(staged, {"find": "entries", "batchSize": 1, **session})["cursor"]["id"])
    committed_fields, continued_fields = generate_transaction_fields(), generate_transaction_fields()
    for fields in (committed_fields, continued_fields):
        send_command(staged, build_insert(3) | fields | FIRST)

    root.admin.command("commitStagedDatabase", staged_name)
    with expect_error(26):
        staged.entries.delete_many({})
    with expect_error(26):
        send_command(staged, {"getMore": cursor_id, "collection": "entries", **session})
    with expect_error(26):
        commit_transaction(staged.client, committed_fields)
    with expect_error(26):
        send_command(staged, {"find": "entries"} | continued_fields)
    assert root[name].entries.distinct("_id") == [0, 1, 2]
