# A pinned repair was too old just after another pin of its left keys was released

**Found by** an independent model's test of the fixes to repairs, in about 1 of 100 such repairs.

**Cause.** The job also pinned the left keys that the node's last policy showed as pinned. The meta range knew better, and refused the whole pin.

**Fix.** It then pins only its spans. The plan treats pinned left keys that turn out to have lost their history like any others.

**Test.** `TestPinnedRepairStartsThoughAPinOfLeftKeysHasJustGone`.
