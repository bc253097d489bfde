# `nodes lost` gave up a node that was serving the client that asked

**Found by** an independent model's test of the operator's tools.

**How it showed.** With node 1 cut off from the other two, `ebb nodes lost 3 --yes` succeeded whenever node 1 took the request. Node 3 retired for good when the cut healed.

**Cause.** To node 1, both node 3 and the meta range were down. It then told the nodes directly, and its guard that somebody else had heard counted its own answer.

**Fix.** The client asks the node itself first. Without the meta range, a node records a loss only after it has reached most of the nodes that would remain.

**Test.** `TestNodeThatIsCutOffGivesUpNoOther`.
