# A get of many large values timed out while its bytes were arriving

**Found by** reading the fix to [slow links](slow-links-time-out.md).

**How it showed.** `GetMany` of 24 MiB at 3 MiB a second, with a timeout of 2 s, failed as unavailable.

**Cause.** The client put one deadline around all of a get's requests, and only a request without one is allowed its time on the link. Also, a node refuses
one range's values for as long as another's fill its memory for answers, and that was charged.

**Fix.** Each request has the timeout to itself. A part that was refused as overloaded is asked again if any other was answered meanwhile.
The loop that follows splits, which the deadline had bounded, ends when nothing has been answered for a timeout.

**Cost.** A get from several ranges, of which one stays overloaded, takes two timeouts to fail. `Update` still has one deadline for all its work.

**Test.** `TestGetOfManyOverASlowLink`.
