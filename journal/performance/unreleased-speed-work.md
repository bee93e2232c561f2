# Unreleased speed work

Commit f13234e holds unfinished speed work that followed 6d89d5c: working sets in the storage engine, bulk transfer for
moves, another allocator and another overload control. Only its final tree survived, without its commits or test results.
Merge 2b2e16a keeps it reachable and takes none of its changes.

A model read the changelog and journal of that tree for bugs that also exist without it:

| Bug | State |
| --- | --- |
| A user without a role learns a commit's outcome by repeating it | Already known |
| A region that grows to five stores keeps three replicas | Already known |
| A restarted store recovers slowly under load, and replica copies start again | Already known |
| Results are charged by their length, but their buffers may have twice that capacity. mimalloc keeps about 900 MiB more. | Two causes of the known excess of memory beside expensive tenants |
| An override gives up an outdated copy for one that another override has lost, and so deletes the last copy | It also takes place with overrides in two regions. That fix was taken over, with a new test |
