# A failover during a database's arrival left a base image that no restore could open

**Found by.** The simulator with `--archive`, in 1 of about 1,500 seeds (seed 30681 on db067c15).

**Symptom.** A database moved to a shard whose leader then restarted. A restore to a time shortly after the move failed with "the archive
object ... is damaged: its authentication has failed", although no object had been damaged.

**Cause.** The leader drew the stream's key, proposed it with the copy's activation, and uploaded the first base image without waiting for that
proposal. The proposal was lost, and the next leader activated the copy with another key. The stream's path depends on neither, so the
old image counted as one of the new stream. Release 0.4.0 has the same code.

**Fix.** The upload waits until the proposal is applied. The other objects of a stream already came from applied rows.

**Remains.** Such an image that an earlier release has uploaded stays until it expires. It fails the restores up to the stream's next image.
No fix can open it: its key was only in the lost proposal. Nothing else in that stream has the copy's rows, and the restore fails instead of omitting them.

**Test.** `upload_no_base_image_of_an_activation_that_is_lost`.

**Cost.** None. The upload now starts when the activation is applied, instead of at the archiver's next event.

**Review by a second model.** The argument does not hold: in the tested case the lost image only hides the next leader's, which is older, intact and in the
same stream. Left to try: fall back to that image while its segments remain, and keep it in expiry, which now deletes it once the lost one is older than the retention.
