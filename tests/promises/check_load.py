"""Checks the results of the load generator, which compares each answer with its own model."""

from collections.abc import Iterator

from promises.history import History, group_by
from promises.verdicts import Promise, Verdicts

# A failure and an unreachable cluster. Any other status is a crash, a hang or a wrong invocation.
EXPECTED_EXIT_CODES = (0, 1, 3)


def check_load(history: History, verdicts: Verdicts) -> None:
    for commands in group_by(history.bench_commands, lambda command: command.region).values():
        for command in commands:
            is_kept = not command.has_wrong_answer() and command.exit_code in EXPECTED_EXIT_CODES
            verdicts.add_case(Promise.LOAD, is_kept, command.end_s, command)
        completed_actions = {command.action for command in commands if command.exit_code == 0}
        if not any(command.has_wrong_answer() for command in commands) and not {"run", "verify"} <= completed_actions:
            verdicts.add_violation(Promise.LOAD, commands[-1].end_s, "no run or no verify completed:", commands[-1])


def describe_load(history: History) -> Iterator[str]:
    for region, commands in group_by(history.bench_commands, lambda command: command.region).items():
        if not (runs := [command for command in commands if command.action == "run"]):
            continue
        duration_s = sum(run.duration_s for run in runs)
        commit_count = sum(run.duration_s * run.commits_per_second for run in runs)
        saturation = [f", saturation {each.commits_per_second:.0f}/s" for each in commands if each.action == "saturate"]
        yield (
            f"load in {region}: {runs[0].rate}/s offered{''.join(saturation)}, {commit_count:.0f} commits in "
            f"{duration_s:.0f} of {runs[-1].end_s - runs[0].start_s:.0f} s"
        )
