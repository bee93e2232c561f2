# A hash collision refused a correct rerun of the plain Node.js driver

- **Found by** a model-run test of the [fix for unnamed Mongoose](unnamed-mongoose-without-version-key.md).
- **Symptom.** Every attempt had 60 finds by `_id` and one update. One of 1,434 reruns got 112 without a label at its commit.
- **Cause.** The mark had a hash of the counts with 229,375 values, and the commit compared it with one candidate per find.
- **Fix.** The mark has the counts themselves, plus an offset from the transaction's id. A rerun matches only the counts that its previous
  attempt had. Above 446 updates or 511 finds they wrap around, but attempts with the same number of both kinds together still differ.
- **Remains.** A session's later transaction can match an older mark with the former chance, until a reply has raised its time.
- **Test.** `accept_every_rerun_with_the_same_statements`.
- **Cost.** None.
