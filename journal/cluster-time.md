# Cluster time, and what a promise is worth

*[Wall clocks](wall-clocks.md) supersedes the steering and the wait for the ceiling described here.*

**Problem.** A leader may close time only up to the bound that its followers promised. The bound comes from physical time,
so that elections do not push it ever further ahead. But the hybrid clock follows the fastest neighbour. If one node's
physical time is 3 s ahead, everyone's timestamps are beyond everyone's bounds, and nothing recent can be read.

**Options.**

| Option | Verdict |
|---|---|
| Physical time follows the node's own wall clock while most peers agree with it | Needs a tolerance, and any skew inside the tolerance eats the lease |
| Bounds from the hybrid clock | Each lapse jumps the clock by a lease, and the next bound starts from there |
| Physical time rises to any neighbour's, and is steered by the majority of wall clocks | Built |

A neighbour's reading is always in the past, so taking the maximum cannot run away: the cluster follows its fastest
monotonic clock and stays within a network delay of itself. A node starts from the ceiling on its disk and never reads
its own wall clock into its time without a majority behind it.

**The weakness.** If most wall clocks in a neighbourhood jump a day ahead and come back, cluster time has stepped a day and
gives it back at 5%. Answers stay right and the horizon's speed limit keeps the window, but "14:01" names the wrong
moment for weeks. Stepping back would break every promise made, so I accepted that.

**Restarts wait for the ceiling.** The ceiling is up to 2.3 s ahead. Jumping there after a quick restart would lift the
whole cluster's time each time, so the node sleeps until its wall clock passes it, if that is under 4 s away. The ceiling
costs an idle node two fsyncs a second, and doubles as the detector of a stalled disk: a node that cannot raise it cannot
ask for or give a useful promise.

**A promise that has been overtaken counts as ended.** The closed set uses the lowest bound among all neighbours. One
neighbour with a stalled disk would otherwise freeze closed time for ranges that it has no part in.

**No release message.** A leader that steps down has to free its supporters. It does so by standing again: a pre-vote from
the supported leader proves that it has given up that term.
