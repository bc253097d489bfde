# After a recovery, an erasure missed some backups

**Found by** an independent test of the operator's tools. The manual had a warning.

**How it showed.** Backups began while one node of three was away. After a recovery from that node, an erasure returned as hidden, and a restore gave its value.

**Cause.** Only the meta range knows the URLs.

**Fix.** After any recovery of the meta range, erasures wait at their last step until `ebb ranges confirm backups` has named the URLs. The cluster hides the keys meanwhile.
Sending the URLs to every node would not help one that is away, unless a first backup waited for it. That is when backups matter most.

**Cost.** An operator's step, even if the survivor had missed nothing, since it cannot tell. The finder's control runs erase straight after a recovery, so they were repeated with that step added.

**Test.** `TestErasureWaitsForTheBackupsThatARecoveryMayHaveForgotten`.
