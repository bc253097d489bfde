# `ebb dev` waited in silence for a node that had been removed

**Found by** an independent model's test of the operator's tools.

**How it showed.** After a decommission, the same `--dir` printed nothing for two minutes and gave up. So did a cluster whose nodes needed `ebb nodes trust`.

**Cause.** The start waited for every saved address to be ready, and said nothing meanwhile. A removed node never is.

**Fix.** A node that says it has left is passed over, and left out of the endpoints that are printed. After five seconds the start prints the cluster's problems, which carry their own advice.

**Tests.** `TestDevResumesWithoutANodeThatHasLeft` and `TestDevSaysWhyItsStartTakesLong`.
