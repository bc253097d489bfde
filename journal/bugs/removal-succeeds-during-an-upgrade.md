# During an upgrade, removing a user succeeded while a cut-off node still served the user

**Found by** an independent model's test of the upgrade.

**Cause.** The meta leader decides whether a revocation is in force, and an old one always says that it is. A node that has just been upgraded has handed its leaderships over, so an old leader is the usual case.

**Fix.** Below cluster version 3, the node that takes the command also asks every node to report and to wait for the answer, which old nodes understand. It names those that do not.

**That left the commands that an old node takes.** It passes over any node that has been silent for 3 s. A review of the open gaps found that, and there are two fixes, since either side may be the new one:

- A new meta leader takes every publication for a revocation unless it says otherwise, and an old node's never does. That node ignores the refusal if it was only granting.
- A new client knows an old node's answer by its lack of a cluster version. It then asks for the status, and names the nodes that are down.

If the client, the node and the meta leader are all of the second release, no new code takes part.

**Cost.** One status for each such change. An administrator who takes its own right or token away through an old node cannot ask for it, and is told that the outcome is unknown.

**Test.** `TestARemovalNamesAnOldNodeThatHasNotHeard` and `TestARemovalThatAnOldNodeTakesNamesANodeThatHasNotHeard`, with real nodes of that release.

**The wrong node was sometimes named,** and the first test then failed. The client repeats the command until its time is up, and showed the last answer. That try has a few milliseconds, in which even the nodes that are up cannot confirm.
Of 240 removals with timeouts of under a second, 119 did not name the node that was down. Asking every node also after an old leader's refusal left 18. The client now keeps the answer before a try that was cut short, which left none (`TestLastTryDoesNotHideTheCauseBeforeIt`).
