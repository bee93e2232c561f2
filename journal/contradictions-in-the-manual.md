# The manual contradicted itself

- **Found by:** A model-run comparison of all pages, which listed 17 places.
- **Cause:** One page stated a rule without the exception that another gave.
- **Fix:** Fixes in the code settled four: resident memory, superseded nodes under systemd, two homes after an override, and
  users after a catalog loss. For twelve, the pages now agree with the code, for example on `killOp`, interrupted writes,
  schema adoption, roles and the codes 146 and 262.
- **Later:** `guarantees.md` names the [exceptions to erasure](erasure-exceptions.md) too.
- **Test:** None compares prose. `tests/test_docs.py` checks only links, flags, keys and examples.
- **Cost:** None.
