# A long-lived client failed for good once a stranger had a node's old address

**Found by** an independent model's test of the clients.

**How it showed.** A node moved, and a node of another secure cluster took its address. A client then failed at once in every range that the node had led, with "certificate signed by unknown authority".

**Cause.** A failed handshake was a final error at any address, so the client neither tried another replica nor asked where the node had gone.

**Fix.** Once a client's requests name a cluster, such a failure only makes the address unreachable, with its text as the cause. The client names the cluster in its greeting,
so that another cluster under the same authority says so, and not that the token is bad.

**Cost.** After a cluster's authority is replaced, a running client reports it as unavailable, with the certificate's error as the cause.

**Test.** `TestToAClientThatKnowsItsClusterAStrangerIsAnAbsentNode`.

**The first fix missed new clients.** An independent model's test of the commands put a web server at a dead node's address. 28 of 30 exports failed at once, with the advice to upgrade every node.
A new client asks all its endpoints before it knows its cluster, so the stranger's refusal was made as a final one. The others outvoted it, but the transport kept it for the next calls to that address.
A refusal from such an early dial now counts as "unreachable" as soon as the cluster is known. Working the code out afresh from the cause would not have done: a stranger under the same authority
answers an early dial with "bad token", as our own node would. The same test now also asks before it names its cluster.
