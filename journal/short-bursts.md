# A short burst failed writes

- **Found by:** A model-run load test.
- **Symptom:** During 2 s at 140% of the capacity, 13 to 40 PyMongo writes failed with 462, and transactions took up to
  16 s. Without load shedding none failed.
- **Cause:** The queue held 50 ms of requests. Every other attempt was refused, until drivers had used up their retries.
- **Fix:** The queue grows until admitting it would take 3 s at the measured rate. Only then does the limit of 50 ms
  apply, until a second passes without a refusal. The share of concurrent databases now follows the admitted rate of the
  others: with their arrival rate, a first version gave them too much.
- **Tests:** `queue_a_short_burst_without_refusals` in `crates/front/src/admission/tests.rs`.
- **Cost:** At the start of a lasting overload, requests wait up to about 3 s. Closed-loop clients above the capacity
  wait instead of being refused.
- **Later:** The simulator's load spikes then caused no 462, and its coverage check failed. The wait became the setting
  `max_burst_wait_ms`. It was first 0 in all layouts with one thread, so that no front with two threads refused anything.
  Each seed now draws 0, 100 or the default. About 3% of the seeds see a 462.
- **A model-run second reading** found two errors, both tested in `crates/front/tests/front/admission.rs`. A stopping front
  exited after 2 s without answering its queue: it now refuses what still waits after 0.5 s. And the reads of closed
  connections still ran: they are now discarded. `maxTimeMS` and revocations were already enforced during the wait, and the
  connection limit bounds the queue. All databases of a shard share the wait, and no refusal comes in a backlog's first second.
