# Moving a voter

**Problem.** A move used to promote the newcomer and then remove the old voter, one Raft change each. That could stop a range for good in two ways.

- *A zone lost in between.* Replicas move within their zone, so two of the four voters were in it, and a quorum was three. `TestLoseAZone` met that once.
- *A removal that only the departed knew to have committed* (seed 38284 at `eee943c`, one in 100,000). The leader committed the removal of a node that was being decommissioned,
  and lost its disk. Both followers had the entry but not the commit, so they still counted four voters. The leaver could have told them, but by then it
  had left every range, and a removed node serves nothing.

## The zone

| Option | Outcome |
|---|---|
| Shorten the window | Built (`a16fe36`): no handover or second order in between. It left one round of Raft, which a cluster that is rebalancing is often in somewhere. |
| Remove first, then add | Not built. Two voters cannot spare either of their zones. |
| **Joint consensus** | Chosen. |

We had put it off as a new rule of voting that would need a new argument for [recall](old-disks.md). Listing the quorums showed how little is new. Say that A and B stay, C goes and D comes.
Four plain voters have the quorums ABC, ABD, ACD and BCD. The joint membership has those and AB. A restarted replica still asks all three others, which meets every one of them.
Afterwards it asks a majority of A, B and D besides itself, and every joint quorum contains a majority of those three.

The descriptor already shows C as a learner, and names the pair in `swap`. So the planner, status, routing and the rule on who may stand see the membership as it will be.
Only `consensus/members.go` knows that C still votes. One function there counts quorums for the lease, for recall and for giving up, and a test compares it with the Raft library's on every subset of up to seven members.
Whoever leads ends a swap that it finds, and a split waits for that.

The cost: if B falls silent during the copy, the range ends with two live voters, A and D. It had two before the move as well. The old order kept C too in that case.

## The removal

| Option | Outcome |
|---|---|
| The removed member vouches for the commit | Built, and what the seed defeated. Removed. |
| Commit any logged removal of a node that has left every range | Unsafe: the entry may be a twin from an earlier term, overwritten elsewhere. |
| The meta range keeps each removal's term | Not built. It is 800 records for a node, and does not help the meta range itself. |
| The leader reports the old members until a later entry commits | Not built. The directory also hears from followers. |
| **Take the vote away first, and remove the learner afterwards** | Chosen. |

An append carries the leader's commit index, and a follower syncs both together. So whoever has the second entry knows that the first has committed, and the second commits only on a majority of those who stay.
Until then the leaver is in the directory, so it is not let go, and the Raft library lets a learner cast a vote when asked. This needs no new message or record, and let us delete the first option.
Status counts a range with a learner that is down as under-replicated, since its followers may still be counting on it.

A move is now four entries in place of three. `TestLeaderIsWipedAndOnlyTheLeaverKnows` stalled on 8 seeds of 8 before, and passes 40.

## What the change did to the scripts

Two planted faults went uncaught afterwards, though every script still passed. In one the leaver now heard of the commit, since two of three make it. In the other, word of the swap's end reached a replica
that the script meant to keep behind. Both scripts had stopped reaching their case. **After a change of protocol, a passing script says nothing until its planted fault fails it again.**

## Left open

The meta range grows from three voters to five by plain promotions, so it has four for the length of one copy, whenever a cluster passes five nodes.
