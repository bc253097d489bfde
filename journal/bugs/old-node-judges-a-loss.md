# During an upgrade, a refused `nodes lost` passed when it was repeated

**Found by** an independent model's test of the operator's tools.

**How it showed.** Two of five nodes were upgraded, and two others were off. The new `ebb nodes lost` was refused, and passed within a few repeats. Both nodes came back with their disks, and 3 of 12 ranges never served again.

**Cause.** Whichever node answers judges the loss, and one of the second release checks only that the node is silent.

**Fix.** The client greets each node before it sends it a loss, and passes over those whose build lacks cluster version 3 (`route/judges.go`). That also takes `--abandon-ranges` past the nodes that refuse it.

| Option | Why not |
|---|---|
| A field that the old build refuses | It refuses unknown fields only from clients, and a relay is a node. |
| Use an old node if no new one answers | A new one that is cut off for a moment would switch the guard off. |
| Have a new meta leader refuse the record | An old node does without the meta range if that fails. |

**Cost.** One more round trip. The new `ebb` gives no node up until one is upgraded, and says so at its timeout. The old `ebb` may still reach an old node, which judges as that release does.

No fix is possible there, since no code of this build takes part.

**Closed** for old commands too, since an upgrade now takes [a full stop](../full-stop-upgrade.md). Nodes refuse both the nodes and the commands of 0.2.0, and the client's check of the build has gone.

**Tests.** `TestOlderNodeTakesNoPart` and `TestCommandOfRelease2IsRefused`.
