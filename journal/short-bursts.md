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
  `max_burst_wait_ms`, which is 0 in the simulator's layouts with one thread, so that both paths run.
