# A stalled TLS upload delayed its user's transactions

- **Found by** a model-run test of the ordering of statements by receive time.
- **Symptom.** While an upload lacked the end of its last TLS record, each transaction request of its user waited 1 s.
- **Cause.** A read that yielded no plaintext caused no event, so the front still expected the remainder in the kernel.
- **Fix.** Every read of a connection with receive times causes an event.
- **Test.** `arrival_order.transactions_beside_stalled_upload`.
