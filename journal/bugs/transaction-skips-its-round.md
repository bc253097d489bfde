# A transaction across ranges could be stamped without a round

**Found by** reading the code, ten minutes after timekeepers came in with `89100bcd`. It was in no release. 8,000 random seeds of that commit did not show it.

**How it would show.** The transaction could get an earlier timestamp than a write that had been acknowledged, and was logged on a side without timekeepers.

**Cause.** A write waits for its round as it arrives, unless the range has no lease just then, since it will probably be sent elsewhere. It then waits in the range's queue. A write within one range
asked again as it left that queue, and one across ranges went straight to the coordinator. The seeds missed it because a leader that has just regained its lease has just heard its followers' clocks, and those are seldom behind.

**Fix.** `passOn`, the only way to the coordinator, asks too.

**Test.** `TestNothingIsLoggedBeforeARoundAfterAWaitForTheLease`. It does not wait for a reversal. It loses every round, and fails if anything is logged.
