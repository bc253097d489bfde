# Routing and retries

*The scout, and the read with which a write polled, are superseded by [failover-floor](failover-floor.md).*

Figures marked *virtual* come from the tests of `internal/kv/route`, which run a fake cluster in virtual time with 0.1 to 1 ms a message.

## The directory is segments, not ranges

A refusal often names only one half of a split. A cache of whole descriptors must then drop the parent, and has no route
for the other half until the meta range answers, which it may not for a minute. Ranges never merge, so every boundary ever
heard of stays true. The cache therefore divides keys into segments, each with the newest route that has covered it, and
the unheard half keeps the parent's replicas, which is where a split leaves it.

Refusals alone find boundaries one round trip at a time. So a wide request that meets such a leftover waits up to 100 ms for a
lookup of all its heirs. With that removed, a count over 20,000 ranges from a cache that knew only their ancestor missed its 5 s deadline (virtual).

Readers use a copy-on-write B-tree without a lock, and a change of leader is one atomic store that copies nothing.
The router's own cost for one get or put (`BenchmarkHotPath`, on a busy shared machine) was 0.5 to 0.8 µs with 30 ranges and
1.4 to 3.2 µs with 80,000, in one or two allocations. At 80,000 the descent is about 70% of it. Degrees 4, 16 and 64 did not differ beyond the
noise. A flat two-level array should be quicker, and has not been tried.

## One scout polls for a leader

Writes should resume within 50 ms of an election, which means polling about every 25 ms. But under a fixed offered load the
callers pile up during the outage, and their polls land on the two nodes that are holding the election.

| 2,000 writers, leader down for 1 s (virtual) | Requests | All done after the election |
|---|---|---|
| Every caller polls | 161,016 | 3.2 ms |
| Each makes one round; then one polls, and the others park until anyone finds a leader | 12,061 | 4.0 ms |
| The first to miss the leader polls, and the others park at once (built) | 2,080 | 5 to 34 ms |

Parked callers still try about twice a second, since the scout may be failing for a reason of its own, unless a round has
[only just failed](failover.md). A scout may also have found the leader and be waiting there for a lock, so after 50 ms without word one parked call goes to look. When many ranges
are down together, each scout slows by 100 µs for every one of them.

Hints are never followed blindly. A round tries each replica once, and starts afresh only for a higher term or generation.
Replicas that name each other or a dead node thus cost one round a pause, and need no detection.

## A write that never happened should say so

If the deadline passes while a try is in flight, the outcome is unknown, even when every earlier try was refused. Polling
up to the last moment makes that likely exactly when a range is down.

1. *Stop 50 ms early.* Simple, and wrong for short deadlines: a test with 1,050 ms to spare and a leader at 1,000 ms never got its write through.
2. *Stop at 1% of the budget.* That passed. Then a test on a real, overloaded cluster got "outcome unknown" from a range without a
   majority. The error did not say which try was in doubt (it does now), but the fake gave the same result once messages took up to 50 ms.
3. *Keep an eighth of the budget, at most 150 ms, and spend it polling with a read.* A read can run out of time harmlessly. The
   write is sent once more only if the read finds a leader. This is what is built.

The reserve was at first only for transactions. A pin asked for with the meta range down showed that every kind of change needs it.

## Lookups are swept in key order

Callers that miss leave a wish. One task sorts the wishes and looks up from the lowest, with up to 4,096 routes of prefetch, which
grants those after it. 10,000 cold callers over 80,000 ranges cost 43 lookups when the prefetch doubled from 64, and 35 once it also
followed the number waiting (virtual). The least possible is 20. A command that reads one key still fetches only 64.
