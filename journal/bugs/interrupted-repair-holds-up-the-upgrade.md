# An interrupted repair and the upgrade waited for each other

**Found by** an independent model's test of the operator's tools, in a random run of upgrades under load.

**How it showed.** Halfway through an upgrade, the node that ran a repair of a deletion was restarted. `ebb status --check` never passed again. Once the last node was upgraded regardless, the repair committed by itself.

**Cause.** A job that had been taken over [waited for the mending](repair-before-the-mending.md) without end, and status counted it as stuck.

**Fix.** Below cluster version 3 it waits 20 s from the takeover, and is then refused. To let the check pass beside it would have left a repair that commits at some later step, long after anyone asked.

**Test.** `TestAnInterruptedJobDoesNotWaitForTheUpgradeForEver`.

**Cost.** Such a repair must be asked for again, also after a full stop from which the last node returns over 20 s late.
