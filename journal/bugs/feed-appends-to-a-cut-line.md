# A resumed feed joined its first event to a cut line

**Symptom.** `ebb feed --name N --json >> file` ran out of room in the middle of a line. The next run printed the event again, but on the end of the fragment.
A reader that skipped the line that it could not parse would lose that event for good, since the cursor then moved past it.

**Cause.** The command wrote whole lines, and took that to mean that a file has only whole lines. A write can be cut short by a full disk, a kill or a power cut.

**Fix.** If the output is a file whose last byte is not a newline, the command writes one first and says so. It does not remove the fragment:
consumers of several partitions may append to one file, and the fragment could be a line that another is still writing.

**Test.** `TestFeed` in `cmd/ebb`.
