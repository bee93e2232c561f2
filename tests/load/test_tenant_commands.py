"""One tenant's control commands neither stop other users of its front nor exhaust the front's memory.

The loads are sized for a cluster on three cores.
"""

import asyncio
import time
from collections import Counter
from collections.abc import Iterator

import pytest

from faults.tenant_load import Load, Probe, create_user, encode_message, open_connection, run_load
from faults.wire_client import Connection, get_code
from harness import PASSWORD, REGIONS, Cluster, assert_promise, require_condition, run_small_cluster

CASES = ["trigger", "control"]
# Exhausts the work limit of a statement or of a listing's filter.
EXPENSIVE_FILTER = {
    "$expr": {
        "$reduce": {"input": {"$range": [0, 30_000]}, "initialValue": 0, "in": {"$size": {"$range": [0, 10_000]}}}
    }
}
LARGE_UPDATE = {"update": "files", "updates": [{"q": {"_id": 1}, "u": {"data": "x" * 2_000_000}, "upsert": True}]}
SMALL_FIND = {"find": "entries", "filter": {"_id": 1}}


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    """Has the databases `tenant_1` and `other`, and the users `reader`, `sign_up` and `bystander`."""
    with run_small_cluster() as cluster:
        for name in ("tenant_1", "other"):
            cluster.create_named_database(name).entries.insert_one({"_id": 1})
        create_user(cluster, "reader", ("read", "tenant_1"))
        create_user(cluster, "sign_up", ("userAdmin", "tenant_*"), ("dbOwner", "tenant_*"))
        create_user(cluster, "bystander", ("readWrite", "other"))
        yield cluster


def check_probes(probes: list[Probe], max_duration_s: float) -> None:
    is_served = all(duration_s < max_duration_s and code == 0 for probe in probes for duration_s, code in probe.results)
    assert_promise(is_served, "; ".join(probe.describe_results() for probe in probes))


@pytest.mark.slow
@pytest.mark.parametrize("is_listing", [True, False], ids=CASES)
def test_listing_filters_of_a_reader_do_not_stop_others(cluster: Cluster, is_listing: bool) -> None:
    """The control sends the same filter from as many connections in a `find`."""
    create_user(cluster, "operator", ("root", "admin"))
    create_user(cluster, "spare", ("read", "other"))
    database, command = ("admin", {"listDatabases": 1}) if is_listing else ("tenant_1", {"find": "entries"})
    load = Load("reader", encode_message(database, {**command, "filter": EXPENSIVE_FILTER}), 200)
    probes = [
        Probe("bystander", "other", LARGE_UPDATE),
        Probe("bystander", "admin", {"listDatabases": 1}),
        Probe("operator", "admin", {"updateUser": "spare", "pwd": "new password"}),
        Probe("operator", "admin", {"currentOp": 1}),
    ]
    run_load(cluster.base_port, load, probes, duration_s=3)
    check_probes(probes, max_duration_s=5)


@pytest.mark.slow
@pytest.mark.parametrize("command_name", ["createUsers", "createDatabases"], ids=CASES)
def test_bulk_creation_does_not_stop_others(cluster: Cluster, command_name: str) -> None:
    """Three bulk commands of 10,000 items. Their sender has been dropped and disconnected when the probes start."""
    roles = [{"role": "read", "db": "tenant_1"}]

    async def send_commands() -> None:
        connection = await open_connection(cluster.base_port, "sign_up")
        for command_index in range(3):
            names = [f"tenant_{command_index}_{index}" for index in range(10_000)]
            users = [{"user": name, "pwd": "password", "roles": roles} for name in names]
            command = (
                {"createUsers": users} if command_name == "createUsers" else {command_name: names, "region": REGIONS[0]}
            )
            await connection.run_command("admin", {**command, "maxTimeMS": 300})
        connection.close()

    asyncio.run(send_commands())
    cluster.client.admin.command("dropUser", "sign_up")
    probes = [Probe("bystander", "other", LARGE_UPDATE), Probe("bystander", "admin", {"listDatabases": 1})]
    run_load(cluster.base_port, Load("reader", b"", 0), probes, duration_s=3, delay_s=0)
    check_probes(probes, max_duration_s=5)


