# `unchanged` always held if its time was in the future

**Found by** an independent test of the HTTP API.

**How it showed.** A caller gave `since` in nanoseconds. The condition held of a key that had just been written, so the transaction overwrote it.

**Cause.** Nothing checked that the time had come.

**Fix.** The range that decides the transaction refuses it as `future` if the time is over 10 s ahead of its clock. That margin covers any timestamp that another node can have given the caller.

**Cost.** One pass over the conditions.

**Test.** `TestUnchangedSinceTheFutureIsRefused`.
