# One test framework

## Problem

Beside the plain pytest tests, 120 `*_cases.py` files held 1,205 `check_*` functions. They had a second `Cluster`, returned a
tuple of a boolean and a description, and ran through a custom collector, one child process each. mypy skipped them. 531
were a `_control` copy of another function, 108 imports linked the case modules, and `tests/` had 464 pairs of places that
shared six or more lines.

## The conversion

A script edited the syntax trees, so that no condition was typed again.

| Before | After |
| --- | --- |
| `return condition, description` | `assert condition, description`. A description that waits for a future or sends a request is still evaluated on a pass, because it can raise. 12 functions whose callers use the tuple still return it. |
| An incorrect outcome raised `BrokenPromiseError` | Only functions that a `known_issue` test reaches raise it, through `assert_promise`. Expecting `AssertionError` instead would have accepted the assertions of the harness as the known bug. |
| `@define_case` | The fixture `small_cluster`, and `cluster_settings` for the 375 cases that differ from its default |
| A case, its control and their shared function | One test with two parameter sets, for 465 of the 531 controls. The others differ in their cluster, a callback or the presence of an option, and most are one call. |
| A child process for every case | The marker `own_process`, for the tests that fork, change process state, share a seeded generator or measure latency |
| A node above the memory cap was an incorrect outcome | It is an error of the fixture, so it no longer counts as a known issue either. |

The 2,457 collected tests mapped one to one, with equal markers, regions and cluster arguments. The duplicate pairs fell to
88, of which 73 only have the same shape. mypy now reads all files. 52 of them disable single error codes, mostly because they index the
result of `find_one`.

## What was not merged

- `kill_nodes` fails for a node that has already exited, which detects a crash, and the cases' version did not. One lenient
  method would have weakened the plain tests, so `kill_running_nodes` is separate.
- The two functions named `wait_until` differed in raising an error or returning `False`. The second is now `poll_until`.
- The TCP proxies look alike, but each treats the end of a connection differently, and that is what their tests depend on.

## Mistakes of the script

- It moved two different functions named `create_databases` into one module. Ruff's fix for redefinitions can hide such a clash;
  mypy reported the callers.
- The vocabulary pass renamed a fault's method, but not the strings that select it through `getattr`. Only manual tests use it, so a search for
  the old words found it, and no test run would have.
- `Cluster.processes` no longer starts with the launcher. The script shifted the constant indexes, but one exclusive test read the
  output of the last process when there was none. Only the run of the exclusive tests found it.
