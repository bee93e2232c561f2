# The Rust client reported an applied write as not written

**Found.** A model-run test of the clients, by reading.

**Cause.** After a lost reply, `crates/client` returned its retry's error, even one with `NoWritesPerformed`. The load
generator then sent a refused write again under a new `txnNumber`. Only the restore guarded against that.

**Fix.** The client returns the first attempt's error, and repeats a retry that is refused for overload under the same
number. The restore's own guard is gone.

**Tests.** `report_unknown_outcome_if_the_retry_of_a_write_is_refused`, and `leads.restore_with_lost_reply_and_overload`.

**Cost.** None.
