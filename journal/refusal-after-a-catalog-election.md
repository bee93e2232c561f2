# Other drivers got error 133 after a catalog election, and for commands that changed nothing

- **Found by** a model-run test of the order of commands.
- **Symptom.** A driver that does not resend after error 391 got 133 for its first control command on a connection that had been
  idle during a catalog election, even on a new name. So did a `createDatabase` for a database that another client had just created.
- **Cause.** The leader kept the [position of each name's last command](late-commands.md) only in memory, so every earlier position
  conflicted with a new leader. And a conflict was refused without a look at what the command would do.
- **Fix.** A name's position is stored in the commit of its command, under a hash of the name, for 200,000 to 400,000 commands. After
  a loss of commits all earlier positions still conflict. A new leader first has the front confirm that the client still waits. A
  conflicting command that would change nothing runs, because its order cannot matter.
- **Cost.** Each ordered command reads one more row and writes one more. If all catalog nodes start on old disks, and no reachable
  directory reveals that, a request that the network has delayed with its connection open can follow a command that those disks lack.
- **Remains.** A command that would change a name gets 133 if another client's command on that name has followed its connection's last reply.
- **Rejected.** Refusing such a create, move or `applySchema` also within 1 s of the last reply made the expected failure
  `test_briefly_delayed_creation_of_another_driver_does_not_undo_a_later_drop` pass. But a delayed request has the same bytes and
  timing as a prompt one that was sent later, so correct programs without any fault would get 133.
- **Tests.** `an_election_neither_causes_nor_hides_a_conflict`, `test_other_driver_is_not_refused_for_a_command_that_changes_nothing`, and the
  case `command_order.new_names_after_election`.
