# A paused pair dropped its notes, though its time had leapt

**Found by** an independent model's test of the fixes to dates.

**How it showed.** One node of three was cut off. The other two were paused with their clocks for 20 s, one had its wall clock put right, and they took a write. After the cut healed, a date from 10 s before the write had it, for good.

**Cause.** Only one clock in reach disagreed, so the notes were provisional. They were settled by the steadiest node's time, which was that of the node that had been cut off.

**Fix.** A node settles its note by its own time, unless it was alone and acknowledged nothing. That alone left the same wrong date if the pair restarted before the cut healed, as a run on real processes showed.
So the first acknowledgement under such a note waits until the note on disk is one that a restart makes final.

| Option | Verdict |
|---|---|
| Make every note final at a restart | Nodes that wrote nothing would leave doubts. |
| Make no note before the first acknowledgement | Among three nodes a follower acknowledges nothing, so its packets would hold up every write. |
| Mark the note at the first acknowledgement | Built. |

**Tests.** `TestPausedPairWithOneRightClockLeavesADoubt` and `TestRestartHidesNoWrongTimeOfAPausedPair`, with a planted fault each. `TestNodeThatWasPausedAloneLeavesNoDoubt` holds the other side. The first draft of both showed nothing, since the simulator soon puts every paused wall clock right.

**Cost.** One write can wait up to 2 s. If a node restarts after it has acknowledged a write beside one wrong clock, with too few in reach to tell, sound dates stay refused. `TestRestartInAPairThatWroteBesideAWrongClockLeavesADoubt` is expected to fail.

**What is left.** Until the third node is back, the pair accepts those dates, and ages. It sees just what it would with one wrong wall clock, which must refuse nothing. `TestPausedPairWithOneRightClockAcceptsDatesMeanwhile` is expected to fail.

**Closed by [dated epochs](../dated-epochs.md),** which replace the notes described above. A pair of three records an undated epoch before it writes, so it refuses the dates at once: `TestPausedPairWithOneRightClockRefusesDatesMeanwhile`.
