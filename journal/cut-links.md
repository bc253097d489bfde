# One cut link stops nothing

## The problem

A and B cannot see each other, and both see C. Every range keeps a majority, yet a transaction from a range that A leads to one that B leads failed until the link was back, and so did the recovery of its locks.
Rewinds, exports and reports to the meta leader stopped in the same way. A client behind one forwarded port saw "Healthy" and could not write.
The simulator did cut single links, but demanded progress only after healing them.

## Options

| Option | Outcome |
|---|---|
| Move leaders to nodes that everyone reaches | It needs a view of every link, takes seconds, piles load on C, and does nothing for clients. |
| Any node serves any request, as the etcd front does | The carrier then retries, so it must date, number and authorize tries of its own. That is the path on which [revoked writes landed](expiry.md). |
| Route Raft's packets round the cut too | It would keep the third replica current, but the majority does not need it, and leases would rest on paths of unknown length. |
| **A relay passes on one try, unchanged** | Chosen (`route/relay.go`). It keeps no state and decides nothing, so expiry, once and rights hold without any new argument. |

It sits in the router, above the transport, so the simulator runs it and a new transport need not know of it.

## Finding a relay

A router that loses touch with a node greets it directly, and then through a few others at once: the last relay that worked, the node that last answered it, the range's other replicas, and one endpoint.
A leader is in touch with at least one of its followers, so for a range that works there is always a path to find.

Most nodes that go silent are dead, and then the search is waste. Our first design drew relays at random. With thousands of clients and one dead node, each client would have opened connections to the whole cluster. So the choice is the same each time, and searches back off to one in 3 s.

Calls do not wait for the search. They go on with their rounds, and use the relay once there is one. Only a request to one named node waits, and only for the first search, so a dead node costs such requests one silence timeout, once.
The direct path is tried again every 5 s.

A link that is cut one way carries no request, so it is the same case.

## What is left

A replica that is cut off from its leader falls behind, and its range is one failure from stopping. Handing the range to the replica in the middle would cure that, but placement does not know the links, and would hand it back to even out the leaders.

We first left repairs to wait too. With one node dead and the only spare out of the leader's reach, a range stayed on two replicas for as long as the link was cut (8 seeds of 8).
Relaying the snapshot would not help, since the log must follow it. So a repair whose new member has not even become a learner in 10 s is tried again under another leader.
We do not do that after every timeout, which would abort a copy that is only slow. A link that is cut in the middle of a copy [needed the leader's word](bugs/link-cut-in-a-copy-holds-up-repair.md).

## One cluster for each client

With one endpoint that had passed to another cluster, 14 of 30 puts landed there: each command took whichever answered first.

| Option | Outcome |
|---|---|
| Fail on any disagreement | Every client waits for its slowest endpoint, and one reused address stops every new client. |
| Believe an endpoint whose registry lists the others | That compares addresses, which names, tunnels and moves all break. |
| **A majority of the endpoints, or else all that answer** | Chosen (`route/identify.go`). Anything else is an error that names both clusters. |

It costs one round trip as a client starts. It cannot help if the only endpoints that answer are another cluster's. Nothing can but an identity given in advance: TLS, or `Options.Cluster`.
