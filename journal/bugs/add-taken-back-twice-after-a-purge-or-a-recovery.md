# An add was taken back twice after a purge, or after a recovery

**Found by** an independent test of fixes, and one of the operator's tools.

**How it showed.** A revert took back an invoice and its add of 5 to a total of 1000. A later rewind of the same tag made the total 995, in two cases. In one the invoice had been erased and purged.
In the other a plain rewind had taken the invoice back, and a recovery of the meta range had then lost that rewind's record.

**Cause.** Only the fix's put over the invoice held the bad transaction. Whether that tie was broken was judged from the jobs' records. A purge has no such record, and a lost record has no keys.

**Fix.** [The opposite add says which adds it reverses](../adds-say-what-they-reverse.md), and the rule over the records is gone. A repair that it refused now runs, keeps the transactions that are reversed already, and names the fix as the cause. That entry has the options and the costs.

**Tests.** `TestAddIsNotTakenBackAgainAfterItsInvoiceIsPurged` and `TestTwoRevertsAtOnceReverseAnAddOnce`. `TestRewindLeavesTheAddsThatAFixHasReversed` has no records at all, and has the versions of 0.6.0 too.
