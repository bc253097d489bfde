# `init` passed over the nodes of one address family, and started a second cluster

**Found by** running three real nodes behind one name, one on IPv6 and two on IPv4.

**How it showed.** With the IPv4 nodes off and a new disk in the other, `ebb init` started an empty cluster of one, although the name listed all three.

**Cause.** A family in which nothing answered was taken for the unused addresses of the nodes that did answer.

**Fix.** A silent family is passed over only if it has no more addresses than the other. Requiring every address to answer would refuse the usual case, in which machines have both families and nodes listen on one.

**What is left.** `init` cannot know of a node that nothing lists, nor tell a stopped node from a running one's unused address where the counts allow both. The manual says what the name must list.
When a second cluster was started by leaving nodes out of the name, all of eight new clients refused the name once it listed both clusters' nodes.

**Test.** `TestInitWaitsForNodesOfTheOtherAddressFamily`.
