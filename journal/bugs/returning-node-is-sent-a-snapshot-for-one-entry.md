# A node that had been cut off was sent whole ranges, though the backlog had what it missed

**Found by** tracing why `TestLaggingReplicaDividesInStepsBeforeItsNextSplit` failed in 6 seeds of 40. It had been put down to the scenario.

**How it showed.** In those seeds the lagging replica never applied the split, since it was sent a snapshot. It had applied entry 407 and acknowledged 408. The leader's backlog began after 408.

**Cause.** A leader keeps what its voters have not *acknowledged*, but began to send from what the voter had *applied*. A follower hears of a commit only with the next message.
So a range with an entry on its way at the moment of the cut was copied whole, which is every busy range. No answer was wrong, but a lost zone's return cost a copy of its busiest ranges.
The tests of [long absences](../long-absences.md) crashed a node of a range that was at rest.

**Fix.** If the backlog does not reach back to what the voter has applied, the entries start after what it has acknowledged. The first append then commits what it already had.

My first fix always started at the later of the two. Four scenarios of reverted machines then hung, since those have lost what they acknowledged. So a receiver that lacks the entry before the piece now asks for a snapshot.
A receiver of 0.5.0 does not. If it is also reverted, that replica can wait until its node is upgraded or the leader changes.

**Test.** `TestAbsentNodeThatMissedACommitIsSentWhatItMissed` failed in 12 seeds of 12, and now passes in 40 of 40.
The split's scenario then failed in 1 seed of 40, for [another reason](../outdated-scenarios.md#a-lagging-replicas-two-splits).
