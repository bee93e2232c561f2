# One valid document stopped the feed of all databases

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** After an insert of 16 MiB the feed failed with 10334, also with `$changeStreamSplitLargeEvent`.

**Cause.** An event had the size limit of a document.

**Fix.** An event may have 16 KiB more. In a feed, one that still does not fit becomes `historyLost`.

**Test.** `test_largest_document_has_an_event`, `test_feed_reports_an_event_that_does_not_fit`.

**Cost.** None.
