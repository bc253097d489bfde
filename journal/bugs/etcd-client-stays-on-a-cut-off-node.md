# An etcd client kept using a node that was cut off

**Found by** an independent model's reading of the documents, and shown by another's test of the operator's tools.

**How it showed.** With one node of three cut off from the others, a third of a client's calls waited to their deadline, and its puts failed. `/readyz` said 200.

**Cause.** etcd's client takes turns among the nodes that it is connected to, whatever they answer, and nothing ended the connection.

**Fix.** A node that has been unable to check its users for 8 s, or has left, sends HTTP/2's GOAWAY, refuses new etcd connections, and is not ready. The calls in progress still get their answers.
Answering `no leader` at once would not do, since the client sends no put again.

**Cost.** Such a node cannot tell that the others are dead rather than out of reach. So the last survivor serves etcd's clients nothing, not even reads of the past.

**Test.** `TestANodeThatReachesNoOtherSendsItsClientsAway`, in `test/etcd`.
