# A restore applies a TTL that its database could not adopt

- **Found by** a model-run test of the operator's procedures: 0 of 200 documents remained, with exit code 0.
- **Cause,** by reading. The empty copy adopts the schema. Its TTL deletes each document before the duplicate arrives that
  would have failed the adoption.
- **Open.** `maintenance.restore_with_unadopted_ttl` is an expected failure.
