# Closing a cursor advanced the session's time

**Found by** a model-run test of change streams. A stream from `session.operation_time` lacked an update that the session's read had missed.

**Cause.** Every command without a database got the front's clock as its `operationTime`, also `killCursors`.

**Fix.** Only `hello` and `ping` get it. The others repeat the session's time.

**Test.** `test_closing_a_cursor_keeps_the_time_of_its_session`.

**Cost.** None.
