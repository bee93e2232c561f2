# Libraries mishandle a conflict at the commit

A model-run test of applications found these. MongoDB reports most conflicts at a statement, so it rarely triggers them.
All are open, and their cases are in `tests/faults/applications.py`.

| Library | Cause | Case |
| --- | --- | --- |
| django-mongodb-backend 5.2.4 | It keeps its session after a failed commit, and starts no transaction while it has one. | `django_atomic_after_conflict` |
| MikroORM 6.6 | It counts flushed changes as stored before the commit, so a retry sends nothing. | `mikro_orm_retry` |
| The Node.js driver | `abortTransaction()` throws after a failed commit, which replaces the labelled error. | `abort_handler_after_conflict` |

The first two cases need their library, which the tests do not install.
