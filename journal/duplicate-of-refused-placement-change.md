# A refused change of a region could run later

**Found.** A model's review of the code; a unit test confirmed it. It was not reproduced on processes.

**Cause.** A refusal left its reservation valid, so a delayed duplicate of the request was evaluated again.

**Fix.** A refusal makes its reservation outdated.

**Tests.** `a_duplicate_of_a_refused_change_does_not_run_later` in `crates/placement`.

**Cost.** None.
