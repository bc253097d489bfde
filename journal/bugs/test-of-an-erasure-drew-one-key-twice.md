# A test of an erasure drew one key twice

**Found by** CI, after changes to the nodes had shifted the simulator's draws.

**How it showed.** `TestErasureReachesBackupsThroughAStoreThatFailsAndStalls` wanted nine transactions undone. The repair undid eight and kept one.

**Cause.** The test was wrong. Its transactions draw their keys from a thousand. A trace showed that the good one had overwritten `t/1/n957` of a bad one, which the repair must then keep. That happens in about one seed of 170.

**Fix.** In scenarios that count transactions, a key ends with its writer's tag. The seeds, draws, faults and demands are the same. The storms, which do not count, still let keys collide.
