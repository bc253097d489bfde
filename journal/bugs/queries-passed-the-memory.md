# Grouped sums and long lists passed a node's memory

**Found by** an independent test of the guards and limits.

**How it showed.** Four sums over HTTP, each with 99,000 groups of 900 bytes, took a node of 256 MiB to 1,045. Eight filters that read a list of two million numbers took one to 666.

**Cause.** Both are within the stated limits, which count groups and steps but not bytes. A node that gathered groups for a caller reserved nothing for them. And a filter converted every item of a list, at twenty times the size of its text.

**Fix.** A node covers the groups from its memory for answers as they grow, for the API and the console alike. They are refused past the size of its largest answer. A list of over 64 KiB keeps only where each item starts, and converts one at a time.

**What was not done.** Counting each response, as listings do, would refuse a sum of few groups over many ranges, since every range repeats the groups. Letting one large row be judged at a time would hold a lock across the pauses that long work takes.

**Cost.** An answer that a small node used to give by passing its memory is now refused. `ebb scan` and the Go client gather in their own process, and are unchanged. A filter that goes over a long list twice converts it twice.

**Tests.** `TestGroupsThatDoNotFitANodeAreRefused`, `TestLongListIsNotHeldConverted` and `TestLongListsAreJudgedLikeShortOnes`.
