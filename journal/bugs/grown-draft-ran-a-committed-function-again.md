# A draft that had grown ran a committed function again

**Found by** reading the fix of [another bug in grown drafts](grown-draft-overwrote-a-payment.md), before any release.

**How it showed.** A Go draft of two transactions was committed. A third was drafted, which read a balance that the first had added to, and `Commit` was called again. The second then applied twice.

**Cause.** The first now had a further condition, so nothing could build on it. The second was left out for its sake, without a look at its own receipt, and so its function was run again.

**Fix.** A transaction that stays without being sent has its receipt looked up. If it has committed, its reason is `earlier_fix`.

**Test.** `TestGrownDraftRunsNoCommittedFunctionAgain`.
