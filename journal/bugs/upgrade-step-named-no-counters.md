# The upgrade's step that names the counters did nothing

**Found by** an independent test of the operator's tools.

**How it showed.** Done in the manual's order, `ebb settings --always-leave` exited with 0, and the next repair of a balance was still refused. Nothing said why.

**Cause.** Commands were upgraded only in the next step, and that of 0.4.0 does not say that the list has every counter. It must not: its user was never told so.

**Fix.** The step names the new command. `ebb settings` says when a list does not yet count as complete, and no longer claims that it does before cluster version 5.

**Cost.** None.

**Test.** `TestCountersAreGuardedThroughTheUpgradeFromRelease4`.
