# A long-lived client failed for good once a stranger had a node's old address

**Found by** an independent model's test of the clients.

**How it showed.** A node moved, and a node of another secure cluster took its address. A client then failed at once in every range that the node had led, with "certificate signed by unknown authority".

**Cause.** A failed handshake was a final error at any address, so the client neither tried another replica nor asked where the node had gone.

**Fix.** Once a client's requests name a cluster, such a failure only makes the address unreachable, with its text as the cause. The client names the cluster in its greeting,
so that another cluster under the same authority says so, and not that the token is bad.

**Cost.** After a cluster's authority is replaced, a running client reports it as unavailable, with the certificate's error as the cause.

**Test.** `TestToAClientThatKnowsItsClusterAStrangerIsAnAbsentNode`.
