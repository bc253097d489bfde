# A node on an old disk set the time by a minority of the clocks

**Found by** one random seed, 3022132 at `2fa52f4`.

**How it showed.** A cluster grew from two nodes to three, and the first went back to a disk from before that. Its wall clock was then stepped back, and every node crashed.
Writes were stamped 439 ms early five seconds later.

**Cause.** A starting node counts the wall clocks among the nodes that it knows. This one knew two, heard both, and took the earlier, which was its own. The other node knew of the third, and took the time over all the same.

**Fix.** A clock's reading says how many nodes its sender knows to have joined. Those that the asker does not know count as silent, so it waits until it has met them or a majority of all agrees.

**Test.** `TestOldDiskCountsTheClocksThatItDoesNotKnow`, with a planted fault.
