# A find of 40 small documents took 1.4 GiB

- **Found by** a model-run test of queries.
- **Symptom.** An indexed `find` fetched over 32 small documents in `_id` order. The store then read the 220 documents of 4 MB that followed them.
- **Cause.** The read-ahead sized its scan by the rows read so far, and storage bounded a scan only in rows.
- **Fix.** It uses the [bounded scan](queries-02-scan-holds-whole-collection.md). It also stops reading ahead once a scan has met a large row. Otherwise alternating
  small and large documents would cost one large one per result.
- **Test.** `test_find_of_small_documents_reads_no_large_neighbours`.
- **Cost.** A statement that has met a row above 32 KiB uses point reads from then on.
