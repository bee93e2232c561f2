# MikroORM's repetition after a failed commit succeeds without its writes

- **Found by** earlier model-run tests. It stays open.
- **Symptom.** A transaction pauses for over 250 ms after a flush, another client changes what it has read, and the commit fails. The
  application's repetition on the same entity manager reports success.
- **Why no fix is possible.** The repetition finds its entities in the identity map, takes them as flushed, and sends no command, so no
  server can refuse it. The first error already has no retry label. What remains is never to fail that commit. Serializability then
  requires the other writer to wait for as long as the client pauses, which is a lock, and the requirements exclude locks. A failover
  fails the commit even then.
- **Test.** `test_mikro_orm_retry_after_stall` is an expected failure.
