# During an upgrade, an old relay ended `nodes lost --abandon-ranges` with wrong advice

**Found by** an independent model's test of lost nodes.

**How it showed.** One of six nodes was upgraded, and the client reached it only through the others. The command exited with 2, and said to run a later version of Ebb, which it was.

**Cause.** The client greeted the node that would [judge the loss](old-node-judges-a-loss.md), and not its relay. A relay of the second release refuses the field that it does not know, and that refusal ended the call before any other node was tried.

**Fix.** For a loss that abandons ranges, the client greets the relay too, and passes over a node behind an old one (`route/judges.go`). So any upgraded node that it reaches takes the request.

**What remains.** An old relay cannot carry the field. If the client reaches no upgraded node, the command fails at its timeout, and says to upgrade one that it reaches.
Hiding the choice in a field that the relay knows was not tried: it would be a second wire form for good, to spare one restart that the upgrade needs anyway.

**Cost.** One more round trip, when such a loss is relayed.

**Closed** by [a full stop](../full-stop-upgrade.md): an old node can relay nothing.

**Test.** `TestOlderNodeTakesNoPart`.
