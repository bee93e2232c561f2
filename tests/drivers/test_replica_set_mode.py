"""With `front.replica_set`, drivers treat a front as the primary of a replica set."""

import subprocess
from collections.abc import Iterator

import pytest
from pymongo import ReadPreference
from pymongo.errors import PyMongoError

from counter_writers import run_counter_writers
from harness import REPOSITORY_DIRECTORY, Cluster, run_cluster, run_hearthdb, wait_until

NODE_PROGRAM = """
const client = new (require("mongodb").MongoClient)(process.argv[1]);
const entries = client.db(process.argv[2]).collection("entries");
const insertEntry = (_id) => client.withSession((session) => session.withTransaction(async () => {
  await entries.insertOne({ _id }, { session });
  if (_id === "failed") throw new Error(_id);
}));
Promise.allSettled(["stored", "failed"].map(insertEntry)).then(async () => {
  console.log(client.topology.description.type, ...(await entries.distinct("_id")));
  await client.close();
});
"""


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east", "eu-west"], ["--set", "front.replica_set=rs", "--fronts", 1]) as running_cluster:
        yield running_cluster


def run_node_program(cluster: Cluster, uri_options: str) -> str:
    arguments = [f"{cluster.get_uri()}&{uri_options}", cluster.create_database().name]
    command = ["node", "--input-type=commonjs", "-e", NODE_PROGRAM, *arguments]
    return subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY, text=True, timeout=60)


def test_run_transactions_of_node_js(cluster: Cluster) -> None:
    assert run_node_program(cluster, "replicaSet=rs") == "ReplicaSetWithPrimary stored\n"


def test_node_accepts_a_front_with_a_replica_set_option(small_cluster: Cluster) -> None:
    """This front lacks `front.replica_set`."""
    assert run_node_program(small_cluster, "replicaSet=rs&directConnection=true") == "Single stored\n"


def test_write_exactly_once_through_a_move(cluster: Cluster) -> None:
    name, client = cluster.create_database().name, cluster.connect_client(replicaSet="rs")
    assert client.get_database(name, read_preference=ReadPreference.NEAREST).entries.find_one() is None
    assert client.topology_description.topology_type_name == "ReplicaSetWithPrimary"
    with run_counter_writers([client[name], client[name]]):
        wait_until(lambda: client[name].counters.count_documents({}) == 3, "all writers have written")
        client.admin.command("moveDatabase", name, toRegion="eu-west")


def test_report_no_abort_for_a_commit_that_the_restarted_front_cannot_trace(cluster: Cluster) -> None:
    """A driver sends no `recoveryToken` to a replica set."""
    name, client = cluster.create_database().name, cluster.connect_client(replicaSet="rs")
    with client.start_session() as session:
        session.start_transaction()
        client[name].entries.insert_one({}, session=session)
        session.commit_transaction()
        cluster.restart_node("us-east-front-0")
        with pytest.raises(PyMongoError) as failure:
            session.commit_transaction()
    assert not failure.value.has_error_label("TransientTransactionError")
    assert client[name].entries.count_documents({}) == 1


def test_require_an_address_that_clients_can_reach(cluster: Cluster) -> None:
    arguments = ["front", "--config", cluster.directory / "config/us-east-front-0.toml"]
    for flag in ("--listen=0.0.0.0:1", "--set=front.replica_set_address=host"):
        result = run_hearthdb(*arguments, flag, check=False)
        assert (result.returncode, "front.replica_set_address" in result.stderr) == (2, True)
