# A name with several addresses counted as one node, and `init` started a second cluster

**Found by** trying a fault from other stores' public trackers on three real nodes.

**How it showed.** One host name listed all three nodes, in `--join` and `--endpoints`. With the first paused, new clients failed. With a new disk, that node asked only itself and never joined.
`ebb init` then started a second, empty cluster on it, in which old keys were missing and puts succeeded.

**Cause.** The system dials the first address that accepts a connection, and the pool keeps that connection. Every list of seeds took one entry for one node.

**Fix.** Clients, joining nodes and nodes that look for their peers expand a name to all its addresses, and again after failures (`route/seeds.go`). `init` must hear from every one (`node/founders.go`).
A name with one address of each family stays a name, since `localhost` is not two nodes. `init` [passes over](init-passes-over-an-address-family.md) only a running node's own unused address.

A load balancer hides its nodes altogether. Callers now hang up on one that has led to an empty node. `init` compares each seed with the addresses at which the answering node listens and advertises,
and refuses one that matches neither, unless at least two founders were named directly and the answer came from one of them.

| Option for a load balancer | Why not |
|---|---|
| Greet it many times, on new connections | One that goes by the caller's address always gives the same node. |
| Refuse every seed that is not an advertised address | That refuses `localhost`, and a machine's second interface. |

**What is left.** `init` asks only the nodes that its seeds lead to. A name that lists only running nodes, while all but empty ones are off, looks like that of a new cluster. The manual says to list them all.

**Tests.** `TestOneNameStandsForAllItsNodes`, `TestNodesAndClientsFollowANameToNewAddresses` and, on real processes, `TestNewDiskBehindALoadBalancer`.
