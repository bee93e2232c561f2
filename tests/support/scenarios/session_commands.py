"""Sends the session fields and handshakes of other drivers through PyMongo."""

from bson import Int64
from pymongo.driver_info import DriverInfo

from control import PASSWORD, generate_session_id, send_command
from harness import Client, Cluster, Database, Document, generate_name

ASYNC_PYMONGO = "PyMongo|c|async"
FIRST: Document = {"startTransaction": True}
INCREMENT: Document = {"update": "entries", "updates": [{"q": {"_id": 1}, "u": {"$inc": {"count": 1}}, "upsert": True}]}


def connect_single_front(cluster: Cluster, database: Database, region: str) -> Database:
    """Returns `database` through a front of `region` that has cached its route."""
    target = connect_named_driver(cluster, ASYNC_PYMONGO, region, front_index=0)[database.name]
    target.entries.find_one()
    return target


def disconnect_client(database: Database) -> None:
    """Closes the pooled connections without `endSessions`, which would show that the last reply had arrived."""
    for server in database.client._topology._servers.values():
        server.pool.reset()


def build_insert(document_id: int) -> Document:
    return {"insert": "entries", "documents": [{"_id": document_id}]}


def generate_write_fields() -> Document:
    return {"lsid": generate_session_id(), "txnNumber": Int64(1)}


def generate_transaction_fields() -> Document:
    return {**generate_write_fields(), "autocommit": False}


def commit_transaction(client: Client, fields: Document) -> None:
    send_command(client.admin, {"commitTransaction": 1, **fields})


def connect_named_driver(
    cluster: Cluster, driver_name: str, region: str = "us-east", front_index: int | None = None
) -> Client:
    """Returns a client whose handshake reports `driver_name` instead of PyMongo."""
    client = cluster.connect_client(region, front_index=front_index, connect=False)
    client.options.pool_options._PoolOptions__metadata["driver"]["name"] = driver_name  # type: ignore[attr-defined]
    return client


def create_automatic_user(cluster: Cluster) -> str:
    user, roles = generate_name("app"), [{"role": "dbOwner", "db": "user_*"}]
    cluster.connect_client().admin.command("createUser", user, pwd=PASSWORD, roles=roles, autoCreateRegion="us-east")
    return user


def send_increments(database: Database, numbers: list[int]) -> Document:
    """Sends a write of a new session with each txnNumber of `numbers`, and returns the last one."""
    write = INCREMENT | generate_write_fields()
    for number in numbers:
        write["txnNumber"] = Int64(number)
        send_command(database, write)
    return write


def connect_asynchronous_driver(cluster: Cluster, database: Database) -> Database:
    return cluster.connect_client(driver=DriverInfo("async"))[database.name]
