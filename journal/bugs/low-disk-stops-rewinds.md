# One low disk stopped the seventeenth rewind of its keys, and an undo for ever

**Found by** an independent model's test of rewinds and pins.

**How it showed.** One node of three had between one and two reserves free. After sixteen rewinds, an undo waited in arming: "range 2 is still settling 16 earlier rewinds". Nothing was settling.

**Cause.** A leader refuses to arm a rewind over sixteen markers. A node that is short settles only once the threshold has passed them all, and the waiting job's own pin held the threshold below the last.

**Fix.** Such a node also settles a range's oldest marker while the range has sixteen. If that fills its disk, it hands its leaderships over as any full node does.
Handing over first would not have helped when all three disks are low, which is the usual way for disks to fill.

**Test.** `TestLowDisksDoNotStopRewinds`.

**What is left.** With under half a reserve free on a majority of a range's disks, the seventeenth rewind still waits for room.
