"""A dump with a string that is not UTF-8."""

import struct
import subprocess
from pathlib import Path

import bson
import pytest
from bson.raw_bson import RawBSONDocument
from pymongo.errors import BulkWriteError, OperationFailure

from faults.tenant_load import Load, Probe, create_user, encode_message, run_load
from harness import (
    Cluster,
    Database,
    Document,
    assert_promise,
    generate_name,
)
from markers import with_trigger


@pytest.mark.slow
@with_trigger
def test_restore_continues_after_invalid_utf8(
    cluster: Cluster, database: Database, tmp_path: Path, is_triggered: bool
) -> None:
    """One Windows-1252 string in a dump does not lose the valid documents, which fill several batches."""
    contents = b"".join(bson.encode({"_id": index, "note": "cafX" if index == 50 else "tea"}) for index in range(5000))
    path = tmp_path / f"{generate_name('dump')}.bson"
    path.write_bytes(contents.replace(b"cafX", b"caf\xe9") if is_triggered else contents)
    command = ["mongorestore", "--uri", cluster.get_uri(), "--db", database.name, "--collection", "entries", str(path)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=60, check=False)
    valid_count = database.entries.count_documents({"note": "tea"})
    assert_promise(valid_count == 4999, f"{valid_count} of 4999 valid documents are restored: {result.stderr[-250:]}")
    assert result.returncode == 0
    assert ("_id 50 has a string or a field name that is not UTF-8" in result.stderr) == is_triggered


def build_misencoded_document(fields: Document) -> RawBSONDocument:
    return RawBSONDocument(bson.encode(fields).replace(b"cafX", b"caf\xe9"))


@pytest.mark.parametrize("fields", [{"note": "cafX"}, {"cafX": 1}, {"notes": [{"text": "cafX"}]}, {"_id": "cafX"}])
@pytest.mark.parametrize("is_ordered", [True, False])
def test_invalid_utf8_is_a_write_error(database: Database, fields: Document, is_ordered: bool) -> None:
    """Only the document with the string fails."""
    documents = [RawBSONDocument(bson.encode({"_id": index})) for index in range(3)]
    documents[1] = build_misencoded_document({"_id": 1, **fields})
    with pytest.raises(BulkWriteError) as failure:
        database.entries.insert_many(documents, ordered=is_ordered)
    assert [(error["index"], error["code"]) for error in failure.value.details["writeErrors"]] == [(1, 121)]
    assert database.entries.distinct("_id") == ([0] if is_ordered else [0, 2])


def test_error_of_a_filter_names_the_encoding(database: Database) -> None:
    """Outside of an inserted document, the string fails the command."""
    with pytest.raises(OperationFailure, match="not UTF-8"):
        database.command("find", "entries", filter=build_misencoded_document({"note": "cafX"}))


@pytest.mark.slow
@with_trigger
def test_batches_of_misencoded_documents_keep_their_size(small_cluster: Cluster, is_triggered: bool) -> None:
    """100 connections each send 100,000 documents of 8 bytes, whose only field name is not UTF-8, or is valid."""
    small_cluster.create_named_database()
    create_user(small_cluster, "writer", ("readWrite", "user_a"))
    document = bson.encode({"a": None}).replace(b"a", b"\xff" if is_triggered else b"a")
    sequence = b"documents\0" + document * 100_000
    message = encode_message("user_a", {"insert": "entries"})[4:] + struct.pack("<Bi", 1, 4 + len(sequence)) + sequence
    load = Load("writer", struct.pack("<i", 4 + len(message)) + message, 100)
    run_load(small_cluster.base_port, load, [Probe("writer", "admin", {"ping": 1})], duration_s=10)
    assert (121 if is_triggered else 0) in load.reply_codes
    status = Path(f"/proc/{small_cluster.list_nodes('front')[0].pid}/status").read_text()
    peak_mib = int(status.partition("VmHWM:")[2].split()[0]) >> 10
    print(f"{peak_mib=}")
    assert_promise(peak_mib < 1000, f"80 MB of requests have taken the front to {peak_mib=}")
