# A repair that only had to wait was told to cut transactions

**Found by** an independent model's test of the fixes to repairs.

**How it showed.** During an upgrade, a preview was [refused until the mending](repair-before-the-mending.md), and offered `--dependents cut`. That was refused too, and after the upgrade it would have cut for nothing.

**Cause.** The advice took every refusal that it did not know for one of scant history.

**Fix.** The node marks this refusal, and the advice then offers no cut.

**Tests.** `TestARefusalThatEndsWithTheUpgradeOffersNoCut` for the advice, and `TestRepairWaitsForAnUpgradeThatIsAboutToEnd` for the mark.

**Cost.** A new field in the answer, and `Preview.AwaitsUpgrade`.
