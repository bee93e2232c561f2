# Revocation

## The problem

A revoked credential must be rejected within 10 s, also by a front that was paused or cut off, and transactions must not
depend on the catalog. The design's rule does both: a revocation is acknowledged once a majority of the directories holds
it, and a front serves only while its last read of such a majority is under 8 s old. These are the details that the rule
left open.

## Decisions

- **Directories read the majority; fronts poll their own directory** every 100 ms. WAN traffic then depends on the number
  of regions, not of fronts, and the check per request is one comparison. Long polling would be faster by 50 ms on
  average, but a proof ages from the time its request was sent, so it would need the periodic poll as well.
- **The reply waits for every responsive directory and one more poll.** Safety needs only the majority. The extra 150 ms
  means that without faults a new password or schema works everywhere when the command returns.
- **Two feeds write the same user.** A drop in the control feed can overtake the create in the names feed. Version checks
  would need a read per change and a permanent tombstone per user. Instead only the names feed writes rows, and up to 256
  control changes that are ahead of it override them. Beyond that the directory sends logins to the catalog.
- **Adding a region changes the majority.** {2, 3} is a majority of three regions and {1, 4} is one of four, and they do
  not intersect. So nothing is acknowledged under the new topology until a majority of the old one holds the addition.
- **A refusal waits too.** If `dropUser` times out and its repetition says "not found", the caller takes that as the
  acknowledgement, so that answer is also held until the majority has the drop.

## Measurements

`scripts/benchmark_control.py revocations`, with a client reading in every region, on a shared 32-core machine:

| Beside | Drops | From the call to the last accepted read: median, maximum | To the reply |
| --- | --- | --- | --- |
| A directory loading a snapshot | 8 | 0.19 s, 0.21 s | 0.37 s, 0.37 s |
| 40,000 moves a minute, with other programs saturating the disk and the CPUs | 120 | 0.33 s, 2.13 s | 0.51 s, 2.75 s |

## A wrong guess

A front that has missed changes, for example after the directory's leader failed, reads its connected users again. If
neither the directory nor the catalog answered, we treated the user as revoked, reasoning that this was safe and rare.
The cluster simulator found it in 2 of 30,000 seeds: `root` got error 13, which drivers do not retry. The front now
repeats the read and lets its proof lapse meanwhile. Lookups carry the directory's position in the names feed, so a
directory can prove a drop without the catalog.
