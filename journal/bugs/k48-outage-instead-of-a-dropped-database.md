# A slow request on a dropped database got 133 instead of 26

- **Found by:** A model's reading of the code.
- **Symptom:** A request whose database had been dropped failed early, with the error of an outage.
- **Cause:** A front ends a slow call when a lookup finds no database of its name, and then looks the name up again. If that failed, it had forgotten the first answer.
- **Fix:** The operation records the first answer, which applies unless the second is newer. It does so only if the request arrived before the first lookup began,
  because a later one may follow a creation of the name.
- **Test:** `report_the_drop_that_has_ended_a_slow_call_although_the_next_lookup_does_not_show_it`.
- **Cost:** None.
