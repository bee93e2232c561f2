# The promise check excused rolling restarts, and stalls that the nodes caused

- **Found by** a model-run review of the checks' allowances.
- **Symptom.** Every error during a rolling restart or upgrade passed, and a latency limit paused whenever the machine stalled, even if
  the nodes themselves had saturated it.
- **Fix.** A restart is no outage any more. The record has each front's restart, and excuses only that front's network errors and 91.
  A sampler records the nodes' share of the CPUs and of the written bytes, and a stall counts against them above one half.
- **What it found.** 33 of 36,873 operations failed to connect in 8 rolling restarts, all during the restart of a region's second
  front. The documented procedure stopped it as soon as the first was ready, but a driver uses a restarted front only after its next
  heartbeat. The procedure and the Kubernetes manifest now wait 10 s, and 141,034 operations in 8 restarts then had no violation.
  One client saw refused connections for 1.4 s, on a machine with a load of 90. A small program did not repeat that.
- **Test.** `test_accept_only_the_errors_of_a_restarting_front`, `test_subtract_only_measured_stalls_from_write_pause`.
- **Review.** A model that had not written the change found the checks at least as strict, except that the planted loss below no longer exercises the random power loss.
  It confirmed that PyMongo ignores a restarted front for about 9 s, but saw only stalls of 0.6 s without the wait, and no error in 9,440 operations.
- **Cost.** A rolling restart takes 10 s more per front.
- **Beside it,** `test_find_the_loss_of_an_unsynced_log` missed its planted loss in 3 of 6 runs, and 1 of 3 more. Its power loss kept
  each store's unsynced writes with a random probability of up to 1, which is the probable cause. It now drops them all.
