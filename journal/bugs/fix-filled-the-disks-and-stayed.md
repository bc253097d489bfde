# A fix that did not fit filled the disks, and kept the room (open)

**Found by** an independent test of long histories and full disks.

**How it showed.** Three nodes had 162 MiB of 400 free. A fix of 22,000 invoices staged until every disk was full, and then waited. Two minutes later a put in another range was still refused, and only cancelling the fix brought writes back.

**Cause.** A piece that was refused for lack of room was sent again for ever, like any other that had failed.

**Fixed so far.** Once one part has been refused so for three seconds on end, the fix fails and says that it does not fit. Its ranges drop what it has staged, as for any fix that fails. The three seconds are for a disk that a compaction is about to free.

**Still open.** On real nodes the fix now fails, but much of its room does not come back. In two runs, each node had 216 and 221 MiB on disk afterwards, against 168 before. The first cluster was healthy again. The second was just over the line, and still refused puts after two minutes.
The cause was not found. The pieces are also in the Raft log, which a node gives up only at a quarter of a reserve, so that is the first suspect. The other is that dropped versions wait for a compaction.

Comparing the fix's size with the free room beforehand was not built. Only a whole reading gives that size, and it would have to be divided among the nodes that hold each range.

**What it costs.** Others' writes are still refused from when the disks fill until the room is back. A fix no longer waits for disks that something else has filled, and must be run again.
It does not cover a fix that just fits, commits, and then has no room to settle. That was seen once, and has not been repeated.

**Tests.** `TestFixThatFillsTheDisksIsRefusedAndDropsItsPieces`. `TestFixThatDoesNotFitGivesItsRoomBack`, with `-tags long`, was the known bug's. It now demands the right behaviour, and has not been run since.
