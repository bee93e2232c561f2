# A cluster with a low write limit could not restore its own backup

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With `limits.max_transaction_write_bytes` below 512 KiB, `restore` failed with 257.
- **Cause.** It inserted batches of a fixed 512 KiB.
- **Fix.** A batch that gets 257 has written nothing. It is split in halves, each with a new `txnNumber`, down to one document.
- **Test.** `operator_inputs.restore_with_low_write_limit`.
- **Cost.** Under such a limit, the documents are sent once more for each halving.
