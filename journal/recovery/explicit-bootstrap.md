# Explicit bootstrap

**Problem.** Nodes inferred a first start from empty disks, and [each rule for that](second-founding.md) left a case: a region
was created twice, a misspelled `--lost-nodes` counted as a declaration, a catalog recovered from a lagging directory, and an
incomplete configuration revived the initial root password. The same rules refused two legitimate starts. Fault cases showed
all six. The running nodes have the same disks, configuration and messages after a loss as at a first start, so no rule can
separate the two. The flag `--lost-nodes` had a related defect: it could stay in a unit file, and three records existed only
to detect that. A sole voter reported its position to the catalog every 100 ms, and still served a disk copy younger than the
last report.

**Decision.** `hearthdb init` is the only source of a first group. `hearthdb override-quorum` leaves a declaration that the
next start deletes. A restarted sole voter waits for an override. This deleted the founders' queries, the file `store-reports`
with its three tables, the 2 s of listening after each start of a catalog node, the position reports, the files `lost-nodes` and
`lost-nodes.time`, and the row `declared_loss`.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| How `init` reaches the nodes | The HTTP port is on loopback and has no authentication. A front serves nobody before `root` exists. | The node protocol, as a node that only opens connections. The logic is a deterministic worker, so the simulator runs it too, and interrupts 30% of its runs. |
| How a repeated `init` recognizes its own groups | "Refuse any data" makes an interrupted run final. A marker on the nodes is a stored request again, which a disk copy revives. | No state. The catalog is created first, and publishes its first topology with `root`, after every region has formed. So data with a topology, or in a region beside an empty catalog, shows a real cluster. |
| Where "every other region" is checked | Only in `init`: a region can fall silent between its answer and the catalog's first claim, and an override has no `init`. | In the catalog's recovery too, by two conditions that were already stored: no first commit, or an unprocessed override. |
| Where `--lost-regions` and the permission for `root` live | On disk, they would outlast the operator's knowledge. | In the catalog nodes' memory. After a restart the operator repeats the command. |
| When the declaration of an override ends | When each shard has recovered, as before. That needs the record of pending shards, and its special cases. | At the next start. A survivor that crashes during the override needs the command again. Within that process it still applies once per shard, because the lost nodes can return within its minute. |
| The order in `add-region` | Registering first. A repeated command could then not tell an interrupted run from a region whose volumes are unmounted. | Bootstrap first. A registered region is never bootstrapped by `add-region`. |
| Where a region of fewer than three stores is rejected | At a node's start. A region that began with one store and has grown still lists one. | In `init` and `add-region`. |

**Wrong guesses.** An empty store now asks the catalog nodes for the topology, to find the stores that have replaced it. Placement
took its first stores from that topology, so a recreated region waited 60 s for a lost store that had joined later. Four fault cases
showed it. Placement now uses the configuration, which also deleted its test for an outdated list.

The first version passed `--lost-regions` to the other survivors of an override only if the list was not empty.
A survivor that had not restarted would then have kept the names of an earlier command, and could have led with them.

A model-run review found two more. A disk snapshot from between `override-quorum` and the start held the declaration, and its restore
overrode the quorum again and lost a commit: a declaration now expires after 15 minutes. And `init` decided in its first complete round,
before a running region that the configuration omitted had announced itself, which revived the initial root password. The 2 s of listening
are therefore back in `init`, but not in `cluster start` or `add-region`. They first applied only to an empty catalog, which left two
cases: a catalog on old disks does not know the stores that have joined since, and an intact one without `cluster-view` resembles
an interrupted run until its leader has loaded. The 2 s now count from the last start or election that `init` sees among the catalog nodes.

**Cost.** One more step at the first start and after a total loss. `add-region` needs the new stores running. The survivor of an
override needs the command again at each restart, until other stores vote. An empty or overridden catalog no longer serves
beside a silent region unless the operator names it.

**Remains.** These need a wrong statement by the operator, or a majority of old disks: `init` while every volume is unmounted and
every other store is down, `--lost-nodes` or `--lost-regions` for something that still exists, and `allow_sole_voters`.
The [founding id](second-founding.md) keeps the two copies of a region apart, and the catalog merges a region that returns.

**Tests.** `tests/recovery/test_bootstrap.py`, `test_repeated_override.py`, `tests/disks/test_sole_voter_disks.py`,
`initializer/tests.rs` in `store`, and `empty_directory_tests.rs` in `catalog`.

## An empty catalog node must still speak first

Deleting the first-start query also deleted the only message that an empty catalog node repeated. The other catalog nodes learn a
replacement's new address from the connections that it opens, so a replacement got no data within 15 s in 5 of 5 runs. Only two slow
cases showed it. An empty catalog node now repeats its topology every 300 ms, as an empty store does, and 6 of 6 runs pass. One of
those cases now runs in CI.
