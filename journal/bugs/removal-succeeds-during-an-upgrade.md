# During an upgrade, removing a user succeeded while a cut-off node still served the user

**Found by** an independent model's test of the upgrade.

**Cause.** The meta leader decides whether a revocation is in force, and an old one always says that it is. A node that has just been upgraded has handed its leaderships over, so an old leader is the usual case.

**Fix.** Below cluster version 3, the node that takes the command also asks every node to report and to wait for the answer, which old nodes understand. It names those that do not.

**What remains.** A command that an old node takes is answered as the second release answers it.

**Test.** `TestARemovalNamesAnOldNodeThatHasNotHeard`, with real nodes of that release.
