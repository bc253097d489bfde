# An overloaded leader starved its own ranges

**Found by** [the hard case](../the-hard-case.md) on 72 servers, while everything was being overwritten. Release 0.5.0 has it.

**How it showed.** One server lost a third of its CPU to its host. For 100 s it refused writes to the 22 ranges that it led, and went on taking those of the ranges that it followed.

**Cause.** A node refused writes as a leader from a pressure of 1, which was meant to let it recover. Other leaders waited for it only from 1.5. Their writes were enough to keep it between the two.

**Fix.** A leader counts itself as it counts a follower. Handing its leaderships over would work too, but in a bulk load every node would do that in turn.

**Test.** `TestALeaderThatIsBehindRefusesNoSoonerThanItsFollowersLeaders`, of the rule alone.
