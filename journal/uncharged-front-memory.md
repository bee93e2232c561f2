# Ended requests kept a front's memory and threads

- **Found by** a model-run stress test.
- **Symptom.** Timed-out uploads and refused transactions took a front past 2 GiB, timed-out reads of `local` blocked
  its jobs, and one user took 86% of its request memory.
- **Cause.** A command's charge ended with its reply, an aborted transaction kept its unchecked database name, a job
  outlived its request, and each size class had a whole share.
- **Fix.** The charge lasts as long as the command's bytes. An abort drops the name. A request owns the closure of its
  job. A size class above 1/64 of the limit counts the user's other classes.
- **Test.** `crates/front/tests/front/outdated_requests.rs`, `tests/test_front_leftovers.py`,
  `limit_the_sum_of_a_users_size_classes`.
- **Cost.** A user's large uploads can delay its medium ones.
