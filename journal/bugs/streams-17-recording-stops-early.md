# Recording could stop 60 minutes after the last stream

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** A consumer that returned after 63 minutes got 286, although the manual says 75.

**Cause.** The stored time of the last read lags by up to 15 minutes, and the limit of 75 minutes counted from it.

**Fix.** The limit now adds that lag to the 75 minutes.

**Test.** `test_record_for_75_minutes_without_a_stream`.

**Cost.** An unwatched database records for 15 minutes longer.
