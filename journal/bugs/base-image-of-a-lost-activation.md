# A failover during a database's arrival left a base image that no restore could open

**Found by.** The simulator with `--archive`, in 1 of about 1,500 seeds (seed 30681 on db067c15).

**Symptom.** A database moved to a shard whose leader then restarted. A restore to a time shortly after the move failed with "the archive
object ... is damaged: its authentication has failed", although no object had been damaged.

**Cause.** The leader drew the stream's key, proposed it with the copy's activation, and uploaded the first base image without waiting for that
proposal. The proposal was lost, and the next leader activated the copy with another key. The stream's path depends on neither, so the
old image counted as one of the new stream. Release 0.4.0 has the same code.

**Fix.** The upload waits until the proposal is applied. The other objects of a stream already came from applied rows.

**Images of earlier releases.** We had argued that no fix can open such an image, which is true. A second model's review noted that it only hides the next leader's
intact image. A restore now replaces a damaged image by an earlier one, if the log still has every segment since that one
(`test_restore_from_the_predecessor_of_a_damaged_base_image`, `test_restore_after_a_failover_during_arrivals_under_release_0_4_0`).

Keeping the intact image beyond its segments would not help: nothing would then tell the lost image from a damaged one with further commits
(`test_restore_fails_once_the_segments_before_a_damaged_base_image_have_expired`). So expiry deletes the unreadable image while the segments still prove that
the stream has no commit between the two (`test_expiry_deletes_an_unreadable_base_image_only_if_it_has_no_commit`). It reads only a second image that has no receipt
and follows the first within 10 minutes.

**Test.** `upload_no_base_image_of_an_activation_that_is_lost`.

**Cost.** None. The upload now starts when the activation is applied, instead of at the archiver's next event.

**Remains.** The restores that select a lost image still fail if the intact one has expired: before the upgrade, after a
commit in the segments between the two, or after a clock's lead of over 10 minutes.
`test_restore_after_release_0_4_0_has_expired_the_intact_base_image` is an expected failure. It passes if the failover interrupts no activation.

We had also listed a lost image that precedes the intact one, but that did not reproduce. In five such failovers with right clocks, all 100 databases were restored to a time
between the two images of a stream. The stream starts with the next leader's activation, so an earlier time selects the move's source. By the code, a lost image is selected only if the intact one
follows the stream's start, and the archive then has a gap at that time anyway: the error would name damage instead of the gap.
