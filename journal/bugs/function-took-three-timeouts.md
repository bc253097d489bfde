# A transaction function took three timeouts to fail

**Found by** an independent test of transaction functions. No release had it.

**How it showed.** Two of three nodes died after a function's second conflict, and `transact` raised its error only after three times its timeout.

**Cause.** The turn, the fetch before a rerun and the function's own read each waited a whole timeout, since the errors of the first two were ignored.

**Fix.** If the wait for a turn fails after most of the remaining time, the call ends with `conflict`, and quotes that error. If the fetch finds the cluster unavailable, the call ends with that.

**Cost.** A function that has queued in vain gets no last run. Each read still has a timeout of its own.

**Tests.** "A rerun does not wait twice for a cluster that is down", in Python and in TypeScript, and "A turn that never comes ends the call", in Python.
