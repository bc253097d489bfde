# A paused pair's doubt went with the node that acknowledged its write

**Found by** an independent model's last check of the clients' record, which also read [the fix before](paused-pair-drops-its-notes.md).

**How it showed.** One node of three was cut off. The other two were paused with their clocks for 20 s, one had its wall clock put right, and they took a write. The node that acknowledged it was killed, the other restarted, and the cut healed.
A date from 10 s before the write then had it, until the first node returned. If that came back with an empty disk, it stayed so. Four runs of four showed it.

**Cause.** A note that a restart makes final is written at a node's first acknowledgement. A follower among three acknowledges nothing, and among five a node whose wall clock agrees has no note at all. So the write was on two disks, and the doubt on one.

| Option | Verdict |
|---|---|
| Mark the note on disk as soon as the node has company | Tried and undone. A pair with one wrong clock that only restarts in turn had its sound dates refused for good, as `TestCutOffPairWithWrongClocksLeavesNoDoubt` showed. |
| Mark it when the node stores a user's write | Not built. It holds up replication, a node that only catches up would mark its note, and among five the other node has none to mark. |
| Give the note to every node in reach | A restart of any would refuse sound dates, and each would ask all the others every second. |
| The first acknowledgement waits until one other node has the note on disk | Built. |

**Fix.** The second node keeps the note as if it had acknowledged the write itself. If none is in reach the write is acknowledged, since a range's only voter may have none, and the note is offered again at each look.

The first version also acknowledged the write when that node answered and failed to store the note. An independent model's test of the fix showed a wrong date that way, on a disk with no inodes and no ballast.
Such a write now fails, with its outcome unknown, until the copy is stored or that node is out of reach (`TestWriteWaitsForANoteThatTheSecondDiskRefuses`).
That alone passed the simulator and failed the finder's script. There the full node was asked first, and handed over a note that it had not stored itself, so the other took it for the second copy. A node now shares only what is on its own disk.
Status does not name this cause; the error and the node's log do.

**A second way.** Among three, a node warned its neighbours only until it had asked for their clocks. If the pair met later than that, a leader whose wall clock agreed made no note, and a restart of both lost the doubt with no node missing.
A node with an unused note now goes on warning a neighbour until that has a note too.

**Tests.** `TestPausedPairKeepsItsDoubtWithoutEitherNode`, `TestWriteWaitsUntilItsNoteIsOnTwoDisks` and `TestPausedPairThatMeetsLateKeepsItsDoubt`, with two planted faults.
On three real processes, with the clocks shifted in place of a pause, the date was accepted before the fix. With it, the date was refused whichever node stayed off.

**Cost.** One more round trip and sync for the first write under a note. If the pair wrote beside one wrong clock, with too few in reach to tell, a restart of either now has sound dates refused. Before, that took the node which had acknowledged.
`Control.share_note` and `ClockReading.noted` are new, in cluster version 3.

**What is left.** From four nodes on, a follower whose wall clock disagrees asks the silent nodes once more before it marks its note, and the leader passes over it after a quarter of a second. If it stops within about 2 s of that write, the doubt is lost.
Not tried: marking without asking, which would have a node that returns refuse the dates of its absence, and waiting longer for a node that is heard. `TestPausedPairOfFiveLosesItsDoubtIfItStopsAtOnce` is expected to fail.

**Closed by [dated epochs](../dated-epochs.md),** which replace the notes described above. A pair of five cannot write: `TestPausedPairOfFiveTakesNoWrite`. A pair of three has the doubt in the meta range first: `TestWriteWaitsUntilItsDoubtIsOnTwoDisks`.
