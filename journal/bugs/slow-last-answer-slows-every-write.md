# Two nodes that stalled before they died added 0.4 s to every write

**Found by** an independent model's test of the core.

**How it showed.** Two nodes of seven were stopped for 0.4 s, resumed and killed. Puts to other ranges then took 420 ms, for as long as the two were dead.

**Cause.** The [margin](../order-of-writes.md) for a silent node took its last round trip for how far its clock could be behind. A node's last answer is the likeliest to be slow.

**Fix.** An answer carries its node's physical time, and the asker measures the difference. A node that stalled reads its clock afterwards, so only the way back counts.
The least of the last few round trips would have been a guess: over a link that has become slow, a clock can really fall that far behind.

**Test.** `TestStallBeforeTwoNodesDieSlowsNoLaterWrite`, with a planted fault.
