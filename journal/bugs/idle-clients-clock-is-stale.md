# An idle client's stale clock made its own write spin, and let its puts starve others

**Found by** independent models' reading of the documents and test of transactions.

**How it showed.** After 35 s of idleness, a transaction with an `Else`, or a span's deletion, lost its first try on a forgotten connection. It then spun until its deadline,
and ended with an unknown outcome. And 1,500 clients that each put a key every 8 s kept a deletion of their span from ever committing.

**Cause.** A client's clock is the last timestamp that it has heard. A try that goes unanswered fixes the call's start at that clock, and a receipt is kept for 30 s from the start.
The start was also the write's age in queues, so an idle client's put was older than anything that waited. A retry without doubt took a new start, and so lost its age.

**Fix.** A client that has heard nothing for a second asks the range's leader before a transaction that needs a receipt. After ten seconds it does so before any, whose
first try would be refused anyway. The age is a field of its own: the last time heard, moved by the client's monotonic clock to when the call began.
A leader gives a write without one its time of arrival, which mends older clients' puts too.

Running the client's clock forward would have been simpler, but the start must be below the commit's timestamp, and a guess may not be.

**Cost.** One round trip for such a transaction after a second of silence.

**Tests.** `TestIdleClientRetriesATransactionThatNeedsAReceipt` and `TestIdleClientWaitsForAnEarlierTurn`, in the simulator.

**A bug in the fix.** I took it that older nodes ignore unknown fields. They refuse a client's request that has one, so for some minutes a client of this build could not write
to a node of the last. A range's answers carry the cluster version, and a client leaves out the age, and a claim's life, until it has seen 3. `TestOlderNodesAreSentNoFieldThatTheyLack` shows that.
