# A wrapper hid the fix for slow links

**Found by** an independent model's test of the fixes to the port.

**How it showed.** A put of 4 MiB at 3 Mbit/s failed after a minute, though an earlier commit had made it pass in 12 s.

**Cause.** The client's network was wrapped, to keep new fields from old nodes. The router finds uploads by a type assertion, and the wrapper had no such method. The tests used the pool directly.

**Fix.** The wrapper uploads if the network beneath it does.

**Test.** `TestLongWritesAreStillUploaded`, which went with that wrapper. The compiler checks the one that remains, `closable`.
