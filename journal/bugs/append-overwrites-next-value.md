# Appending to one value overwrote the next

**Found by** an independent model's test of the clients.

**How it showed.** In an answer of over 2 MiB, `append` on a value from the Go client changed the next key's value, and `Update` committed that.

**Cause.** Large frames were decoded without copying. Every byte slice pointed into the frame, with the rest of the frame as its capacity.

**Fix.** A client's pool decodes by copying, so that keys, values and spans are all the caller's own. Nodes still decode in place, since they never hand those bytes to foreign code. Clipping only `Version.Value` would have left every key and span with the same fault.

**Test.** `TestAppendingToAValueChangesNoOther`.

**Cost.** One more copy of each answer over 2 MiB.
