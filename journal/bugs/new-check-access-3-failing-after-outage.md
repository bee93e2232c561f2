# An archive stayed `failing` for minutes after an outage

**Found by.** A model-run test of the unreleased expiry during outages.

**Symptom.** Uploads had resumed, but `status --check` failed for up to 300 s.

**Cause.** The expiry's error stayed until its next job, whose delay had doubled during the outage.

**Fix.** The first upload that succeeds after a failure ends that delay.

**Test.** `tests/archive/test_state_after_expiry_failure.py`.

**Cost.** One earlier expiry job per outage. The archive of a removed region at another server still waits for the delay after its own outage.
