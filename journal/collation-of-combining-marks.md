# One collated string ran for minutes

- **Found by** a model-run test of the queries.
- **Symptom.** Inserting 500,000 times U+0F71 under a collated index kept a query thread and its memory after `maxTimeMS` and
  after `dropDatabase`, so another database's sort timed out.
- **Cause.** The collator's time is quadratic in the length of a run of combining marks, and the call was charged as linear. Other
  marks do the same after a contraction or a number.
- **Fix.** The squares of the runs are charged before the call, which moves it off the worker thread. Above the equivalent of one
  run of 8,192 marks it fails with error 2. The keys of a stored document are exempt, so that it can be corrected or deleted.
- **Second cause.** A model-run check of that fix found that a comparison is also quadratic in a common prefix of digits, of Thai
  vowels or of Hungarian digraphs. Strings with a common prefix of 256 bytes are now compared by their sort keys.
- **Test.** `crates/query/tests/unusual_values.rs`.
- **Cost.** One more pass over collated text that is not ASCII. One call can still take half a second. A collated query fails if it
  must compare a string above the limit, and so does the restore of one in a collated index.
