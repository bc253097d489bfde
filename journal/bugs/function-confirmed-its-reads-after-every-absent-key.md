# A transaction function confirmed all its reads after every absent key

**Found by** an independent test of the clients. No release had it.

**How it showed.** 2,000 gets of absent keys took 19.5 s, where release 0.6.0 took 2.3 s. A function that only read 12,000 failed with `limit`.

**Cause.** [An earlier fix](function-saw-half-of-a-collected-deletion.md) let an absent key hold only at the time of its read, so it never fitted the reads before it.

**Fix.** Reads are [confirmed once, at the end](../one-rule-for-transaction-functions.md), and in parts if the run writes nothing.

**Cost.** A run that is thrown away may have seen a mixed state.

**Tests.** "Reads are confirmed again only when they have doubled", in Python and in TypeScript.
