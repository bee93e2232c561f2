"""Checks that an undrop returns the writes up to the drop, and that nothing returns or holds an erased database."""

from promises.check_features import list_successes
from promises.check_replay import NAMESPACE_NOT_FOUND, OPERATION_FAILED
from promises.history import OK, History, group_by
from promises.verdicts import Promise, Verdicts


def check_undrops(history: History, verdicts: Verdicts) -> None:
    databases = [group_by(steps, lambda step: step.action) for steps in history.group_steps("undrop").values()]
    can_find_markers = any(search.values["files"] for actions in databases for search in actions["search_files"])
    for actions in databases:
        for step in actions["undrop"] + actions["read"]:
            if step.request.code in (NAMESPACE_NOT_FOUND, OPERATION_FAILED):
                verdicts.add_violation(Promise.UNDROP, step.request.end_s, "the database is lost:", step)
        acknowledged_keys = {insert.values["key"] for insert in list_successes(actions["insert"])}
        sent_keys = {insert.values["key"] for insert in actions["insert"]}
        for read in list_successes(actions["read"]):
            is_kept = acknowledged_keys <= set(read.values["keys"]) <= sent_keys
            verdicts.add_case(Promise.UNDROP, is_kept, read.request.end_s, read, "after", acknowledged_keys)
        for use in actions["use_erased"]:
            if use.request.code in (OK, NAMESPACE_NOT_FOUND):
                verdicts.add_case(Promise.ERASE, use.request.code != OK, use.request.end_s, "succeeded:", use)
        if list_successes(actions["erase"]) and can_find_markers:
            for search in actions["search_files"]:
                verdicts.add_case(Promise.ERASED_FILES, not search.values["files"], search.request.end_s, search)
