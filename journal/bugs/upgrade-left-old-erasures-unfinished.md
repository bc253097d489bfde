# An upgrade left the erasures of 0.4.0 unfinished

**Found by** an independent attempt to break the fixes to erasure, and an independent test of the operator's tools.

**How it showed.** After the upgrade, an erasure that 0.4.0 had purged still had a balance in every node's files, in another key's stored condition. And if a destination lost a list of erasures that 0.4.0 had written, `verify` passed and a restore gave the value.

**Cause.** [Scrubbing quotes](purge-left-values-that-were-quoted-elsewhere.md) and noting that a list must exist are steps of an erasure. Those that had ended never took them.

**Fix.** A node takes 0.4.0's record of a scrub for none, so it scrubs once more. From cluster version 5, the meta range's leader rewrites the expressions and tells the destinations again. It tries each minute until that works.
Both steps may be repeated, so nothing records that they are done. Each node that starts in a cluster with erasures takes them once, when it first leads.

**Cost.** A cluster that has purged any erasure reads all of its versions once after the upgrade, in the background. The record of a scrub has one more byte, which 0.4.0 ignores. The erasure is listed as purged meanwhile.

**Test.** `TestUpgradeFinishesTheErasuresOfARelease`. It has no rewind with an expression.
