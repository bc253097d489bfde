# A full stop hid that cluster time had been behind

**Found by** an independent model's test of the core.

**How it showed.** Every wall clock stepped 20 s forward, a key was written, and all nodes restarted. A read at a date 10 s before the write then had it, and no doubt was on record.

**Cause.** Only the meta range's leader recorded a [doubt](cluster-time-stays-wrong.md), every 3 s and not at all while that range was down. The start took the whole gap to the wall clocks for the length of the stop.

| Option | Verdict |
|---|---|
| Doubt all that follows the last confirmation before a full stop | Every outage would leave dates that are refused for good. |
| Each node notes when its own wall clock disagrees | One wrong clock would do the same. |
| Look every 100 ms | A write and a crash still fit in between. |
| A node whose wall clock leaves cluster time asks the others, and notes a majority before it acknowledges a write | Built. |

**Fix.** The note is the file `doubted`. The node tells it to whoever checks a date, and hands it to the meta range when it can. A node that acknowledges nothing looks once a second.

**A first try** asked once. A running node was missed behind a relay that had died, which left no majority and no note. It now asks again for a second.

**What is left.** A node that reaches no majority of the clocks notes nothing. Nor does one whose own wall clock is the last to be stepped, so a stop of all nodes within a second of the others' step can still hide it.

**Tests.** `TestDatesAreRefusedAfterAFullStopHidesThatTimeWasBehind`, with two planted faults, and `TestOneWrongClockLeavesNoDoubtAfterAFullStop`.

**Cost.** One reading of the wall clock for each acknowledgement. When a node's wall clock is stepped by over a second, its acknowledgements wait once for a majority of the clocks, for up to a second.
