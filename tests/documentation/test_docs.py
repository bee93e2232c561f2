"""The manual's examples run, and the files, sections, flags, metrics and tests that it names exist."""

import contextlib
import functools
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from harness import BINARY_PATH, REPOSITORY_DIRECTORY, Cluster, reserve_ports, run_hearthdb, wait_until

PAGES = {
    str(path.relative_to(REPOSITORY_DIRECTORY)): path.read_text()
    for pattern in ("README.md", "CHANGELOG.md", "docs/**/*.md", "examples/*/README.md")
    for path in sorted(REPOSITORY_DIRECTORY.glob(pattern))
}
# On these pages, blocks in the languages `sh`, `python` and `js` run. A block that builds HearthDB, needs other
# machines or takes minutes has the language `bash`, and only its flags are checked.
RUNNABLE_PAGES = (
    "README.md",
    "docs/guide/change-streams.md",
    "docs/guide/drivers.md",
    "docs/guide/geospatial.md",
    "docs/guide/regions.md",
    "docs/guide/schemas.md",
    "docs/guide/text-search.md",
    "docs/guide/transactions.md",
    "docs/internals/catalog.md",
    "docs/internals/formats.md",
    "docs/internals/replication.md",
    "docs/internals/storage.md",
    "docs/operations/backup.md",
    "docs/operations/benchmark.md",
    "docs/operations/monitoring.md",
    "docs/operations/recovery.md",
    "docs/operations/security.md",
    "docs/reference/cli.md",
    "docs/reference/commands.md",
    "docs/reference/compatibility.md",
    "docs/reference/errors.md",
    "docs/reference/guarantees.md",
    "docs/reference/limits.md",
)
JOURNAL_ENTRIES = sorted(
    str(path.relative_to(REPOSITORY_DIRECTORY)) for path in REPOSITORY_DIRECTORY.glob("journal/*/*.md")
)
CODE_BLOCK_PATTERN = re.compile(r"^ *```(\w*)\n(.*?)^ *```", re.DOTALL | re.MULTILINE)


def read_sources(*patterns: str) -> str:
    return "".join(path.read_text() for pattern in patterns for path in REPOSITORY_DIRECTORY.glob(pattern))


@pytest.mark.parametrize("page", RUNNABLE_PAGES)
def test_run_examples_twice(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, page: str) -> None:
    """All pages use one cluster, as a reader does."""
    (tmp_path / "hearthdb").symlink_to(BINARY_PATH)
    (tmp_path / "data").symlink_to(cluster.directory)
    (tmp_path / "node_modules").symlink_to(REPOSITORY_DIRECTORY / "node_modules")
    monkeypatch.setenv("HEARTHDB_URI", cluster.get_uri())
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    interpreters = {
        "sh": ["bash", "-euxo", "pipefail", "-c"],
        "python": [sys.executable, "-c"],
        "js": ["node", "--input-type=module", "--eval"],
    }
    programs: dict[str, str] = {}
    for language, code in CODE_BLOCK_PATTERN.findall(PAGES[page]):
        if language in interpreters:
            programs[language] = programs.get(language, "") + code
    assert programs
    for language, program in [*programs.items()] * 2:
        subprocess.run([*interpreters[language], program], cwd=tmp_path, check=True)
        if "cluster restart" in program:
            cluster.wait_for_replicas("eu-west")


