# Transactions with an `Else` stopped a range as it split

An independent test found it. With no fault, 2,000 callers saw no commit for 1.3 to 3.5 s at each split by load, and other ranges stopped too.

**Cause.** Each such transaction left a receipt among its range's decisions for 30 s, about a million in all. A split moved the right half's one by one, in one turn of every replica's node. [An earlier fix](receipts-stall-failover.md) had left that part.

**Fix.** A transaction whose conditions held, and which wrote its anchor, leaves no receipt: a retry finds its version, as any other's does. The rest leave theirs in storage beside the anchor's versions, where a split moves nothing, and collection removes them. Such a receipt takes about 60 bytes for as long as history lasts.
A leader of release 0.5.0 would not look there. So a range changes over by a command in its log, within half a second of its first receipt at cluster version 6.

Sharing the old table between the halves would have needed no new place. But a restart or a snapshot of the right half would have lost it, and made retries' outcomes unknown.

**Test.** `testdata/receipts.txt` in `kv/replica`. In the finder's load, on a crowded machine, the longest gap fell from 1.6 s to 0.1, and the last 30 s served about 80,000 commits a second where they had about 45,000 (one run each).
A later run had 116 ms, and the same load with no `Else` had 79. So the aim of 100 ms is not shown to be met, and what is left was not traced.
