# One undecodable value stopped every leader
A model's review of the fuzz targets found it. No input is known that stores such a value.

**Cause.** The transaction layer panicked on a database record, schema state or outcome that passed the checksum but did not decode.
Every replica holds the same bytes, so each next leader would have exited too.

**Fix.** Decoding returns a read error. The requests that need the value time out, the first failure is logged, and scans skip the
record. It costs nothing.

**Test.** `serve_other_databases_beside_an_undecodable_value`.
