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
