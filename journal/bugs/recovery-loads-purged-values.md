# A recovery put purged values back on the disks

**Found by** reading the recovery beside the features that it meets.

**How it showed.** After `ebb backup forget`, an erasure and its purge, a recovery from that backup left the values in two nodes' tables. No read gave them, but the erasure was still listed as purged.

**Cause.** The loader left out only the erasures that the backup had heard of. A forgotten backup or a copy hears of none.

**Fix.** It also leaves out those that its node knows.

**Test.** `TestRecoveryLoadsNothingErasedFromAForgottenBackup`.
