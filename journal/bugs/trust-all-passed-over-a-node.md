# `ebb nodes trust --all` passed over a waiting node

**Found by** `TestTrustAllAfterAPowerCut`, once, on a slow host.

**How it showed.** The command succeeded, and scans still timed out 70 s later. The logs show that it trusted every running node but one. That one had begun to lead the meta range 0.3 s before, and in every other run it has eight waiting replicas.

**Cause,** by reading. The command asked only the nodes that the cluster's status called live. A new leader calls a node down until it has had its report, even itself. 48 more runs, half of them with pauses before the command, did not hit that moment.

**A wrong guess.** We first suspected the new waits of reads for echoes, since the error named no range.

**Fix.** The command asks every member. It takes one for down only if the status says so and it does not answer either. So it also refuses the word that such a node has stopped while it runs.

**Cost.** Up to 3 s more for each 32 nodes that are off.

**Test.** `TestTrustAllFindsANodeThatHasYetToReport`. The test that found it is unchanged.
