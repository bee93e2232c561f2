# A lead that passed before `upgrade finalize` was forgotten

**Found by** a model-run test of the fixes of wrong clocks. A restore that was refused during a lead succeeded after it, with 0 of 100 documents.

**Cause.** The object `undated` was written only at cluster version 5.

**Fix.** It is written at every version. Release 0.4.0 lists only the names of the logs, and reads their objects by name, so it ignores this one.

**Test.** `test_inherited_leads.py::test_restore_after_a_lead_has_passed`.

**Cost.** None.

**What remains.** A lead that has passed before the stores were upgraded is not recorded. Segments have no wall time, and flushes also give
nearly equal watermarks, so we did not infer periods from watermarks that stand still.

**Why no fix closes that.** Let a wrong clock advance a shard of 0.4.0 to the time L, and let it commit and upload once before the real time reaches L. In a
second run the clocks are right, and the shard is idle until it commits and uploads at L. Both leave one segment with the same times, and later
uploads overwrite the head. A restore to a date before L must fail in the first run, and succeed without that commit in the second, as the manual of 0.4.0 promises
for an idle database. Modification times would differ, but a copy of the archive changes them. A lead with several uploads could be guessed from their watermarks; that is not built.

**Review by a second model.** The argument holds for a copied archive and one upload. In the original bucket, a segment whose modification time is well before
its watermark proves a lead, and a copy only makes that time later, so that check is left to try, as is the one for several uploads.
