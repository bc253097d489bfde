# `init` passed over the nodes of one address family, and started a second cluster

**Found by** running three real nodes behind one name, one on IPv6 and two on IPv4.

**How it showed.** With the IPv4 nodes off and a new disk in the other, `ebb init` started an empty cluster of one, although the name listed all three.

**Cause.** A family in which nothing answered was taken for the unused addresses of the nodes that did answer.

**First fix.** A silent family was passed over only if it had no more addresses than the other. That was still a guess: with one node in each family, or two, the stopped half was taken for the running half's unused addresses.

**Fix.** Each empty node now says which addresses its machine has. A silent address is passed over only if a node that answered owns it and does not listen in its family. Nothing is inferred from counts.
Requiring every address to answer would refuse the usual case, in which machines have both families and nodes listen on one.
The price is that a name whose unused address is translated by a gateway is refused, and the nodes must then be named directly.

**What cannot be fixed.** `init` cannot know of a node that nothing lists. Empty disks that know only of each other are exactly what a new cluster looks like, so this is one of the promises' assumptions.
When a second cluster was started by leaving nodes out of the name, all of eight new clients refused the name once it listed both clusters' nodes.

**Tests.** `TestInitWaitsForNodesOfTheOtherAddressFamily` and `TestInitWaitsForAsManyNodesInTheOtherFamilyAsHaveAnswered`.
