# Status stopped naming the nodes to trust

**Found by** an independent model, which cut the power to 30 nodes and left three off.

**How it showed.** After the five nodes that status named had been trusted, it named the same five. Over 2,000 ranges stayed down with no advice, and bringing them back took 21 commands.

**Cause.** A trusted replica still waits for a leader, and its node went on listing the dead neighbours that it had already been excused from. Status shows five problems of a kind.

**Fix.** A node no longer lists neighbours that an operator has said are stopped. Nodes that need an operator come before other problems of their kind, under one line that counts them.
`ebb nodes trust --all` asks each running node whom it waits for, takes one confirmation, and trusts them all. It trusts none if any of them waits for a node that answers, since the operator's word would then be plainly untrue.

**Test.** `TestTrustAllAfterAPowerCut`.
