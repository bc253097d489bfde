# An abandoned range holds up decommissions and later losses (open)

**Found by** an independent model's test of `nodes lost`.

**How it showed.** After `--abandon-ranges` and a change of the meta range's leader, an unrelated node reached no replicas and stayed `decommissioning`. Once the abandoned range's last replica had gone too,
every plain `nodes lost` was refused, with the advice to use the flag, which turns the guard off for sound ranges as well.

**Cause.** Nothing records that a range is abandoned. A decommission ends only once each range's leader has vouched for its members, and a loss needs every key to be reported.

**Not fixed.** No fix was tried, for want of time. Recording the abandoned spans in the meta range would serve both, and `status --check` too.

**Tests.** `TestAbandonedRangeEndsNoDecommission` and `TestAbandonedRangeWithNoReplicaHoldsLossesBack`, expected to fail.
