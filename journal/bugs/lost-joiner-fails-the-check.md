# A cluster of one could not get rid of a joiner that had died

**Found by** an independent model's test of the core's fixes.

**How it showed.** After a restart, `nodes lost` said only that the node did not know the time. Once the joiner was lost, `status --check` failed for good on "1 of 2 replicas".

**Cause.** Status counted nodes that had left among those that a range should be on. The node cannot take a dated request before it knows the time, which [must wait](copy-of-one-node-steps-the-time.md) for its election.

**Fix.** Status counts members. `nodes lost` is refused there within a few seconds, as a conflict, and says to run `ebb nodes trust` first.

**Why it cannot succeed.** The same folder may be a snapshot from before the joiner took replicas. Every range then has two voters, and giving one up stops them for good. The node sees no difference, so the command
is ambiguous until the operator has vouched for the folder. Recording the loss and waiting on would spread it to the real cluster unchecked. Acting on it would also admit the folder, which `--yes` must not do.

**Tests.** `TestClusterOfOnePassesItsCheckOnceAJoinerIsLost`, and `TestSoleVoterThatWaitsGivesUpTheJoinerOnlyOnceTrusted`, which runs both histories. It replaces a test that expected the command to succeed.
