# A write to a left key was listed as outside the spans

**Found by** an independent model's test of repairs that rest on pins.

**How it showed.** The list of a pinned repair's transactions said "it also wrote 1 key outside the spans" of a transaction whose only other write was to a left counter.

**Cause.** The client subtracts the listed writes from the transaction's count. Left keys whose history has gone are not listed.

**Fix.** The node says when that is so. The rest is then counted as `unlisted`: in such keys, or outside.

**Test.** `TestAWriteToALeftKeyIsNotListedAsElsewhere`.
