# An old schedule came back with a recovery, and deleted backups

**Found by** a lead from an independent test of the operator's tools, and then shown in the simulator.

**How it showed.** `--keep` was raised while one node of three was away. After a recovery from that node, the chains expired by the old value.

**Cause.** Only the meta range has the schedules.

**Fix.** No chain expires until `ebb ranges confirm backups`. The destination grows meanwhile.

**Test.** `TestNoBackupExpiresByAScheduleThatARecoveryBroughtBack`.
