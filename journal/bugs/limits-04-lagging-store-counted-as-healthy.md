# A store that never caught up was healthy and ready

- **Found by:** a model-run stress test.
- **Symptom:** Its lag grew without a bound, while `/ready` was 200 and `check-stop` of a second store passed.
- **Cause:** Both looked only at the recovery, which one registered entry completes.
- **Fix:** Such a replica is [`blocked`](durability-01-check-stop-beside-stalled-disk.md). A starting worker is not ready while it receives
  entries that were committed without it, and a ready one stops being so after 3 s of that. **Open:** the catch-up itself is still slower
  than sustained writes.
- **Test:** `test_restarted_store_catches_up_under_sustained_writes` stays an expected failure.
- **Cost:** A restarted store is ready later, by its catch-up and one election timeout.
