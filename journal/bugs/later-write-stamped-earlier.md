# A write can be stamped before one that was already acknowledged (open)

**Found by** an independent model's test of the documented limits.

**How it showed.** One range's nodes had wall clocks 10 ms ahead, and links of 20 ms to the others. Two clients wrote in turn to two ranges, and
half of the pairs were stamped in reverse. A read as of the second write lacked the first. With equal clocks, none of 120,000 pairs was reversed.

**Cause.** A node's time rises to its neighbours', so nodes agree only to within a one-way delay. Nothing holds an acknowledgement back for that long.

**Options, none of them built yet.**

| Option | What stands against it |
|---|---|
| Slew each node to the meta leader's time, corrected by half a round trip | It narrows the gap, and cannot close it on a link that is slower one way. |
| Take bounds on the meta leader's time from each poll; stamp at the upper bound, and acknowledge once the lower has passed | It closes the gap while monotonic clocks run, at a round trip to that leader for each write. Stamps at the upper bound must not lift the reference, or time runs away. Writes must go on while the meta range is down, and the bounds then widen without limit. |
| Have clients pass timestamps on | One client does already. Two that share nothing cannot. |

The second is the one to build. It needs a reference that outlives the meta range's leader.

**Test.** `TestLaterWriteIsStampedEarlier` is expected to fail.
