"""The manual's examples run, and the files, sections, flags, metrics and tests that it names exist."""

import functools
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from harness import BINARY_PATH, REPOSITORY_DIRECTORY, Cluster, run_hearthdb

PAGES = {
    str(path.relative_to(REPOSITORY_DIRECTORY)): path.read_text()
    for pattern in ("README.md", "CHANGELOG.md", "docs/*.md", "examples/*/README.md")
    for path in sorted(REPOSITORY_DIRECTORY.glob(pattern))
}
# On these pages, blocks in the languages `sh`, `python` and `js` run. A block that builds HearthDB, needs other
# machines or takes minutes has the language `bash`, and only its flags are checked.
USER_TOPICS = ("backup", "benchmark", "cli", "drivers", "recovery", "regions", "schemas", "security", "transactions")
CODE_BLOCK_PATTERN = re.compile(r"^ *```(\w*)\n(.*?)^ *```", re.DOTALL | re.MULTILINE)


def read_sources(*patterns: str) -> str:
    return "".join(path.read_text() for pattern in patterns for path in REPOSITORY_DIRECTORY.glob(pattern))


@pytest.mark.parametrize("page", ["README.md", *(f"docs/{topic}.md" for topic in USER_TOPICS)])
def test_run_examples(private_cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, page: str) -> None:
    (tmp_path / "hearthdb").symlink_to(BINARY_PATH)
    (tmp_path / "data").symlink_to(private_cluster.directory)
    (tmp_path / "node_modules").symlink_to(REPOSITORY_DIRECTORY / "node_modules")
    monkeypatch.setenv("HEARTHDB_URI", private_cluster.get_uri())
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
    for language, program in programs.items():
        subprocess.run([*interpreters[language], program], cwd=tmp_path, check=True)


def list_anchors(path: Path) -> list[str]:
    headings = re.findall(r"(?m)^#+ (.*)", CODE_BLOCK_PATTERN.sub("", path.read_text()))
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


@pytest.mark.parametrize("page", PAGES)
def test_resolve_links(page: str) -> None:
    page_path = REPOSITORY_DIRECTORY / page
    for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", CODE_BLOCK_PATTERN.sub("", PAGES[page])):
        file_name, _, anchor = link.partition("#")
        target = page_path.parent / file_name if file_name else page_path
        assert target.exists(), link
        assert not anchor or anchor in list_anchors(target), link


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
    names = re.findall(r"`([a-z]+(?:_[a-z]+)+)[`{]", PAGES["docs/monitoring.md"].partition("## Metrics")[2])
    assert names
    assert [name for name in names if f'"hearthdb_{name}"' not in sources] == []


def test_define_tests_of_guarantees() -> None:
    sources = read_sources("tests/test_*.py")
    names = re.findall(r"\b(test_\w+)`", PAGES["docs/guarantees.md"])
    assert names
    assert [name for name in names if f"def {name}(" not in sources] == []
