# Maintenance, and zones that are down

**Problem.** A node's replicas were rebuilt after five minutes of silence, so [keeping what it had missed](long-absences.md) helped only short reboots and clusters of three.
Five minutes into the outage of a zone, a cluster of 300 began copying 40 TB into the other two, which would have filled the disks that the manual advises. And `status --check` could not say whether a whole zone might stop.

Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How to put off a rebuild | A time on each node's record, of at most a day | A longer `--repair-after` would leave every dead disk unrepaired for as long. A state without an end gets forgotten. |
| Whether maintenance moves leaders | No | SIGTERM already does, and a node that is back early should serve. |
| Which zones are left alone | One with nine in ten silent, if fewer than three others are up | Demanding all lets one survivor set off the copying. A majority would leave two dead disks of three unrepaired. With many zones, as with racks, a rebuild keeps the replicas apart and is worth doing. |
| How to ask for the rebuild | `nodes rebuild`, which lapses when the node reports | `lost` and `decommission` are final, and take a command for each node. |
| The check for a zone | The meta leader's diagnosis, without the zone's own problems | The command sees only five problems of a kind, and not the ranges' members. |

One trap showed on paper. When a zone comes back, its first node ends the exception while all the rest have been silent for longer than the grace. So the grace begins again then.

**The price.** While a zone is down and nobody asks, its ranges stay at two replicas. Losing both of those then loses data that an automatic rebuild might have saved. A node that dies in another zone meanwhile stops its ranges.

**Tests.** `TestPatchingAZone` runs the commands on six real processes, and `maintenance_test.go` in `cluster/node` has each rule in virtual time.

## The finer rules, at `8fa4fda2`

A zone counts as down when at least two of its nodes, and nine in ten, are silent. If fewer than three other zones are up, its replicas are not rebuilt until you run `ebb nodes rebuild --zone a`, and status says so.
Rebuilding adds half as much again to the other two zones' disks, and all of that moves back when the zone returns. So ask for it only if the zone will be gone for long, and the disks have room.

When the zone's first nodes return, `--repair-after` begins again for the rest.
