# One string that is not UTF-8 ended a `mongorestore`

- **Found by:** A model-run test from the view of an application team.
- **Symptom:** None of 100 documents was restored, and the message named neither the encoding nor the document.
- **Cause:** The front failed the whole command for any invalid document of a batch.
- **Fix:** If only its encoding is invalid, the front replaces the document by one whose insertion gets the write error 121 with its `_id`. The
  code matters, because `mongorestore` ends after most other write errors. Rejected: storing the string as MongoDB does, because patterns,
  collations and the tools rely on UTF-8, and most drivers cannot read such a document.
- **Test:** `tests/backup/test_invalid_utf8.py`.
- **Cost:** `mongorestore` reports that document and exits with 0, as after a validator's refusal. A store of 0.4.0 gives the write error 52.
