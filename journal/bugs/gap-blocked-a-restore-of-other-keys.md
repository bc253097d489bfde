# One range's gap blocked the restore of other keys

**Found by** an independent test of backups.

**How it showed.** `ebb restore` of a key that was never lost was refused, for a moment in another range's gap.

**Cause.** It shared its plan with the restore of a whole cluster, which needs every key.

**Fix.** Each restore checks the gaps against its own spans. That costs nothing.

**Test.** `TestGapRefusesALiveRestoreOnlyOfItsOwnKeys`.
