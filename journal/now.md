# What time is it?

**Problem.** `ebb now` must be at or above every acknowledged write. Asking every range's leader is exact, but costs
80,000 requests at full size and fails if any one range is down.

**First version.** A write moves the clocks of two nodes, so take the highest clock among all nodes but one. The
simulator broke it in about 1% of seeds, with answers of 0. After a restart a node answered before its store had lifted
the clock past its ceiling, and a node with no replicas has no time of its own. "All but one" is also wrong if the other
holder of a write has an old disk.

**What is built.** Nodes answer through their store's loop, so only after the ceiling. Three cases follow.

| Who answers | The answer |
|---|---|
| Every node; or all but one, and every replica knows a leader | The highest clock. |
| Otherwise | The highest among all ranges' leaders. |
| Otherwise, if some range has had no leader for 1.5 s but a majority of nodes answer | The highest clock, at least 500 ms after the question. |

The last row assumes that the silent nodes' clocks were within 500 ms of the rest. Refusing would assume nothing, but
then one range without a majority would stop every script that begins with `ebb now`, in the very outage that it is meant for.
Reads as of now do not use this: they ask the leaders of their own spans. With this change 400 of 400 seeds passed.

A second round pushes every clock to the answer. Without it, another client's later write could be stamped below it.

## The last row is gone

An assumption that no operator can check is a wrong answer waiting for its day: `before=$(ebb now)` is what a later rewind goes back to, and a time
below an acknowledged write takes that write back. Two of five nodes can hold a range's majority behind a partition, and their clocks move with whatever
they hear there. We looked for a bound that the other three could know. A leader stamps only below what a follower has promised, but that follower may be the
other silent node. So there is none, and `now` is refused. It also waits for the leaders as long as the caller allows, where it gave up after 1.5 s.
The cost is the one foreseen: a script that begins with `ebb now` stops while any range is down. Reads as of now, and ages, still work.
