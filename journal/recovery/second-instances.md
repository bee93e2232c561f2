# Second instances of a node

## Problem

B is paused, and started again elsewhere on an empty disk. The second instance recovers, and commits with A while C is
cut off. A and the second instance die, and the first resumes. It never restarted, so it was still recovered, and it
elected C without those commits: 6 of 6 acknowledged writes were missing. The restart quorum rule assumed that a start
ends the previous process.

## Options

| Option | Result |
| --- | --- |
| A pause makes a replica recovering | It needs a clock that notices every pause, and does nothing for a first instance that is only cut off. Not built. |
| Peers refuse an older start in the handshake | Starts have no order without a clock, and a peer that never met the second instance knows nothing. Not built. |
| **The membership registers one incarnation per node** | Chosen. The entry that used to complete a recovery now also says whose it is. |

Replacing B1 by B2 in one step is unsafe, because {B1, C} and {A, B2} do not intersect. So B1 stops counting when the
registration is appended, and B2 starts when it is committed. In between the quorums only shrink, so registrations need
not wait for each other or for a change of the voters. `Membership::position` therefore still names the last change of
the members, and placement sees no change at a restart.

The first design registered any new incarnation that replied. A reply of an ended process that is delayed past its
successor's recovery would then supersede the running one, and make a healthy node exit. Now the incarnation must have
acknowledged the previous registration, which proves that it ran later, and needs no new message.

## Checks

The model was extended before the implementation. Both instances run independently, any message reaches either, and
neither ever exits. Counting a superseded instance, or a second one before its registration is committed, each
produces a violation.

| Nodes | Voters | Campaigns | Entries | Restarts | Second instances | States, no violation |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 3 | 2 | 2 | 0 | 1 | 145,087 |
| 5 | 5 | 2 | 2 | 0 | 1 | 2,957,743 |
| 3 | 3 | 2 | 2 | 1 | 1 | 6,093,189 |
| 3 | 3 | 3 | 2 | 0 | 1 | 9,259,122 |
| 3 | 3 | 2 | 3 | 0 | 2 | 18,332,241 |
| 4 | 3 | 2 | 2 | 0 | 1 | 21,099,697 |

Larger searches, such as two second instances with three campaigns or with five voters, did not finish in
400 s. 4,000 random schedules with second instances pass, and 4,000 without them never report a supersession.

A claim grows by 8 bytes per voter and a probe answer by 8 bytes. The effect on throughput was not measured.
