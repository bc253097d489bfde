# After a full stop, a write's error blamed the clocks

**Found by** an independent test on real processes.

**How it showed.** Four nodes of five returned from a full stop, and waited for the fifth. A put said that cluster time disagreed with all four wall clocks, and did not name `ebb nodes trust`.

**Cause.** A timekeeper that did not know the time yet gave the refusal that is meant for a wrong wall clock. The error that other calls got from such a node named no step either.

**Fix.** Such a keeper refuses as one that is not ready. A node that does not know the time gives one error for every call, which names both ways on.

**Test.** `TestErrorsAfterAFullStopSayWhomToTrust` makes seven kinds of call, through an old client and a new one.
