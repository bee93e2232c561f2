# An override waited for a replica that no longer existed
One simulator seed in 1,200, run by a model, found it. A shard stayed without a leader after `--lost-nodes`.

**Cause.** The survey kept the highest log position that each node had ever reported. The best survivor then learned that it had been
removed, and the others waited for it until the override expired.

**Fix.** A lower position replaces one that has not been repeated for 5 s. It costs nothing.

**Test.** `test_override_proceeds_after_the_preferred_survivor_has_lost_its_data`.
