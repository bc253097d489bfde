# After a full stop, the cluster waited for a joiner that had moved

**Found by** an independent test of the core, on real processes. Release 0.4.0 does not have it.

**How it showed.** Every machine lost power after a fourth node had been registered, and before it had heard so. All came back, the fourth at a new address. Nothing was served, and status waited for it at the old one.

**Cause.** After a full stop every node must answer before the time is set. A joiner is excused if it answers a greeting with an empty folder, but it was greeted only at its registered address. It could not register another, since its join needs the time.

**Fix.** The meta range's nodes remember where each request to join came from, and the joiner is greeted there.

**Cost.** None.

**Test.** `TestFullStopNeedsNoOperatorThoughNodesAreHalfJoined`.
