"""Checks PyMongo's mixed bulk write whose first login is refused."""

import pytest
from pymongo import InsertOne, MongoClient, UpdateOne

from harness import PASSWORD, Cluster, Document, assert_promise, wait_until
from markers import with_trigger
from outcomes import capture_status
from scenarios.driver_programs import start_second_front

from .test_front_selection import MAX_CONNECTIONS, fill_connection_share


@pytest.mark.cluster_settings(arguments=["--set", f"front.max_connections={MAX_CONNECTIONS}"])
@with_trigger
def test_mixed_bulk_write_after_refused_login(small_cluster: Cluster, is_triggered: bool) -> None:
    """The user has its share of connections at the first of two fronts. In the control it has none there."""
    entries = small_cluster.create_named_database().entries
    entries.insert_one({"_id": "total", "count": 0})
    small_cluster.create_user("app", "readWrite", "user_*")
    ports = start_second_front(small_cluster)
    if is_triggered:
        fill_connection_share(small_cluster, ports[0])
    with MongoClient[Document](
        [f"127.0.0.1:{port}" for port in ports],
        username="app",
        password=PASSWORD,
        server_selector=lambda servers: [server for server in servers if server.address[1] == ports[0]] or servers,
    ) as client:
        wait_until(lambda: len(client.nodes) == len(ports), "the client knows both fronts")
        requests = [InsertOne({"_id": "entry"}), UpdateOne({"_id": "total"}, {"$inc": {"count": 1}})]
        status = capture_status(client.user_a.entries.bulk_write, requests)
    documents = entries.find().to_list()
    is_complete = {"_id": "total", "count": 1} in documents
    assert_promise(status != "ok" or is_complete, f"the bulk write has {status=}, but {documents=}")
