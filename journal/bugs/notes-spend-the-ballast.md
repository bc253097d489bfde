# Notes of wrong time spend a full disk's ballast

**Found by** an independent model's test of the operator's tools, on a real disk that another program kept full. It came with the fix that lets notes draw on the ballast.

**How it shows.** A cluster of one has its wall clock stepped by a minute. One of the ballast's 32 pieces then goes every 10 s. Reads go on, but after 310 s the node cannot restart until space is freed. No answer was wrong.

**Cause.** Cluster time slews towards the wall clock, so there is news of the clocks every 10 s. `reviseNote` writes the note each time, though the meta range has an open doubt that covers it.
The write takes a piece, the note is removed once it is on record, and the other program takes the room.

**Why it is open.** No fix has been tried. One idea is to write no note that a saved doubt covers. A mistake there would lose a doubt and give a wrong date, which is worse than this.

**Test.** `TestNoteIsWrittenAgainWhileTimeSlews` is expected to fail. It counts the writes of the note, since the simulator has no ballast for another program to take.

**Closed by [dated epochs](../dated-epochs.md),** which replace the notes described above. An undated epoch is stored once, however long it lasts: `TestNoFileIsWrittenAgainWhileTimeSlews`.
