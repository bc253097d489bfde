# Ranges that are abandoned during an upgrade fail `status --check` until it ends

**Found by** an independent model's test of lost nodes.

**How it showed.** One node was upgraded, and two others were given up with `--abandon-ranges`. The check, which an upgrade waits for after each node, failed until the last node had been upgraded.
Status called the dead ranges unavailable. In one run it also reported failing links to the two lost nodes.

**Cause.** Status excuses only the keys that the meta range has recorded as abandoned, and that record needs cluster version 3.

**Why it is unchanged.** The record rests on two censuses of every replica, which needs every node to be of this build. Excusing a range by its descriptor alone could pass the check beside a sound range whose descriptor is old.
And the meta range's leader makes the diagnosis, and may be of the second release. No fix was tried.

**Way round.** Go on to the next node once status names no range but those given up. The check passes a few seconds after the last.

**Closed** by [a full stop](../full-stop-upgrade.md). The record of abandoned keys no longer waits for a version, and no step of the upgrade waits for the check.

**Test.** `TestAbandonedRangesPassTheCheckAfterAnUpgrade`.
