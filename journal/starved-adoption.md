# A write waited 1 s for the adoption of a small schema change

- **Found by** model-run [promise checks at 70% of saturation](failures-of-the-loaded-promise-check.md), with seed 32.
- **Symptom.** A write in a region without a fault took 1.01 s during an `applySchema`.
- **Cause.** An adoption's job ran in the idle scheduling class, unless its database already ran another query job. If the CPUs
  became saturated after the last sample of their load, the job starved, and requests waited for their limit of 1 s. Expiry, for
  which requests wait just as long, had the same mistake.
- **Fix.** No query job of an adoption or of maintenance runs in the idle class.
- **Test.** `run_no_adoption_job_in_the_idle_class` and `run_no_expiry_job_in_the_idle_class`.
- **Measurement.** A cluster on five cores indexed 5,000 documents for a new version, and ten busy loops started 20 ms before the
  first write. In six rounds that write took 0.36 to 1.01 s with f8607e2, twice over 1 s, and 0.03 to 0.11 s with the fix. The
  original runs did not record the job's class, so only the symptom links them to this cause.
- **Cost.** Index builds of a schema, expiry and sweeps run on niced threads even while the CPUs have spare time, and so can
  [delay other databases' requests](task-scheduler.md) more than before. That was not measured.
