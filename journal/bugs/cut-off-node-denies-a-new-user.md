# One cut-off node failed every wide read of a new user

**Found by** an independent model's test of the clients.

**How it showed.** A user was added while one node of three was cut off. 20 of 20 scans of the past, through the two sound nodes, failed with "the token is not valid".

**Cause.** Such reads are spread over all replicas. The cut-off node denied the user by old records, and a client takes a denial as final.

**Fix.** A node that has not checked its users for 2.5 s denies nothing, and answers as one that cannot be reached. A grant returns only once each node has confirmed it or has been silent for 3 s.
Doing this in the node serves etcd's clients and programs built with earlier releases too.

**Test.** `TestNoNodeDeniesANewUser` and `TestANodeThatMayBeBehindSendsCallersElsewhere`.
