# A region restore lost the schema of a database that was dropped just after a move

**Found by.** A model-run review of the fixes of restores.

**Symptom.** It returned with `schema: null` from the target's archive.

**Cause.** A moved copy's descriptor took the schema from the directory, which no longer had the route at the first upload.

**Fix.** `DropNamed` carries the schema to the descriptor. For an archive of 0.4.0, a second move or a catalog failover in that window, the restore takes it
from the database's stream in another region's archive.

**Test.** `test_region_restore_keeps_the_schema_of_a_moved_database`.

**Cost.** One row per drop until the next upload. In those three cases, the schema is still lost if no other archive has the database.
