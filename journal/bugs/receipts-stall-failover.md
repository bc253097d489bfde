# Transactions with an `Else` turned a failover into a stall of 24 s

**Found by** an independent model's stress test.

**How it showed.** At 18,000 such transactions a second, a leader's death stopped the cluster for 12 to 24 s, and a split for up to 10 s. Thousands of outcomes were unknown.

**Cause.** Each keeps a receipt for 30 s, half a million in all. Every retry searched them one by one on the node's loop, which then lost its leases, and so made more retries.

**Fix.** Receipts are indexed by client and sequence. Dropping some no longer looks each of the rest up in a map, and a split moves them without copying.

**Test.** `TestRetriesFindTheirReceiptsAmongAMillion`. In the finder's load, on a crowded machine, the longest gap was 0.6 s for the failover and 1.0 s for the split, with no unknown outcome (one run each).

**Not done.** I had designed packed receipts that both halves of a split would share. The index alone ended the stall, so I left the stored form as it is. A split still rewrites the right half's receipts in one turn of the loop.
