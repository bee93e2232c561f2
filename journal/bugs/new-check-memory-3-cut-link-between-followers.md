# `check-stop` approved the stop of a leader whose followers could not reach each other

- **Found by:** a model-run test of the health reports.
- **Symptom:** After the approved stop of the catalog's leader, every `createDatabase` failed.
- **Cause:** All replica states were the leader's view, and followers exchange no messages.
- **Fix** (`crates/store/src/member_links.rs`): Each worker sends the other members of its groups one report per second, which names those from
  which it has had none for 3 s. The leader shows a follower as `blocked` if that names a voter which the leader reaches. The catalog's
  `waitingFor` names the link.
- **Tests:** `tests/cli/test_check_stop_partial_partition.py`, `report_a_member_only_after_silence_that_this_process_has_observed`.
- **Cost:** A new message under cluster version 5, so the link stays unnoticed before the finalization. Both ends of a cut link are `blocked`, so
  `check-stop` also refuses some stops that would be safe, such as that of either end.
