# A rewind could not be undone though its commit was pinned

**Found by** an independent model's test of rewinds and pins.

**How it showed.** The operator pinned the timestamp that the rewind had printed. Once the window had passed, a read as of that time worked, and the undo was too old by one microsecond, for good.

**Cause.** An undo goes back to just before the commit, and collection keeps a key's chain only while the threshold is below the commit.

**Fix.** A pin whose time is a rewind's commit starts a microsecond earlier, if that time is still there.

| Option | Why not |
|---|---|
| Keep the chain at the threshold too, and check an undo at its commit | Every reader of a chain would have to go below the threshold, and replicas of the released build would have collected it. |
| Start every pin a microsecond earlier | Programs get back another time than they gave. |
| Print the earlier time | The commit is what people and programs have. |

**Test.** `TestPinningARewindsCommitKeepsItsUndo`.

**Cost.** Adding a named pin with a time reads the rewinds' records, a thousand at a time. A pin that an earlier build stored at a commit is not moved.
