# A restore let an undo pass a lost record

**Found by** an independent test of undos.

**How it showed.** A recovery of the meta range [lost a rewind's record](undo-reversed-a-rewind-whose-record-was-lost.md). The operator repeated that rewind, and ran `ebb ranges confirm repairs`. The cluster was later restored from a backup, to a moment before the repeat. The undo of an earlier rewind then brought back the write that the lost one had ruled out.

**Cause.** A restore takes the records of the first backup that reaches its moment. It cancelled the repeat, which was later, but the confirmation had deleted the record of the doubt.

**Fix.** The confirmation notes its time in that record, and a restore to before then takes it back. Such a cluster needs `ebb ranges confirm repairs` once more.

**Test.** `TestRestoreToBeforeRepairsWereConfirmedDoubtsThemAgain`.
