# A cluster of one could not get rid of a joiner that had died

**Found by** an independent model's test of the core's fixes.

**How it showed.** After a restart, `nodes lost` said only that the node did not know the time. Once the joiner was lost, `status --check` failed for good on "1 of 2 replicas".

**Cause.** Status counted nodes that had left among those that a range should be on. The node cannot take a dated request before it knows the time, which [must wait](copy-of-one-node-steps-the-time.md) for its election.

**Fix.** Status counts members. `nodes lost` still fails there, and says to run `ebb nodes trust` first. If it succeeded it would admit a folder that may be an old copy, and that is the word which `trust` asks for.

**Tests.** `TestClusterOfOnePassesItsCheckOnceAJoinerIsLost`. `TestSoleVoterThatWaitsCannotGiveUpTheJoiner` is expected to fail.
