# A removed user read and wrote through nodes that were cut off

**Found by** an independent model's test of the suspected bugs.

**How it showed.** `users remove` succeeded while two nodes of eight were cut off with one range's majority. A minute later the user still read and wrote there. A node restored from an older copy did the same.

**Cause.** A node's users had no age, and a removal stopped waiting for a node after 3 s of silence.

**Fix.** A node goes by its users for 5 s after a check. A report to the meta leader is one, and so is comparing them with F other nodes, taking any later ones that those have.
A removal succeeds once every node has confirmed it, or 5.5 s after all but F have. Otherwise it names the nodes. F is a third of the cluster, and at most four.

| Option | Removal with a dead node | Meta range down | An old disk, cut off |
|---|---|---|---|
| Wait for every node | Never succeeds | Users are served | Serves the user |
| A lease from the meta range alone | Waits for the lease | No user is served | Refuses |
| A lease from a majority of all nodes | Waits | Served, at 500,000 requests a round among 1,000 nodes | Refuses |
| **A lease from F others** | Waits | Served by any F+1 nodes in touch, at F requests a node | Refuses |

At first the node answered "outcome unknown" at once and left the waiting to the client's retries. Those go round the nodes, each of which refuses its first dated request as too old,
and the fourth such refusal ended the call. So a node keeps asking for as long as its try lasts. The test then found that the wait was skipped when a user was added and removed,
since it was remembered by a fingerprint of the users, which came back.

**Cost.** Availability: a node that reaches fewer than F others serves only root, even for reads of the past. With a node down, taking a right away takes about 6 s, and 9 s just after the meta range has changed leader.
F+1 nodes that were all restored, or given up while they ran, can still vouch for each other.

**Test.** `TestNoNodeGoesByARemovedUser`, `TestARemovalNamesTheNodesThatItCannotDoWithout` and `TestUsersAreServedWhileTheMetaRangeIsDown`.
