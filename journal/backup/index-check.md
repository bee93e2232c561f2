# Checking the indexes of older databases

## Problem

Under release 6d89d5c, a deletion that failed with 146 could remove a document from some indexes and keep it. Queries through such an index omit the document, and the damage
survives an upgrade. Nothing told an operator which database needed a restore.

## Options

| Option | Result |
| --- | --- |
| Add the missing entries | A missing entry of a unique index may have admitted a duplicate, so a report is needed anyway. One document can also have more entries than a commit may write. |
| A row per checked database | New databases would need one too. |
| Report, with the state in the definitions | Chosen. Definitions of format version 1 or 2 decode with a pending check, and version 3 stores nothing once it has passed. |

The check is part of the maintenance step that the sweep already requests. The report uses the durable queue and the catalog's list of schema failures, which
`status --check` reads and which a drop or a replacement of the database clears.

## Cost

Each database of an earlier release that has a secondary index is read once, with one lookup per entry. A new database costs one comparison per maintenance step.

If a duplicate has taken a document's entry, a deletion of that document used to remove the duplicate's entry, which a check that had already passed the
duplicate did not notice. Until the check has passed, a write therefore reads an entry of a unique index before it removes it.
