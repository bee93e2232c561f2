# A stalled log reader stopped a front

**Found.** A model-run test of the operator's procedures. With standard error on a pipe that nothing read, a front
stopped after 222 control commands.

**Cause.** Worker threads wrote the log themselves.

**Fix.** Unless the log is a regular file, its own thread writes it. A worker waits 50 ms for its line, and after that
not at all until the reader has caught up. Beyond 64 MiB, lines are dropped and counted and control commands are
refused, so no command runs without its audit record.

**Tests.** `test_front_serves_while_its_log_is_not_read` in `tests/test_node_settings.py`.

**Cost.** A node that exits during a stall loses the queued lines. Refusals are not logged while the queue is full.
