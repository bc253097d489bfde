# The node that had caused a leap did not wait it out

**Found by** an independent model's test of cluster time.

**How it showed.** Among eight nodes, one was cut off while the rest slewed 0.9 s back. It then reached one other, just as that was cut off too, and lifted it. A write that it led was acknowledged after 540 ms, and a later one on the other side was stamped 340 ms earlier.

**Cause.** While no hub answered, a node allowed only for [the leaps](one-sides-time-leaps.md) that it had made itself. The cause of a leap has made none.

| Option | Verdict |
|---|---|
| Allow for the longest leap whenever no hub answers | Every write takes 1.1 s until a live hub is found. `TestWritesGoOnBesideDeadNodes` allows 600 ms for the first. |
| Ask every node | 90,000 calls among 300 nodes, just as the hubs have failed. |
| Ask the neighbour that sent the last packet, and allow for the longest leap until it answers | Built. |

**Test.** `TestCauseOfALeapWaitsItOut`.

**Cost.** One atomic store for each packet. A node that hears no hub and no neighbour holds its writes for 1.1 s, where it was 0.5 s.
