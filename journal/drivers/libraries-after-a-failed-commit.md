# Libraries mishandle a conflict at the commit

A model-run test of applications found these. An [expiring priority](../transactions/early-conflicts.md) later fixed them for conflicts, except
with the plain Node.js driver.

| Library | Cause | Case |
| --- | --- | --- |
| django-mongodb-backend 5.2.4 | It keeps its session after a failed commit, and starts no transaction while it has one. | `applications.django_atomic_after_conflict` |
| MikroORM 6.6 | It counts flushed changes as stored before the commit, so a retry omits them. | `applications.mikro_orm_retry` |
| The Node.js driver, also under MikroORM | `abortTransaction()` throws after a failed commit, which replaces the labelled error. | `applications.abort_handler_after_conflict`, `applications.mikro_orm_conflict_label` |
| Motor 3.7 | `with_transaction` commits outside its retry loop. | `connectors.motor_conflict` |

MongoDB 7.0.34 showed all four when `failCommand` failed a commit with 112. It avoids them in plain use because its write
statements lock their documents, so that the second writer fails at its statement.

## Failed attempt: report the conflict at a statement

A build validated a transaction with writes after each statement, tried its repair, and failed the statement if that failed.
The four `applications` cases then passed, because their other writer commits between a read and a write. But contending
transactions mostly finish their statements before either commits. In this comparison each client runs 100 transactions
that read and then write one document. Each figure is one run on 3 cores.

| Clients | Unchanged | Early report | MongoDB |
| --- | --- | --- | --- |
| 8 Django threads: threads left without transactions | 7 | 7 | 0 |
| The same with 5 ms between the read and the write | 7 | 7 | 0 |
| 2 MikroORM clients: failed commits | 99 | 98 | 0 |
| 8 MikroORM clients: failed commits | 409 | 370 | 0 |
| 2 Motor sessions: errors that reach the application | 100 | 98 | 0 |

The build also failed a transaction that commits today: another client changed a value that it had read, and restored it
before the commit. So a conflict is not certain at a statement while repair is possible. The change was dropped.

## Why no other answer helps

- **Preventing the failed commit** takes a lock. Of two transactions that have read and written one document from the same
  state, only one may commit. So the second write statement would have to fail or wait because of a transaction that is
  still open, and every other writer too. The requirements exclude that.
- **Django** ends its session only if `commit_transaction` or `abort_transaction` returns. After a failed commit, PyMongo raises
  in both without contacting the server, as soon as the session has sent one more statement.
- **MikroORM** names itself, so the [rerun check](rerun-without-saved-changes.md) applies. It refused a retry that repeated its
  query. In the open case the retry finds the entity in its identity map, and sends no command at all.
- **Node.js and Motor** raise the error in the client, whatever its code and labels. Only success avoids it.
