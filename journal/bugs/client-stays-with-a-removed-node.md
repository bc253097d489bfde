# A long-lived client listed the nodes as a removed one had last known them

**Found by** `TestOldDiskWhoseWitnessesHaveLeft`, which failed for one seed in ten.

**How it showed.** A node had been removed a minute before, and the client's `Nodes` still called it decommissioning.

**Cause.** A node that has left still answers a survey, so that its clients find the others. But a client goes on asking whoever answered last, and so never did.

**Fix.** A survey whose answer shows that the favourite has left drops it, and asks again. At first it did not ask again, and so still gave one old list, and a clock of 0.

**Test.** `TestClientLeavesTheRemovedNodeThatAnsweredIt`.
