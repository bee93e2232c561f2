# An empty `--lost-nodes` created a region again

- **Found by** a model's reading of the code, and then reproduced.
- **Symptom.** Founders on empty disks with `--lost-nodes=`, as an unset shell variable produces it, created a region that
  had held data again, without its databases. Without the flag they wait, because the disks may only be unmounted.
- **Cause.** The argument parsed as one empty name. Founding and the directory only ask whether the list is empty.
- **Fix.** A list of only blank names becomes the empty list when the node starts. Other lists stay unchanged: a store
  compares them with the recorded list, so removing a blank name could apply a declaration a second time.
- **Test.** `declare_no_loss_without_a_node_name` in `src/node.rs`, and `operator_limits.empty_lost_nodes`.
- **Cost.** None.
- **Remaining.** Any other name still counts as the declaration, even a misspelled one: `open_issues.misspelled_lost_node`,
  an expected failure. No fix was attempted.
