# Which statements run in the idle scheduling class

Statements on job threads ran in `SCHED_IDLE` whenever a sample of 200 ms showed spare CPU time, so that a waking worker takes
their CPU at once. When the load rose from idle to saturation, a point read that had merely been preempted on its worker went there too,
and took 1.5 to 4.9 s. Only the starved thread could detect its starvation, once it ran.

Now every statement starts on a niced thread, and enters the idle class at its first yield after 3 ms of CPU time. An unprivileged thread
cannot leave that class, so it starts its replacement first and exits after the statement. That replaced the second pool of query threads.

The alternative was to interrupt the statement and start it again in the other pool, which repeats its work. It was not built. The step
from idle to saturation was not measured again; a unit test checks that a short job stays in the normal class. A statement of more than
3 ms can still starve until its next yield.
