# Several nodes brought the same lead to one side of a partition

**Found by** a reading of the margin, and then shown in the simulator.

**How it showed.** Two nodes of twelve, which shared no range, were cut off while the rest slewed 0.9 s back. They then met each other and a third, just as that was cut off too.
A write on their side was acknowledged, and a later one on the other was stamped 620 ms earlier, in each of six seeds.

**Cause.** The margin takes the middle one of a side's [leaps](one-sides-time-leaps.md). Two of the three had caused the leap, and so had made none. They had their lead because time was slewed freely beside silent nodes that were no range's quorum.

| Option | Verdict |
|---|---|
| Take the longest leap | One machine that wakes from a pause would slow every write beside two dead nodes. |
| Slew back by at most 100 parts per million while any two nodes are silent | Built. A slew forward leaves the silent behind, and the first node that they meet lifts them. |

**Test.** `TestTimeIsNotSlewedBackFromSeveralSilentNodes`, with a planted fault. It has not been run on real processes.

**Cost.** Time that is ahead hardly returns while two nodes are down and not declared lost. That was so already if they shared a range.

Nodes that gain the same lead from fast clocks remain [outside the margin](../order-of-writes.md#what-cannot-be-closed).
