# Other drivers got error 133 after a catalog election, and for commands that changed nothing

- **Found by** a model-run test of the order of commands.
- **Symptom.** A driver that does not resend after error 391 got 133 for its first control command on a connection that had been
  idle during a catalog election, even on a new name. So did a `createDatabase` for a database that another client had just created.
- **Cause.** The leader kept the [position of each name's last command](late-commands.md) only in memory, so every earlier position
  conflicted with a new leader. And a conflict was refused without a look at what the command would do.
- **Fix.** A conflicting command that would change nothing runs, because its order cannot matter.
- **Undone.** Storing each name's position in the commit of its command removed the error after an election, but
  [could lose a database](delayed-drop-after-old-catalog-disks.md).
- **Remains.** A command that would change a name gets 133 if an election, or another client's command on that name, has followed
  its connection's last reply.
- **Rejected.** Refusing such a create, move or `applySchema` also within 1 s of the last reply made the expected failure
  `test_briefly_delayed_creation_of_another_driver_does_not_undo_a_later_drop` pass. But a delayed request has the same bytes and
  timing as a prompt one that was sent later, so correct programs without any fault would get 133.
- **Tests.** `test_other_driver_is_not_refused_for_a_command_that_changes_nothing`. The case `command_order.new_names_after_election`
  is expected to fail.
