# Behind a proxy, distance passed for a queue

**Found by** a review of release 0.6.0, on real processes behind TCP proxies.

**How it showed.** With 80 ms between nodes, 40 nearly idle clients were told to rest, and their calls took several times as long. With 340 ms, ranges lost their leaders with no fault.

**Cause.** A link's [credits](../credits.md) began with the kernel's round trip as its distance. Behind a proxy that is only the way to the proxy. The distance falls at once but rises by only 1 ms in 5 s, so the rest of the path was a standing queue.

**Fix.** A link between neighbours takes its distance only from its marks, which go from end to end, and from the last link to the same address. Until the first mark returns, it is as patient as any link may be.
The two scenarios now have a median get of 84 ms, and no election or failed call.

**The gauge stays.** Deleting it and the rests would have removed the first symptom, so the simulator's six congested fleets ran without them.

| Without the gauge | Outcome |
|---|---|
| A third of the room; 3% of it; a zone is lost; every client restarts | They pass. |
| A zone is lost as every client restarts | It fails, and passes with the gauge. |
| A zone is lost, on hot keys | It failed with and without, for [another reason](briefly-reverted-leader-read-by-round.md). |

Nor are the credits what made [the tail longer](../slowest-requests.md): switching them off gains 2% of the p99 at most.

**Cost.** None was measured. A client's own connection still begins with the handshake's round trip, so a busy client behind a distant proxy has only three writes in flight. A node whose paths all grow while it runs still takes that for a queue, and tells clients whose own round trips are as long.

**Test.** `TestDistanceBehindAProxyIsNoQueue` is the test that was expected to fail, now also at 340 ms. In `TestALinkThatIsMadeInsideAQueueShowsIt`, the earlier link now exchanges marks, where it had only been opened.
