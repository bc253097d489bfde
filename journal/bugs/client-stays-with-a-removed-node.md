# A long-lived client listed the nodes as a removed one had last known them

**Found by** `TestOldDiskWhoseWitnessesHaveLeft`, which failed for one seed in ten.

**How it showed.** A node had been removed a minute before, and the client's `Nodes` still called it decommissioning.

**Cause.** A node that has left still answers a survey, so that its clients find the others. But a client goes on asking whoever answered last, and so never did.

**Fix.** A client drops its favourite once a list of the nodes shows that it has left. A removed node's own list does. That one answer can still be old.

**Test.** `TestClientLeavesTheRemovedNodeThatAnsweredIt`.
