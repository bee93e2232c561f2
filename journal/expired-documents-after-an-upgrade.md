# Documents that expired under 0.1.0 return after the upgrade

- **Found by:** A model-run test of upgrades.
- **Symptom:** Under 0.1.0 a client saw a document expire. A schema version then removed the TTL, and the database stayed idle
  until the upgrade, after which the document was returned again. An upgrade to 6d89d5c deletes it.
- **Cause:** 0.1.0 hides expired documents instead of deleting them. An adoption now changes a TTL before anything expires under
  the old one, because 6d89d5c deleted the documents of idle databases by an outdated TTL.
- **Fix:** None is known. The document should stay absent if it expired before the schema changed, and must survive otherwise.
  0.1.0 stored neither the time of that change nor its reads, so the files do not tell the cases apart, and the upgrade keeps the
  document. The changelog has the step that avoids this.
- **Test:** The expected failure `hidden_documents.expired_document_after_upgrade`.
