"""A minimal asyncio client of the MongoDB protocol. It never retries, so the caller sees every request and reply."""

import asyncio
import base64
import functools
import hashlib
import hmac
import os
import struct
from typing import Any

import bson
from bson import Binary, Int64

Reply = dict[str, Any]
# The codes of failures without a reply: the request was sent, was not sent, or the login failed.
NO_REPLY, NOT_SENT, LOGIN_FAILED = -1, -2, -3


@functools.lru_cache(maxsize=4096)
def derive_salted_password(password: str, salt: bytes, iteration_count: int) -> bytes:
    return hashlib.pbkdf2_hmac("sha256", password.encode(), salt, iteration_count)


def get_code(reply: Reply) -> int:
    """Return 0 for success, else the code of the error or of the first write error."""
    if not reply.get("ok"):
        return int(reply["code"])
    return reply["writeErrors"][0]["code"] if reply.get("writeErrors") else 0


def create_session_id() -> dict[str, Binary]:
    return {"id": Binary(os.urandom(16), 4)}


def build_transaction_fields(session_id: dict[str, Binary], number: int, is_first: bool = False) -> dict[str, Any]:
    fields = {"lsid": session_id, "txnNumber": Int64(number), "autocommit": False}
    return {**fields, "startTransaction": True} if is_first else fields


def encode_request(database: str, command: dict[str, Any]) -> bytes:
    body = bson.encode({**command, "$db": database})
    return struct.pack("<iiiiIB", 21 + len(body), 1, 0, 2013, 0, 0) + body


class Connection:
    """One connection to the front at `port`. It connects and logs in on demand, and closes after a timeout."""

    def __init__(self, port: int, user: str, password: str) -> None:
        self.port, self.user, self.password = port, user, password
        self.writer: asyncio.StreamWriter | None = None

    def close(self) -> None:
        if self.writer:
            self.writer.transport.abort()
        self.writer = None

    def send_request(self, database: str, command: dict[str, Any]) -> None:
        assert self.writer, "the connection is not open"
        self.writer.write(encode_request(database, command))

    async def receive_reply(self) -> Reply:
        (length,) = struct.unpack("<i", await self.reader.readexactly(4))
        reply = bson.decode((await self.reader.readexactly(length - 4))[17:])
        reply.pop("$clusterTime", None), reply.pop("operationTime", None)
        return reply

    async def exchange_messages(self, database: str, command: dict[str, Any]) -> Reply:
        self.send_request(database, command)
        return await self.receive_reply()

    async def log_in(self) -> Reply:
        self.reader, self.writer = await asyncio.open_connection("127.0.0.1", self.port)
        first = f"n={self.user},r={os.urandom(12).hex()}"
        start = {"saslStart": 1, "mechanism": "SCRAM-SHA-256", "payload": f"n,,{first}".encode()}
        reply = await self.exchange_messages("admin", {**start, "options": {"skipEmptyExchange": True}})
        if not reply["ok"]:
            return reply
        challenge = reply["payload"].decode()
        fields = dict(part.split("=", 1) for part in challenge.split(","))
        salted_password = derive_salted_password(self.password, base64.b64decode(fields["s"]), int(fields["i"]))
        key = hmac.digest(salted_password, b"Client Key", "sha256")
        final = f"c=biws,r={fields['r']}"
        signature = hmac.digest(hashlib.sha256(key).digest(), f"{first},{challenge},{final}".encode(), "sha256")
        proof = base64.b64encode(bytes(left ^ right for left, right in zip(key, signature, strict=False))).decode()
        command = {
            "saslContinue": 1,
            "conversationId": reply["conversationId"],
            "payload": f"{final},p={proof}".encode(),
        }
        return await self.exchange_messages("admin", command)

    async def run_command(self, database: str, command: dict[str, Any], timeout_s: float = 35) -> Reply:
        code = NOT_SENT
        try:
            async with asyncio.timeout(timeout_s):
                if self.writer and self.reader.at_eof():
                    self.close()
                if not self.writer and not (reply := await self.log_in())["ok"]:
                    self.close()
                    return {"ok": 0, "code": LOGIN_FAILED, "loginCode": reply["code"], "errmsg": reply["errmsg"]}
                code = NO_REPLY
                return await self.exchange_messages(database, command)
        except (OSError, EOFError, TimeoutError) as error:
            self.close()
            return {"ok": 0, "code": code, "errmsg": repr(error)}
