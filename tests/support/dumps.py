"""Runs `mongodump` and `mongorestore`, which must be on PATH."""

import re
import shlex
import subprocess
from pathlib import Path

from pymongo import MongoClient
from pymongo.database import Database

from harness import Document, generate_name, run_hearthdb

Result = subprocess.CompletedProcess[str]


def run_dump_tool(name: str, uri: str, path: Path, *options: str) -> Result:
    command = [name, "--uri", uri, "--authenticationDatabase", "admin", f"--archive={path}", *options]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def write_dump(uri: str, directory: Path, database_name: str = "user_a") -> Path:
    """Returns an archive that is named after the database."""
    result = run_dump_tool("mongodump", uri, directory / database_name, "--db", database_name)
    assert result.returncode == 0, result.stderr
    return directory / database_name


def read_dumped_state(database: Database[Document]) -> Document:
    """Returns the options of each collection, and its documents unless they have the field `is_live`."""
    return {
        collection["name"]: (collection["options"], database[collection["name"]].distinct("_id", {"is_live": None}))
        for collection in database.list_collections()
    }


def restore_dump(
    uri: str, path: Path, target_name: str, *options: str, restore_options: tuple[str, ...] = ()
) -> Result:
    """Runs mongorestore with `options`. If a schema rejects it, checks that nothing has changed, and runs the
    commands that the error names. Returns the result of the restore that writes to `target_name`."""
    with MongoClient[Document](uri) as client:
        initial_state = read_dumped_state(client[target_name])
        result = run_dump_tool(
            "mongorestore", uri, path, f"--nsFrom={path.name}.*", f"--nsTo={target_name}.*", *options
        )
        if not (rejection := re.search(r"\(IllegalOperation\) mongorestore cannot write .*", result.stderr)):
            return result
        assert (result.returncode, read_dumped_state(client[target_name])) == (1, initial_state)
        region = client.admin.command("describeDatabase", target_name)["region"]
    text = rejection.group().replace("NAME_IN_DUMP", path.name)
    backup_path = path.with_name(generate_name("backup"))
    for placeholder, value in {"TEMPORARY": generate_name(), "REGION": region, "FILE": backup_path}.items():
        text = text.replace(placeholder, str(value))
    creation, namespaces, backup, restore, cleanup = map(shlex.split, re.findall("`(.*?)`", text))
    run_hearthdb(*creation[1:], "--uri", uri)
    result = run_dump_tool("mongorestore", uri, path, *namespaces, *options)
    assert result.returncode == 0, result.stderr
    run_hearthdb(*backup[1:], "--uri", uri)
    result = run_hearthdb(*restore[1:], *restore_options, "--uri", uri, check=False)
    run_hearthdb(*cleanup[1:], "--uri", uri)
    return result
