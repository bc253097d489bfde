# A busy range did not move between distant nodes

**Found by** an independent test of the core, in two ways.

**How it showed.** With nodes 200 ms apart, a leader that was being decommissioned still led after two minutes. A replacement 300 ms away stayed a learner, so its range had two voters. Both moved as soon as the writes stopped.

**Cause.** Two limits assumed a short round trip. A handover held writes for 100 ms, within which all those in flight had to land. And a member counted as caught up only within 16 entries of the leader, which a near majority commits in far less than a long round trip.

**Fix.** Both now follow the round trip that heartbeats show. A handover may take two. A member is also caught up if it has all that was applied three round trips ago. Larger fixed limits worked in the finder's trial, but would make every failed handover stall a near cluster's writes for that long.

**Cost.** The measure includes up to one heartbeat's interval, so a handover that fails between near nodes can hold writes for 200 ms in place of 100.

**Tests.** `TestBusyLeaderHandsOverToAFarNode` and `TestFarLearnerOfABusyRangeBecomesAVoter`.
