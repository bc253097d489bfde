# The console's only link set a counter back

**Found by** an independent trial of the console.

**How it showed.** Transactions wrote `billing/invoice/N`, `billing/account/X` and `billing/next-invoice`. The refusal named only `billing/` and `billing/account/`, and its one link said that those held no counters. The counter went from 40 to 20.

**Cause.** The guess grouped keys by prefix, and the advice answered for the user.

**Fix.** Counters are [declared](../declared-counters.md). Until they are, no link or printed command answers.

**Tests.** `TestEveryRepairAsksUntilCountersAreDeclared`, and the console's `truth.test.js`.
