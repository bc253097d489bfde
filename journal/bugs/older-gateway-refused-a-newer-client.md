# A gateway of the last release refused a newer client's fields

**Found by** an independent test of upgrades, before any release had the bug.

**How it showed.** The nodes had been upgraded, and a gateway of 0.6.0 had not. In a short outage, 28 puts of a new Go client failed as invalid, with "FindLeader has the unknown field 2", and 125 ended as unknown.

**Cause.** A client sends a new field once it has seen a cluster version that knows it. A gateway passes that version on, but does not hold it back, and refuses fields that it does not know. Every later field behind a gate would have met the same.

**Fix.** A gateway says which version it knows, and the client takes the lower of the two, beneath everything that reads it. A gateway that says nothing is of 0.6.0.

**Cost.** Behind such a gateway, a client lacks what needs cluster version 7.

**Test.** `TestClusterVersionIsNoHigherThanTheGateways`.
