# A follower supported a removed leader for ever

**Found by** the simulator, once its storms made many more ranges. One seed of 800 left a range without a leader, with two of its three voters up.

**Cause.** A follower supports a leader for as long as that node's heartbeats last, and asks once a second whether it still leads. A node without the replica answers that it does not.
Here the leader's node had been removed from the range and added again as a learner, all while the follower was cut off. The question was for the old member, and the new one ignored it. The third voter then needed the follower's vote.

**Fix.** A replica answers that question for any earlier member on its node, since that one has been destroyed.

**Tests.** `TestNewMemberResignsForTheOneThatItReplaced`.
