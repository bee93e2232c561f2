# A full disk's refusal was reported as an unknown outcome

- **Found by** a model-run rerun of the fault cases: `durability.drop_on_unequal_full_disks` failed in most runs.
- **Symptom.** An insert on full disks got error 6, "the outcome is unknown", instead of 14031.
- **Cause.** Since 00b3d94, the front reports a refusal as an unknown outcome if the write had another delivery, as it has after
  a change of leader. The 14031 of the driver's retry used to replace that error. Since 4b992c5 it has `NoWritesPerformed`, so
  the driver reports the first error.
- **Fix.** 4ed03bd bound writes to a term. A leader that rejects a write for a full disk has found no outcome record, so no
  delivery of an earlier term takes effect, and it rejects the other deliveries of its own term. The front now reports 14031
  if all deliveries went to one home, none named a later term, and the first is younger than the session timeout. The rule is
  in `crates/front/src/worker/write_deliveries.rs`.
- **Still error 6.** A refusal after the write was sent to another home, because the database can return there. A driver whose
  first attempt got no answer also keeps its unknown outcome, because that attempt can still run in a later term.
- **Test.** `report_a_full_disk_as_final_only_if_every_delivery_went_to_one_home`, and the fault case.
- **Cost.** None. No format or protocol changes.