@pytest.mark.slow
@pytest.mark.parametrize("is_control_command", [True, False], ids=CASES)
def test_refused_commands_of_a_reader_do_not_delay_others(cluster: Cluster, is_control_command: bool) -> None:
    """Each request has the same 150,000 strings, 2 MB, and is refused: the trigger's with 16, the control's with 13."""
    names = ["x"] * 150_000
    if is_control_command:
        message = encode_message("admin", {"createDatabases": names, "region": REGIONS[0]})
    else:
        message = encode_message("other", {"find": "entries", "filter": {"name": {"$in": names}}})
    probes = [Probe("bystander", "other", SMALL_FIND)]
    run_load(cluster.base_port, Load("reader", message, 64), probes, duration_s=6)
    check_probes(probes, max_duration_s=0.5)


@pytest.mark.slow
def test_refused_commands_with_long_options_do_not_delay_others(cluster: Cluster) -> None:
    """The audit log has `roles`, and only a command that may take effect needs all of them there."""
    message = encode_message("admin", {"createUser": "member", "roles": ["read"] * 120_000})
    load, probes = Load("reader", message, 64), [Probe("bystander", "other", SMALL_FIND)]
    run_load(cluster.base_port, load, probes, duration_s=6)
    require_condition(set(load.reply_codes) == {13}, f"all requests are refused: {load.reply_codes}")
    check_probes(probes, max_duration_s=0.5)


@pytest.mark.slow
@pytest.mark.parametrize("has_distinct_names", [True, False], ids=CASES)
def test_expired_listings_release_the_memory_of_the_front(cluster: Cluster, has_distinct_names: bool) -> None:
    """One connection sends 30 `usersInfo` of 20 MB with `maxTimeMS`, one at a time. The control repeats one name."""
    names = [f"n{index if has_distinct_names else 0:07}" for index in range(1_000_000)]
    message = encode_message("admin", {"usersInfo": names, "maxTimeMS": 100})
    (front,) = cluster.list_nodes("front")

    async def send_requests() -> None:
        await Load("sign_up", message, 1, 30).send_requests(await open_connection(cluster.base_port, "sign_up"))

    asyncio.run(send_requests())
    cluster.client.admin.command("dropUser", "sign_up")
    time.sleep(15)
    rss_mib = cluster.read_rss_mib(front.pid) or 0
    charged_bytes = cluster.sum_metric("hearthdb_front_request_memory_bytes", "front")
    print(f"rss_mib={rss_mib} charged_bytes={charged_bytes}")
    assert_promise(
        0 < rss_mib < 800,
        f"15 s after dropUser the front has rss_mib={rss_mib}, and request_memory_bytes={charged_bytes:.0f}",
    )


@pytest.mark.slow
@pytest.mark.parametrize("role_count", [1000, 1], ids=CASES)
def test_refused_grants_do_not_stop_the_catalog(cluster: Cluster, role_count: int) -> None:
    """A `userAdmin` repeats a grant of `root` to one of its users, which the catalog refuses with 13."""
    create_user(cluster, "operator", ("root", "admin"))
    roles = [{"role": "read", "db": f"tenant_{index:056}"} for index in range(role_count)]
    sign_up = cluster.connect_client(username="sign_up", password=PASSWORD)
    sign_up.admin.command("createUser", "member", pwd=PASSWORD, roles=roles)
    message = encode_message("admin", {"grantRolesToUser": "member", "roles": ["root"], "maxTimeMS": 1})
    probes = [
        Probe("bystander", "admin", {"describeDatabase": "other"}),
        Probe("operator", "admin", {"dropUser": "sign_up"}),
    ]
    run_load(cluster.base_port, Load("sign_up", message, 8), probes, duration_s=0.001, delay_s=5)
    check_probes(probes, max_duration_s=5)


@pytest.mark.slow
@pytest.mark.parametrize("limit", [1, 1000], ids=CASES)
def test_user_admin_pages_past_other_users_in_time(limit: int) -> None:
    """600 users of other tenants sort before those that `sign_up` manages. One front is 60 ms from the catalog."""
    with run_small_cluster(region_count=2) as cluster:
        admin, roles = cluster.client.admin, [{"role": "read", "db": "other"}]
        create_user(cluster, "sign_up", ("userAdmin", "tenant_*"), ("dbOwner", "tenant_*"))
        create_user(cluster, "member", ("read", "tenant_1"))
        credentials = admin.command("usersInfo", "member", showCredentials=True)["users"][0]["credentials"]
        users = [{"user": f"app_{index}", "credentials": credentials, "roles": roles} for index in range(600)]
        require_condition(admin.command("createUsers", users)["n"] == len(users), "all users are created")
        clients = [cluster.connect_client(region, username="sign_up", password=PASSWORD) for region in cluster.regions]
        durations_s = []
        for client in clients:
            client.admin.command("usersInfo", "sign_up")
            start_time = time.monotonic()
            names = [user["user"] for user in client.admin.command("usersInfo", 1, limit=limit)["users"]]
            durations_s.append(round(time.monotonic() - start_time, 2))
            require_condition(names in ([], ["member"], ["member", "sign_up"]), f"names={names} are the visible ones")
        assert_promise(max(durations_s) < 10, f"usersInfo with limit={limit} took {durations_s} s in {cluster.regions}")


