# `now` in one round, and four timekeepers

Two things that [timekeepers](timekeepers.md) had left.

## One round

**Problem.** `ebb now` and a read as of now need a second round if any timekeeper has had a higher offer than their own. While other nodes write, one that offers a moment later nearly always gets to some timekeeper first.

| Option | Verdict |
|---|---|
| Count a time as covered if four timekeepers' clocks have passed it | Not built. Later writes would be above it, but a later `now` could be below, since it goes by the offers. |
| Offer a time ahead of the node's clock | The [model](epochs.md#what-the-models-found) shows that the operator's override would miss it. |
| **Move the node's clock on by the usual length of a round, at most 10 ms, and offer that** | Built. It is an ordinary offer, so no rule changes. The answer is about the true time at which it is given. |

In the simulator, with 20,000 other requests a second, a call took 2.16 ms on 12 nodes and 2.91 ms on 36. It now takes 1.64 and 2.38 ms, against 1.60 and 2.34 ms on an idle cluster.
Two nodes that ask at the same moment can still cost one of them a second round. Stamps may run ahead of physical time by that one round.

## Four nodes

Four nodes had three timekeepers, since four survive no more deaths. But any two quorums of four share two, so they also allow for a restart, and three do not: a restart just after a death stopped all writes. Four nodes now have four.

Three remain where the zones leave no choice, as with four nodes in three zones, and the known issue with them. The cure there is to count a timekeeper as not restarted if its run record has been vouched for.
That proof must reach back to the very life that the epoch names, and cover the epoch's own file, so it needs the model first. It was not built.

## Behind a busy relay

Once [relays kept in step with the beat](reads-by-round.md), their pause among 36 nodes rose from 480 to 650 µs. `now` made no second round, but waited longer for its first, and `TestNowTakesNoLongerWhileOthersWrite` failed.

| Option | `now` when busy, over idle, in eight seeds | Messages for a call, in `BenchmarkMessages` |
|---|---|---|
| As it was | 1.12 to 1.21 | 1.78 |
| Round the pause to the nearest fraction of a beat | 1.03 to 1.08 | 2.09 |
| Keep in step only while the relay's node is on the beat | 1.07 to 1.19 | 1.78 |
| **An ask that a caller waits for borrows one pause from the next round** | 0.98 to 1.05 | 1.78 |

A relay's rate of rounds has the same bound as before. So a flood of such callers gains nothing.
