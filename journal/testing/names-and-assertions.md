# Renaming by script, and assertions for invariants

## Problem

A code review counted about 2,000 uses of everyday words and metaphors in identifiers (answer, refuse, ticket, founder,
verdict, damage), three types named `Host`, two named `LogPosition`, and two meanings of "staged". It also found 0.8
assertions per 1,000 lines, although many module headers state invariants.

## Renames

Six branches were open, and git follows moved files but not renamed identifiers. So one deterministic script did the
rename, and each branch ran it on its own code before recording the rename commit as merged. The script tokenized each
file, so that string literals changed only in their format arguments. It also reported functions that contained both an
old name and its new one, because shadowing compiles. That found one case.

Older journal entries keep the old names:

| Old | New |
| --- | --- |
| answer, refuse, damaged, silent | response or result, reject, corrupt, unresponsive |
| `Ticket` | `CorrelationId`; `WaitPosition` in a transaction's statement queue |
| founder, founding | initial member, bootstrap |
| verdict, judge, suspect, convict | decision, classify, candidate, quarantine |
| `Residence`, `TransferIntake`, `RebuildArbiter` | `OwnershipState`, `IncomingQueue`, `RebuildCoordinator` |
| `Salvage` | `DivergenceMerge` |
| `Survey` | `PositionQuery`, `NodeStatuses`, `NodeReports`, `RoundInput` |
| `Host` in replication, storage and store | `SharedGroupState`, `LsmEngine`, `ReplicaHost` |
| `LogPosition` in transaction | `DatabasePosition` |
| staged commit | multipart commit. "Staged" now means only a database that is being restored |
| `Footprint`, `Episode`, `Shortage` | `AccessSet`, `Cycle`, `SpaceDeficit` |

Twenty simulator seeds had identical event counts before and after. Two things failed on the way: `wants_write` is a
method of rustls and had to stay, and a catalog test compares `Debug` output that contains type names.

Metrics and message texts keep the old words, because operators and tests match them.

## Assertions

The new assertions are `debug_assert!`. Most are on hot paths, or depend on a peer's message or on stored data, where a
panic would stop each replica of a group in turn. The tests and the simulator run with them.

Two invariants could not be asserted as their headers state them:

- "A unit of `Work` does all its reads before its first write" holds for one command. A merge of lost changes writes
  after each change, so the assertion is on commands.
- A recorded command can have a conflict in `CommandOrdering`, if it has no effect. The assertion is instead that the
  position of a name never falls.
