# A gateway ran an etcd transaction whose other branch was denied

**Found by** asking why the test of rights left out "the branch not taken" at a gateway.

**How it showed.** A user without `history` sent a compare, a put, and a read at a revision in the other branch. A node refused all of it. A gateway made the put. Nothing forbidden was read or written.

**Cause.** Reads at a revision come first, and a branch whose read fails is sent empty, since a compacted revision matters only if its branch is taken. A node has checked the rights by then. A gateway hears of them from that read.

**Fix.** A denial ends the call, in whichever branch. The case that was left out stays so: without compares the second branch can never run, and is not sent.

**Tests.** `TestGatewayKeepsEachCallersRights`, in "the branch that a compare rules out".