def test_follow_deployment_steps(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Runs the commands of "First start" for every node, with a directory and a loopback port in place of a machine."""
    section = PAGES["docs/operations/deployment.md"].partition("## First start")[2].partition("\n## ")[0]
    generation, start, [init], check = (code.splitlines() for _, code in CODE_BLOCK_PATTERN.findall(section))
    (tmp_path / "hearthdb").symlink_to(BINARY_PATH)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.chdir(tmp_path)
    configuration = (REPOSITORY_DIRECTORY / "packaging/hearthdb.toml").read_text()
    addresses = dict(re.findall(r'name = "([\w-]+)", .*address = "([^"]+)"', configuration))
    addresses["us-east-front-0"] = "0.0.0.0:27017"

    with reserve_ports() as base_port, contextlib.ExitStack() as cleanup:
        # Each node also listens on the next port.
        ports = {name: base_port + 2 * index for index, name in enumerate(addresses)}

        def localize_text(text: str) -> str:
            for name, address in addresses.items():
                text = text.replace(address, f"127.0.0.1:{ports[name]}")
            return re.sub(r"[\w.-]+\.example\.com", "127.0.0.1", text).replace(":27017", f":{ports['us-east-front-0']}")

        def select_command(lines: list[str], name: str) -> str:
            role = name.split("-")[2]
            (line,) = (line for line in lines if f"-{role}-0" in line or f"hearthdb {role} " in line)
            return localize_text(line.replace(f"us-east-{role}-0", name))

        subprocess.run("&&".join(line for line in generation if "generate-secret" in line), shell=True, check=True)
        for name in addresses:
            subprocess.run(select_command(generation, name), shell=True, check=True)
            Path(name).mkdir()
            Path(name, "hearthdb.toml").write_text(localize_text(configuration))
            for path in ["cluster.secret", "certificates/ca.pem", *["root.password"] * ("catalog" in name)]:
                shutil.copy(path, name)
            for extension in ("crt", "key"):
                shutil.copy(f"certificates/{name}.{extension}", f"{name}/node.{extension}")
            command = re.sub("/(etc|var/lib)/hearthdb", name, select_command(start, name))
            process = cleanup.enter_context(subprocess.Popen([*command.split(), "--threads", "1"]))
            cleanup.callback(process.kill)
        subprocess.run(init.replace("/etc/hearthdb", "eu-west-store-1").split(), check=True)
        check_command = ["bash", "-ec", localize_text("\n".join(check))]
        wait_until(lambda: subprocess.run(check_command).returncode == 0, "`status --check` succeeds", interval_s=0.5)


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"(?m)^#+ (.*)", CODE_BLOCK_PATTERN.sub("", path.read_text()))
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", [*PAGES, "journal/README.md", *JOURNAL_ENTRIES])
def test_resolve_links(page: str) -> None:
    page_path = REPOSITORY_DIRECTORY / page
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", CODE_BLOCK_PATTERN.sub("", page_path.read_text())):
        file_name, _, anchor = link.partition("#")
        target = page_path.parent / file_name if file_name else page_path
        assert target.exists(), link
        assert not anchor or anchor in list_anchors(target), link


def test_index_all_pages_and_journal_entries() -> None:
    assert [page for page in PAGES if page != "README.md" and f"]({page})" not in PAGES["README.md"]] == []
    journal_index = (REPOSITORY_DIRECTORY / "journal/README.md").read_text()
    decisions = [entry.removeprefix("journal/") for entry in JOURNAL_ENTRIES if not entry.startswith("journal/bugs/")]
    assert [entry for entry in decisions if f"]({entry})" not in journal_index] == []


@pytest.mark.parametrize("page", PAGES)
def test_resolve_paths_of_tests_and_scripts(page: str) -> None:
    paths = re.findall(r"(?<![\w/])(?:tests|scripts)/[\w/*-]+(?:\.\w+)*", PAGES[page])
    assert [path for path in paths if not any(REPOSITORY_DIRECTORY.glob(path))] == []


@functools.cache
def read_help(*subcommands: str) -> str:
    return run_hearthdb(*subcommands, "--help").stdout


@pytest.mark.parametrize("page", PAGES)
def test_accept_documented_flags(page: str) -> None:
    for command in re.findall(r"(?m)(?:^ *|`)hearthdb ([a-z][^`\n#|&;]*)", PAGES[page]):
        subcommand, *arguments = command.split()
        subcommands = [subcommand]
        for argument in arguments:
            if argument[0].isalpha() and f"\n  {argument} " in read_help(*subcommands):
                subcommands.append(argument)
        for flag in re.findall(r"--[a-z][\w-]*", command):
            assert re.search(rf"{flag}\s", read_help(*subcommands) + read_help(subcommand)), f"{flag} in {command}"


def test_define_documented_metrics() -> None:
    sources = read_sources("crates/*/src/**/*.rs")
    names = re.findall(r"`([a-z]+(?:_[a-z]+)+)[`{]", PAGES["docs/operations/monitoring.md"].partition("## Metrics")[2])
    assert names
    assert [name for name in names if f'"hearthdb_{name}"' not in sources] == []


def test_list_all_configuration_keys() -> None:
    sources = read_sources("src/config.rs", "crates/*/src/settings.rs", "crates/protocol/src/limits.rs")
    structs = "".join(re.findall(r"(?s)deny_unknown_fields\)\]\npub struct .*?\n}", sources))
    keys = re.findall(r"(?<!skip\)\]\n)    pub (\w+):", structs)
    assert "max_open_files" in keys
    page_text = PAGES["docs/reference/configuration.md"]
    assert [key for key in keys if not re.search(rf"[`.\[]{key}[`\]]", page_text)] == []


def test_define_tests_of_guarantees() -> None:
    sources = read_sources("tests/*/test_*.py")
    names = re.findall(r"\b(test_\w+)`", PAGES["docs/reference/guarantees.md"])
    assert names
    assert [name for name in names if f"def {name}(" not in sources] == []
    file_names = re.findall(r"`(test_\w+\.py)", PAGES["docs/reference/guarantees.md"])
    assert [name for name in file_names if not any(REPOSITORY_DIRECTORY.glob(f"tests/*/{name}"))] == []
