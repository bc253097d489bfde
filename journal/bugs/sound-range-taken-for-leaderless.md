# Transfers were refused because a sound range seemed to have no leader

**Found by** `TestStuckTransfersLeaveRoomAtTheirCoordinator`, once [rations](../rations.md) had made its run play differently. Without them it showed under one of 14 other seeds.

**How it showed.** While transfers to a stuck key filled half of a coordinator, one between sound keys of the same ranges was refused again and again, for 194 ms.

**Cause.** A call whose time runs out at a leader starts a probe for the leader. A range counted as leaderless for as long as it had a probe. Each lasted one round trip, but the stuck calls started one after another.

**Fix.** A probe counts once a round of it has found no leader, or it has run for 25 ms. So over longer links than that, such refusals can still happen. They are retried.

**Test.** That one.
