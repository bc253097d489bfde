# A fix that did not fit filled the disks, and kept the room

**Found by** an independent test of long histories and full disks.

**How it showed.** Three nodes had 162 MiB of 400 free. A fix of 22,000 invoices staged until every disk was full, and then waited. Two minutes later a put in another range was still refused, and only cancelling the fix brought writes back.

**Cause.** A piece that was refused for lack of room was sent again for ever, like any other that had failed.

**Fix.** Once one part has been refused so for three seconds on end, the fix fails and says that it does not fit. Its ranges drop what it has staged, as for any fix that fails. The three seconds are for a disk that a compaction is about to free.

That was not enough. In three runs of eight on real nodes, puts were still refused a minute after the fix had failed. Each node's Raft log then took 142 to 145 MiB, beside 86 of data. The pieces had gone through the log, and a node gave that up only at a quarter of its reserve. A disk that stopped between the two floors stayed full, since no write came to shorten the log.
So a node that has dropped a fix's pieces now gives up its log for as long as its disk is full. In 33 runs in which the fix failed, puts were then taken again every time.

Giving the log up whenever a disk is full is one word shorter. It was built and left out, since every full disk would then send snapshots to members that are a little behind.

Comparing the fix's size with the free room beforehand was not built. Only a whole reading gives that size, and it would have to be divided among the nodes that hold each range.

**What it costs.** Others' writes are still refused from when the disks fill until the room is back. A fix no longer waits for disks that something else has filled, and must be run again. A member that is behind when the log is given up takes a snapshot.
It does not cover a fix that just fits, commits, and then has no room to settle. That was seen once, and has not been repeated.

**Tests.** `TestFixThatFillsTheDisksIsRefusedAndDropsItsPieces` and `TestLogGivesWayOnceAFixHasFailedOnFullDisks`. `TestFixThatDoesNotFitGivesItsRoomBack`, with `-tags long`, runs on real nodes. Its fix just fits in some runs, 1 of 8 before this change and 3 of 36 after, and it then demands only that puts are taken.
