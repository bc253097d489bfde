# A recovery dropped checks in silence, or brought one back

**Found by** an independent test of the operator's tools.

**How it showed.** A check was declared while the meta range's survivor was cut off. After the recovery it was gone, a bad deploy wrote on, and nothing named checks. A check that had been removed came back, and froze a good deploy for an hour.

**Cause.** Only the survivor and the backup have checks. The recovery printed a list of six things to look at, which had been written before checks existed. The test that lists every kind of record had them under "the newest reading", which asked for nothing.

**Fix.** After every recovery of the meta range, `ebb status` has the problem `checks_unconfirmed` until `ebb ranges confirm checks`. Meanwhile a check from before the recovery counts breaks and freezes nobody, and says why beside each writer.

For the whole kind, the test of kinds now wants each to be shown by a command in `recovery.Listings`, which the recovery prints, or to have a reason why nothing rests on its lost changes. That added backups, repairs, nodes, indexes and the audit log to the list too.

**Not chosen.** Every node could keep the declarations, as it keeps the settings. A check would then usually survive, but the nodes' copies lag too, so the confirmation would still be needed.

**Cost.** One more step after a recovery of the meta range. Until then, a check that did survive rightly does not freeze.

**Tests.** `TestCheckThatARecoveryBroughtBackFreezesNobodyUntilItIsConfirmed` and `TestEveryKindOfRecordHasASource`.
