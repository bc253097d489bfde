# Two boots without a volume left every range without a majority

**Found by** an independent model's test of suspected bugs.

**How it showed.** Two machines booted without their volumes, one after the other. The documented steps then left each range with one replica of three, for good.

**Cause.** A node stopped being a stand-in once it had taken over its predecessor's replicas, so the second was allowed to do the same. `nodes lost` never looked at majorities.

**Fix.** A node is a stand-in until its predecessor is declared lost, and status says so when that holds another back. `nodes lost` refuses to take a range's last majority.

**Tests.** `TestNoRangeComesToDependOnTwoStandIns`, two of whose cases demanded the old rule, and `TestNoRangeIsLeftWithoutAMajorityForGood`.
The finder's script wants a healthy status beside the second stand-in, which it rightly no longer gets. I ran a copy that waits 15 s there instead.

**Cost.** After a disk has been replaced, the next one is not rebuilt on its own machine until `ebb nodes lost` has been run for the first.

**The first fix was not enough.** It let all stand-ins of one zone take replicas, which assumes that a range has one voter in a zone. An independent model's test of
the fixes put two of three nodes in one zone, and lost every range again. It also suspected a stand-in that restarts, since that counted only while it ran.
The rule is now the planner's, by range: no range takes a second stand-in, and a node is one whether it runs or not. `TestNoRangeComesToDependOnTwoStandIns` tries four layouts of zones.

Once the volumes are back and the stand-ins are declared lost, status asks for `ebb nodes trust` on one node, since a stand-in may have voted. My copy of the script follows that advice, and passes.
The original cannot: it wants a healthy status beside two stand-ins of three nodes, and that takes giving them every range's majority, which is the bug. Nor can the trust be left out. The range in question was left
with a restarted replica and a stand-in that is off for good, which is any restart beside a dead node. The manual now names that step.
