# The manual contradicted itself

- **Found by:** A model-run comparison of all pages, which listed 17 places.
- **Cause:** One page stated a rule without the exception that another gave.
- **Fix:** Fixes in the code settled four: resident memory, superseded nodes under systemd, two homes after an override, and
  users after a catalog loss. For twelve, the pages now agree with the code, for example on `killOp`, interrupted writes,
  schema adoption, roles and the codes 146 and 262.
- **Later:** `guarantees.md` names the [exceptions to erasure](erasure-exceptions.md) too.
- **Test:** None compares prose. `tests/test_docs.py` checks only links, flags, keys and examples.
- **Cost:** None.

A later model-run comparison with the promises of 6d89d5c found these narrower statements. Each describes behaviour that no fix
was attempted for.

| Statement | Why it stays |
| --- | --- |
| An earlier release replaces databases before it reports a new backup as corrupt. | A released binary cannot change. The changelog warns of it. |
| A well-formed value that the command or the cluster refuses exits with 1. | The message names the cause, and scripts can already depend on the code. |
| The erasure deadline of an unfinished restore's copy starts when its lease ends. | Until then, the restore may still be running. |
| A withheld or killed statement fails a backup. | The failure is reported, and a repetition would undo the operator's `killOp`. |
| Time zone rules are those of the bundled tzdata, and a PEM file with a byte order mark is refused. | Both follow from the libraries, and neither loses data. |
