# Histories of the catalog

## Problem
Ids and feed positions were counters in the catalog's own state. After `--lost-nodes` on a node that lagged, a second user's
new databases got the ids of the first user's, and showed their documents in 8 of 8 cases. Directories were ahead of the
catalog, took its new changes for duplicates, and confirmed them: `dropUser` returned and had no effect.

## Options
| Option | Why not, or why |
| --- | --- |
| Random ids | Stops the reuse, but routes and moves are ordered by id, and the feeds stay confused. |
| A new history only after an override | Old or empty disks on all nodes look like an ordinary start, also to Raft. |
| The Raft term as the history | A wiped group starts at term 1 again. |
| The catalog wins, and directories reload | Discards acknowledged databases and revocations that still exist in every region. |
| A number claimed from a majority of directories in every term, and a copy back from them | Chosen. |

The directories are full replicas of the entries, and a revocation is acknowledged by a majority of them, so they are a
better witness than the catalog's disk. The claim is the first phase of Paxos. Copying back uses the code with which a
directory follows the feeds, so the batches keep their boundaries and no directory or front has to reload.

Every term starts a history, because a loss is undetectable when only an unreachable region holds the lost changes. That
region finds out when it returns, by comparing the lists of starts. Its changes are merged by rule, not replayed: a lost
creation of a user is dropped, since a `dropUser` in between has answered "not found", which counts as a revocation.

## Details that the design needed
- A claim is committed before it is sent. Otherwise a replaced leader that is rejected would claim a higher number.
- A change of a user is in both feeds, and the control feed can be ahead. The recovery then writes one batch that repeats
  those changes and skips to the position that the control feed names.
- A database's id is its offset in the names feed. An overridden shard can therefore be told "dropped" or "lost", and
  deletes data only for the first.
- Moves are cancelled after a loss: the lost commits may have finished them, and a repetition would move a database back.
- No directory knows a move whose end was lost, but its source still has the retired copy. A scan of the data shards after
  a loss finds those moves. Publishing the start of every move would have doubled the feed's volume in a wave.

## What went wrong
- The survivor of an override can be a replaced leader, whose last entries no majority ever had. The recovery discarded
  their routes but kept their outcomes, so a resent `createDatabase` was acknowledged without a database. The simulator
  found it. After meeting a newer history, the catalog now ignores its stored outcomes and withdraws unfinished drops.
- A loss that no feed shows went unnoticed. The simulator lost only the cancellation of a move, and the catalog then asked
  the source for ever. An override now always counts as a loss, and the source's answer ends a cancelled move.
- The first recovery expired both generations of command outcomes. Fronts still had the old generation for 100 ms, so the
  first commands failed with an unknown outcome. Positions (see `late-commands.md`) already stop every old command.
- Removing that also removed the only write of the first commit, and a wiped catalog, which serves after that commit, never
  served. The cluster test found it.

## Cost and evidence
An election takes two more commits and one more round trip between regions. With the default round trips, the first
`createDatabase` after a killed leader takes 0.99-1.02 s instead of 0.76-0.77 s, and after a paused one 2.65-2.71 s
instead of 2.23-2.38 s (three each, a development build, a machine that was not idle). Random rollbacks,
partitions and commands passed 300 seeds of `all_directories_agree_with_the_catalog_after_random_losses`.

## Corrections after a second reading
- The merge compared revocation counts of two histories. Two lost changes of a user therefore outranked one later,
  acknowledged password change, and brought the older password back. The count now starts with the history's number.
- The scan lists incoming copies too. Discarding one directly is unsafe, because its source may still decide for it, so
  the catalog enters the lost move as running and cancels it in the usual way.
- A lost `addRegion` frees its id. Refusing new regions until every directory has answered would block the replacement of a
  region that is gone. Instead, a topology of a later history may replace the last region, whose own nodes then exit.
- A lost switch looked like two databases with one name, so the name kept the dropped one. The merge now asks whether the
  lost history had created the catalog's database, and if so takes the new route as its replacement.
- The merge tests never had an unreachable directory: the model resent the stopped leader's pushes across the new
  partition. A regression test that passed without its fix showed this.
- A catalog on old disks resumed an activation at a home that the database had left twice since. It published that shard's
  answer, and the route went back one epoch for a moment. One simulator seed in 300 showed it. Such steps now address the
  recovered home.
