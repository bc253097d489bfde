# A left counter stayed deleted, and invoice numbers were issued again

**Found by** an independent trial of a billing service.

**How it showed.** With `--always-leave counter/`, a tenant's invoices and its counter were deleted together. The repair brought back the invoices and left the counter absent. The next invoice overwrote the first. A restore did the same.

**Cause.** Leaving a key keeps the damage to it too. Nothing restricted the writes to a counter.

**Fix.** A [declared counter](../declared-counters.md) cannot be deleted or lowered. A repair that leaves a number which the damage lowered is refused until that is raised again.

**Tests.** `TestACounterTakesOnlyWritesThatRaiseIt`, `TestARewindIsRefusedWhileTheDamageHasLeftANumberTooLow`, `TestALeftNumberThatTheDamageDeletedIsRaisedFirst` and `TestNoNumberIsIssuedTwiceInAStorm`.
