# Removing a region, and replacing a catalog node

## Problem

An emptied region still counted toward the majority of regions. With one of three emptied and switched off, an outage of the second
stopped the third with error 133. The catalog nodes were fixed for the life of the cluster.

## Changing the majority

Revocations, their proofs and the catalog's claims all rely on intersecting majorities of directories. With the first region breaking
ties, {B, C} is a majority of three regions, and {A} one of the two that remain without C. The options were compared by reasoning.

| Option | Result |
| --- | --- |
| Delete the region in one step | Unsafe: B and C would go on proving to each other while A acknowledges revocations. |
| As for an addition: the former majority must hold the change before any acknowledgement | Every new leader checks that again, so it would need the removed region for ever. |
| Wait until all remaining regions hold the change | Fails when the first of two is removed, which alone is the former majority. |
| Two steps, with both majorities in between | Chosen. It changes one function, which all three users of majorities call. |

The second step also waits until every remaining directory has the names feed. A recovering catalog would otherwise miss a name that only
the former majority held, and the rules for exactly two regions assume that each holds its own databases' routes.

## Lost commits

The first version was tested only with a new leader or an empty catalog. Rolling the catalog back to every commit of a drain and a removal showed
two permanent outages, and reading showed two ways to remove a region that a route still names.

| Case | What happened | Now |
| --- | --- | --- |
| An old disk or an override from before the removal of the first of two regions | The catalog asked for a majority of its stored regions, which is the removed one alone, and never served again. | It counts the regions of its node's newer topology. That is safe, because the joint majority that held the first step intersects both. |
| Lost disks between the steps, with the region down | The scan for lost moves waited for the region's shards, and the second step for the scan. | The scan skips a leaving region. |
| The `control` feed has the first step, and the `names` feed lacks the last move out | A recovered route named the leaving region. | The first step waits for the `names` feed too. |
| A diverged directory returns after the scan for routes | The scan's result was kept. | A recovery discards it. |

## Knowing that the region is empty

A counter per region would need a new metadata format, a count at the upgrade, and a change at every place that writes a route. A removal is
rare, so a background job reads all routes, users and moves instead. The drain makes its result stay true.

## What stays

A region's id is its position in the configuration file, and is part of every shard id. So a removed region keeps its id and name, and the
file keeps an entry. Moving the removed regions to a list of their own left all code that iterates over the regions correct.

Refusing to remove a region with a catalog node would refuse every removal from the default cluster. Its catalog nodes therefore leave
with it, if two remain. The catalog's leader already re-added listed nodes after an override; it now also drops the unlisted ones, but
only while it serves, because its topology may be old before that.
