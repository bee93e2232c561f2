# A user's awaited moves delayed its other bulk commands

- **Found by** a model-run test of the [queues per user](one-user-delays-control-commands.md), which had introduced it.
- **Symptom.** Beside four `moveDatabases` of 10,000 empty databases, the same user's `createUsers`, `createDatabases` or `moveDatabases` of
  one item took over 8 s instead of under 1 s, also between two other regions.
- **Cause.** All bulk commands of a user shared one queue, and the permit of a waiting `moveDatabases` lasts until its moves end.
- **Fix.** Waiting moves have their own queue, and commands of at most 1,024 of them another one. Rejected: returning the permit once the
  catalog has queued the moves. Each awaited move keeps one of the worker's 131,072 calls, so one user could take them all again.
- **Test.** `test_awaited_moves_do_not_delay_other_bulk_commands`, and `start_other_bulk_commands_beside_awaited_moves`.
- **Cost.** One user can have 64,096 calls of a worker instead of 30,000. A command still waits for other regions' moves if its user awaits
  30,000 in large commands, or 4,096 in small ones, on that thread. The front does not know a move's source before it sends it. `wait: false` avoids that.
