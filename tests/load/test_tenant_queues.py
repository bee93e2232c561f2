"""One user's commands that bypass admission wait for that user's earlier ones, so that other users do not.

The loads are sized for a cluster on four cores.
"""

import asyncio
from collections.abc import Iterator

import pytest

from faults.tenant_load import Load, Probe, create_user, encode_message, open_connection, run_load
from faults.wire_client import create_session_id, get_code
from harness import PASSWORD, REGIONS, Cluster, assert_promise, require_condition, run_small_cluster
from markers import with_trigger

pytestmark = pytest.mark.slow

LARGE_ROLES = [{"role": "read", "db": f"tenant_{index:056}"} for index in range(1000)]


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with run_small_cluster(region_count=2) as cluster:
        for name in ("tenant_1", "other"):
            cluster.create_named_database(name).entries.insert_one({"_id": 1})
        create_user(cluster, "reader", ("read", "tenant_1"))
        create_user(cluster, "owner", ("dbOwner", "tenant_1"))
        create_user(cluster, "sign_up", ("userAdmin", "tenant_*"), ("dbOwner", "tenant_*"))
        create_user(cluster, "bystander", ("readWrite", "other"))
        create_user(cluster, "spare", ("read", "other"))
        create_user(cluster, "operator", ("root", "admin"))
        yield cluster


def check_other_users(cluster: Cluster, load: Load) -> None:
    """Beside `load`, a read, a write of 2 MB, a revocation and a query of the catalog each succeed within 4 s."""
    update = {"q": {"_id": 1}, "u": {"data": "x" * 2_000_000}, "upsert": True}
    probes = [
        Probe("bystander", "other", {"find": "entries"}),
        Probe("bystander", "other", {"update": "files", "updates": [update]}),
        Probe("operator", "admin", {"updateUser": "spare", "pwd": "new password"}),
        Probe("bystander", "admin", {"describeDatabase": "other"}),
    ]
    run_load(cluster.base_port, load, probes, duration_s=8)
    is_served = all(duration_s < 4 and code == 0 for probe in probes for duration_s, code in probe.results)
    assert_promise(is_served, "; ".join(probe.describe_results() for probe in probes))


@with_trigger
def test_bulk_commands_of_an_owner_do_not_block_revocations(cluster: Cluster, is_triggered: bool) -> None:
    """60 connections repeat the creation of the owner's only database, 10,000 times per command or once."""
    command = {"createDatabases": ["tenant_1"] * (10_000 if is_triggered else 1), "region": REGIONS[0]}
    load = Load("owner", encode_message("admin", command), 60)
    check_other_users(cluster, load)
    assert set(load.reply_codes) == {0}


@with_trigger
def test_expired_listings_do_not_exhaust_the_catalog(cluster: Cluster, is_triggered: bool) -> None:
    """16 connections list 50,000 databases. In the trigger each stops waiting after 20 ms, and repeats the listing."""
    for batch_index in range(5):
        names = [f"tenant_{batch_index}_{index}" for index in range(10_000)]
        cluster.client.admin.command("createDatabases", names, region=REGIONS[0])
    command = {"listDatabases": 1, "limit": 50_000, "maxTimeMS": 20 if is_triggered else 0}
    check_other_users(cluster, Load("sign_up", encode_message("admin", command), 16))
    rss_mib = max(cluster.read_rss_mib(node.pid) or 0 for node in cluster.list_nodes("catalog"))
    assert_promise(rss_mib < 600, f"a catalog node has {rss_mib=}")


@with_trigger
def test_refused_bulk_commands_do_not_occupy_the_front(cluster: Cluster, is_triggered: bool) -> None:
    """200 connections of a reader send commands whose 10,000 items, or whose only item, the front refuses."""
    command = {"createDatabases": ["x"] * (10_000 if is_triggered else 1), "region": REGIONS[0]}
    check_other_users(cluster, Load("reader", encode_message("admin", command), 200))


@with_trigger
def test_session_kills_do_not_occupy_the_front(cluster: Cluster, is_triggered: bool) -> None:
    """Each `killSessions` of 1,000 connections visits the user's 50,000 streams. The control sends `endSessions`."""

    async def open_streams() -> None:
        connection = await open_connection(cluster.base_port, "reader")
        command = {"aggregate": "entries", "pipeline": [{"$changeStream": {}}], "cursor": {}}
        for _ in range(2500):
            reply = await connection.run_command("tenant_1", {**command, "lsid": create_session_id()})
            require_condition(get_code(reply) == 0, f"the stream opens, but {reply=}")
        connection.close()

    async def open_all_streams() -> None:
        await asyncio.gather(*(open_streams() for _ in range(20)))

    asyncio.run(open_all_streams())
    command = {"killSessions" if is_triggered else "endSessions": [create_session_id()]}
    check_other_users(cluster, Load("reader", encode_message("admin", command), 1000))


@with_trigger
def test_changes_of_a_large_user_do_not_delay_revocations(cluster: Cluster, is_triggered: bool) -> None:
    """800 connections each repeat a grant to another user of their own, which has 1,000 roles or one."""
    roles = LARGE_ROLES if is_triggered else LARGE_ROLES[:1]
    for start in range(0, 800, 100):
        users = [{"user": f"member_{index}", "pwd": PASSWORD, "roles": roles} for index in range(start, start + 100)]
        require_condition(cluster.client.admin.command("createUsers", users)["n"] == 100, "the users are created")
    commands = [{"grantRolesToUser": f"member_{index}", "roles": roles[:1]} for index in range(800)]
    check_other_users(cluster, Load("sign_up", [encode_message("admin", command) for command in commands], 800))


@with_trigger
def test_slow_feeds_do_not_starve_a_large_write(cluster: Cluster, is_triggered: bool) -> None:
    """150 connections open feeds whose filters have 500 regular expressions, or one."""
    conditions = [
        {"fullDocument.a": {"$regex": f"(a|b{index}){{2000}}"}} for index in range(500 if is_triggered else 1)
    ]
    pipeline = [{"$changeStream": {"allChangesForCluster": True}}, {"$match": {"$or": conditions}}]
    message = encode_message("admin", {"aggregate": 1, "pipeline": pipeline, "cursor": {}})
    check_other_users(cluster, Load("reader", message, 150))


@with_trigger
@pytest.mark.known_issue("A front reads its connections in turn, whatever their users", is_deterministic=False)
def test_refused_statements_do_not_delay_a_large_write(cluster: Cluster, is_triggered: bool) -> None:
    """3,000 connections, or 30, repeat a `find` of 47 KB on a database that their user may not read."""
    message = encode_message("other", {"find": "entries", "filter": {"name": {"$in": [None] * 8000}}})
    check_other_users(cluster, Load("reader", message, 3000 if is_triggered else 30))


@with_trigger
@pytest.mark.exclusive
@pytest.mark.known_issue("Many users' bulk commands delay other users' control commands", is_deterministic=False)
def test_bulk_commands_of_many_users_do_not_block_revocations(cluster: Cluster, is_triggered: bool) -> None:
    """60 connections with a user each repeat the creation of one database, 10,000 times per command or once."""
    users = [f"owner_{index}" for index in range(60)]
    for user in users:
        create_user(cluster, user, ("dbOwner", "tenant_1"))
    command = {"createDatabases": ["tenant_1"] * (10_000 if is_triggered else 1), "region": REGIONS[0]}
    check_other_users(cluster, Load(users, encode_message("admin", command), len(users)))
