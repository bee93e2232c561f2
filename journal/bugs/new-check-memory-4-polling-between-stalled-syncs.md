# A polled `check-stop` passed between two stalled syncs

- **Found by:** a model-run test of [the first fix](operations-04-check-stop-beside-full-disk.md).
- **Symptom:** With syncs of 5 s on one store, one of many calls approved the stop of a second, and inserts then timed out.
- **Cause:** Each new write counted as not stalled for its first 750 ms.
- **Fix:** The reports show a stall until a write or an idle log's probe completes within the election timeout. Elections and suspensions still
  use the running write: a voter that is slow but acknowledges is better than a suspended one. A fixed delay after a stall was rejected,
  because any value is too short for some disk and keeps a recovered one unready.
- **Tests:** `tests/cli/test_check_stop_slow_disk.py`, `report_an_idle_disk_as_stalled_until_a_sync_is_fast`.
- **Cost:** An idle store is ready up to 1 s later after a stall. One whose every sync exceeds 750 ms is never ready.
