# A repeated undo switched a span delete that a later rewind had decided

**Found by** reading, after the fix for [other writes](repeated-undo-reverses-a-repair.md).

**How it showed.** A span delete found no key. It was repaired, put back by an undo, and repaired again. The first undo, run again, switched it on and counted it. No value changed, but it then held back later repairs of the keys beneath.

**Cause.** Telling an undo from another rewind takes each switch's T. A key's versions have that, and the record of a span delete had only the commits. The model left span deletes out for the same reason.

**Fix.** From cluster version 3 the record has each T too. A range sends the planner an overruled span delete as a chain without a key, which makes its transaction an exception. The model has lost its special case.
A record that was switched before that version is [judged by the planner](undo-reverses-a-rewind-of-an-old-span-delete.md).

**Test.** `TestARepeatedUndoLeavesASpanDeleteThatFoundNoKey`.
