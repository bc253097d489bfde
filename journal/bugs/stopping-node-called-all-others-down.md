# A node that was stopping called all the others down

**Found by** `TestHalfOfTheKeepersAreDecommissionedAtOnce`, after a new lock in the reports had changed the order of its simulated tasks.

**How it showed.** While three nodes of six were decommissioned, one status said that the other three were down, that no timekeeper was up and that the meta range did not answer. It advised `ebb ranges recover` if their disks were lost. They were all well.

**Cause.** The node that served the request stopped meanwhile. Its question to the meta range failed, so it asked every node itself. Those calls failed at once too, and it took their silence for death.

**Fix.** A survey that the node's own stop has cut short gives no answer, so the client asks another node. That goes for the list of ranges too.

**Test.** `TestANodeThatStopsGivesNoSurvey`.
