# A declaration of counters returned before it held

**Found by** an independent trial on three processes, with the link between two of them cut.

**How it showed.** `ebb settings --counters n/` exited with 0 after a second. Straight afterwards, three puts that took a counter from 10 to 1 were accepted, in the ranges that one node led. Two seconds later all were refused.

**Cause.** A range's leader goes by the settings that its node last heard. The request announced the change, and dropped the error that said who had not confirmed it.

**Fix.** A request that adds counters succeeds only once every node has saved them. Otherwise its outcome is unknown, and the message names the nodes. The declaration stays recorded, so repairs go ahead.

Passing over nodes that have been silent for long, as a grant does, was not enough. A node's rights run out with a lease, but its settings do not, and a silent node can lead a range. A lease on settings would stop writes while the meta range is down.

Since cluster version 7 it waits for [the ranges](../rules-of-counters-in-the-ranges.md) instead.

**Test.** `TestDeclarationInAnUpgradeNamesANodeThatHasNotHeardIt`.
