# A decommissioned node served current data to removed users

**Found by** an independent model's test of the operator's tools.

**How it showed.** A user was removed after a node had left. Over etcd's protocol that node still gave the user values written since, also after a restart.

**Cause.** Only Ebb's own protocol asked whether the node had left. etcd's calls used the node's router and certificate directly, and checked the users as last heard.

**Fix.** etcd's calls and every HTTP route with a login are refused once the node has left.

**Test.** `TestANodeThatHasLeftServesNothing`, in `test/etcd`.
