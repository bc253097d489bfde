# A node's log kept only the first cause of an outage

**Found by** a failure of `TestOlderNodeTakesNoPart` on a very crowded machine.

**How it showed.** A node came back with an older build, and its neighbours' logs never said why they could not reach it.

**Cause.** A node said once that it could not report to the meta range. If that was before the old node had started, the only cause on record was "connection refused".

**Fix.** The warning is repeated every 10 s with the cause of the moment, as the one about joining is. That is all it costs.

**Test.** `TestOlderNodeTakesNoPart`, in which the old node now starts only after the first warning.