@pytest.mark.parametrize("limit", [1, 2, 1000])
def test_pages_of_a_user_admin_have_all_its_users_and_no_other_name(cluster: Cluster, limit: int) -> None:
    """The catalog's pages have 1,000 users, and end with one of another tenant."""
    admin = cluster.client.admin
    credentials = admin.command("usersInfo", "reader", showCredentials=True)["users"][0]["credentials"]
    databases = {f"app_{index:04}": "tenant_1" if index in (0, 1, 1500, 2499) else "other" for index in range(2500)}
    users = [
        {"user": name, "credentials": credentials, "roles": [{"role": "read", "db": database}]}
        for name, database in databases.items()
    ]
    require_condition(admin.command("createUsers", users)["n"] == len(users), "all users are created")
    sign_up, names = cluster.connect_client(username="sign_up", password=PASSWORD), []
    options: dict[str, str] = {}
    while True:
        reply = sign_up.admin.command({"usersInfo": 1, "limit": limit, **options})
        assert len(reply["users"]) <= limit
        names += [user["user"] for user in reply["users"]]
        if "next" not in reply:
            break
        assert reply["next"] == names[-1]
        options = {"after": reply["next"]}
    assert names == ["app_0000", "app_0001", "app_1500", "app_2499", "reader", "sign_up"]


def open_streams_and_drop_user(cluster: Cluster, filter_bytes: int, stream_count: int) -> str:
    """`reader` opens streams for at most 40 s, disconnects and is dropped. Describes the front 12 s later."""
    pipeline = [{"$changeStream": {}}, {"$match": {"fullDocument.text": "x" * filter_bytes}}]
    command = {"aggregate": "entries", "pipeline": pipeline, "cursor": {}}
    reply_codes: Counter[int] = Counter()

    async def open_streams(deadline: float) -> None:
        # The front pauses a request that arrives in parts and exceeds the user's share. The timeout then reconnects.
        connection = Connection(cluster.base_port, "reader", PASSWORD)
        while reply_codes[0] < stream_count and not reply_codes[146] and time.monotonic() < deadline:
            reply_codes[get_code(await connection.run_command("tenant_1", command, timeout_s=0.3))] += 1
        connection.close()

    async def send_requests() -> None:
        await asyncio.gather(*(open_streams(time.monotonic() + 40) for _ in range(4)))

    asyncio.run(send_requests())
    cluster.client.admin.command("dropUser", "reader")
    time.sleep(12)
    names = ("hearthdb_front_cursors", "hearthdb_front_request_memory_bytes")
    description = ", ".join(f"{name}={cluster.sum_metric(name, 'front'):.0f}" for name in names)
    print(description, reply_codes)
    return description


@pytest.mark.slow
@pytest.mark.parametrize("filter_bytes", [16_000, 10], ids=CASES)
def test_open_streams_stay_within_the_memory_of_the_front(cluster: Cluster, filter_bytes: int) -> None:
    """96,000 streams are a tenth of `front.max_cursors`."""
    description = open_streams_and_drop_user(cluster, filter_bytes, 96_000)
    rss_mib = cluster.read_rss_mib(cluster.list_nodes("front")[0].pid) or 0
    print(f"rss_mib={rss_mib}")
    assert_promise(0 < rss_mib < 800, f"12 s after dropUser the front has rss_mib={rss_mib}, {description}")


@pytest.mark.slow
@pytest.mark.parametrize("filter_bytes", [17_000, 10], ids=CASES)
def test_open_streams_leave_request_memory_for_others(cluster: Cluster, filter_bytes: int) -> None:
    """A stream's command above 16 KiB counts toward `front.max_request_memory_bytes`."""
    open_streams_and_drop_user(cluster, filter_bytes, 32_000)
    medium_insert = {"insert": "files", "documents": [{"data": "x" * 100_000}]}
    probes = [Probe("bystander", "other", command) for command in (medium_insert, LARGE_UPDATE, SMALL_FIND)]
    run_load(cluster.base_port, Load("reader", b"", 0), probes, duration_s=3, delay_s=0)
    check_probes(probes, max_duration_s=5)
