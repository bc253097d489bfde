# The meta range's majority was put in one zone

**Found by** an independent model's test of the operator's tools.

**How it showed.** With three nodes in one zone and one in each of two others, that zone's death stopped rewinds, joins and rebuilding.

**Cause.** The meta range got five voters as soon as there were five nodes, wherever they were.

**Fix.** It stays at three while three survive the loss of any zone and five would not. `TestInitialNeedsNoRepair` demanded five for this very layout.

**Test.** `TestNoZoneGetsTheMetaRangesMajority`.
