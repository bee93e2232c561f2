"""The pytest plugin for the markers that `pyproject.toml` declares."""

from pathlib import Path

import pytest

from harness import REPOSITORY_DIRECTORY, BrokenPromiseError

OPTIONAL_MARKERS = ("slow", "manual")
# The promise check discards its timings during stalls. Its package is independent of these markers.
PROMISE_CHECK_PATH = REPOSITORY_DIRECTORY / "tests/promises/test_short_run.py"

with_trigger = pytest.mark.parametrize("is_triggered", [True, False], ids=["trigger", "control"])


def pytest_addoption(parser: pytest.Parser) -> None:
    for name in OPTIONAL_MARKERS:
        parser.addoption(f"--{name}", action="store_true", help=f"also run the tests that have the marker `{name}`")


def build_expected_failure(title: str, is_deterministic: bool = True) -> pytest.MarkDecorator:
    return pytest.mark.xfail(reason=title, raises=BrokenPromiseError, strict=is_deterministic)


def find_known_issue(item: pytest.Item) -> pytest.Mark | None:
    """A function's marker does not apply to its parameter sets with the id `control`."""
    callspec = getattr(item, "callspec", None)
    if callspec and "control" in callspec.id.split("-"):
        return next((mark for mark in callspec.marks if mark.name == "known_issue"), None)
    return item.get_closest_marker("known_issue")


def pytest_itemcollected(item: pytest.Item) -> None:
    if issue := find_known_issue(item):
        item.add_marker(build_expected_failure(*issue.args, **issue.kwargs))
    if item.get_closest_marker("manual"):
        item.add_marker(pytest.mark.timeout(0))
    if item.path == PROMISE_CHECK_PATH:
        item.add_marker(pytest.mark.exclusive)
        item.add_marker(pytest.mark.real_disk)


def list_named_tests(config: pytest.Config) -> set[tuple[Path, str]]:
    """Returns the file and the name of each test that an argument names as FILE::NAME."""
    arguments = (argument.partition("::") for argument in config.args)
    return {((config.invocation_params.dir / path).resolve(), name) for path, _, name in arguments if name}


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    disabled_markers = [name for name in OPTIONAL_MARKERS if not config.getoption(name)]
    named_tests = list_named_tests(config)

    def is_selected(item: pytest.Item) -> bool:
        is_named = any((item.path, name) in named_tests for name in (item.name, item.name.partition("[")[0]))
        return is_named or not any(item.get_closest_marker(name) for name in disabled_markers)

    config.hook.pytest_deselected(items=[item for item in items if not is_selected(item)])
    items[:] = filter(is_selected, items)
