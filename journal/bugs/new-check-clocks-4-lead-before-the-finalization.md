# A lead that passed before `upgrade finalize` was forgotten

**Found by** a model-run test of the fixes of wrong clocks. A restore that was refused during a lead succeeded after it, with 0 of 100 documents.

**Cause.** The object `undated` was written only at cluster version 5.

**Fix.** It is written at every version. Release 0.4.0 lists only the names of the logs, and reads their objects by name, so it ignores this one.

**Test.** `test_inherited_leads.py::test_restore_after_a_lead_has_passed`.

**Cost.** None.

**What remains.** A lead that has passed before the stores were upgraded is not recorded. Segments have no wall time, and flushes also give
nearly equal watermarks, so we did not infer periods from watermarks that stand still.
