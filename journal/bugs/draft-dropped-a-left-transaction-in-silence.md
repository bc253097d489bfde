# A draft dropped a transaction without listing it

**Found by** an independent test of fixes, on release 0.6.0.

**How it showed.** A drafted transaction wrote only to an outbox that is always left. The fix counted it as left, but listed no conflict, so `Commit` found nothing to run again and reported success.

**Cause.** The client asked for the changes within the hull of the spans that are not left. The outbox sorted after them.

**Fix.** A draft's listing covers the left keys too. A transaction that writes only erased keys can never be listed, so `Draft.Rest` also compares the listing with the fix's count, and fails if some are missing.

**Test.** `TestDraftNeverDropsATransactionInSilence`.
