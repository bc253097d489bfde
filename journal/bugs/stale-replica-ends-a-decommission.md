# A stale replica ended a decommission

**Found by** an independent model's test of recovery beside splits and moves.

**How it showed.** After a crash of all nodes, three that were leaving were removed for good while they were still off. They held the only copies of a range.

**Cause.** A new meta leader's directory is empty. A long dead node booted first and reported its ancient replica, which covered the keys and named none of the three. That passed for a complete directory.
A node that is still replaying its log could say the same.

**Fix.** No node is removed until a leader has reported every range in this term, nor while the node itself is up and counts a replica. The second covers a leader that died before it reported a move.

**Test.** `TestOnlyLeadersCanSayThatANodeIsInNoRange`. The simulator's storms heal every node together, and a decommission there ends in milliseconds, so they never had the stale node alone with the meta range. `TestAncientReplicaEndsNoDecommission` gives the simulator that as a scenario: a node that is off for two generations of members, a copy that is held up, and machines that boot 20 s apart. Random storms still do not reach it.

**Cost.** While any range has had no leader since the meta range's last election, no decommission ends.
