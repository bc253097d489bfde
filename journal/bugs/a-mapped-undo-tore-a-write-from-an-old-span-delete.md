# A mapped undo tore a write from an old span delete

**Found by** reading [the undo's maps](../the-large-undo.md#the-look-up) for every way in which a transaction can become an exception. No release has it.

**How it showed.** Below cluster version 3, a transaction deleted a span and put one key. A rewind took it back. A late write then kept the span delete off in a slow undo of that rewind.
The account said that the transaction was kept off, but its put came back.

**Cause.** A map leaves out a write whose count is 1 and that has no sum of spans, since only its own chain can make it an exception. But such old transactions recorded no sum, and the count leaves out span deletes.
This one became an exception in another range, and the range of its put was never told.

**Fix.** A slice with such a span delete is not mapped, so its exceptions are looked up. The span delete and the write have one timestamp, and so one slice.

**Test.** `TestAMappedUndoKeepsAnOldSpanDeleteWithItsOneWrite`.
