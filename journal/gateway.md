# A gateway on each application host

**Problem.** A client that makes four calls a second to each of 300 nodes shares no packet between calls, and a thousand such clients need 300,000 handshakes after a deploy. With 20 shared clients in place of 400, a cluster rode out a zone's loss that otherwise failed thousands of calls. But a program cannot share its client with another process.

## What it is trusted with

It runs beside application code, on hosts that more people can reach than can reach a node.

| Option | Verdict |
|---|---|
| A node without data, with a node's certificate | The least code, since the front already serves callers as a node. But every application host could then do anything. |
| A new role that may name any user by its token's hash, as nodes do | Hashes are in the meta range and in backups, so they prove nothing. |
| Connections of its own for each token | No change to the protocol, and it would work with 0.5.0. But connections would grow with users times nodes. |
| **Each request carries its caller's token** | Chosen. It grants nothing new, so any client's connection may do it. It costs the node one SHA-256, and needs cluster version 6. |

Its own user, who must have no rights, gives it a seat, the nodes' addresses and the time. A request that lost its token by mistake would run as that user, and be denied.

Its certificate has a name of its own, and is only for a server. A client accepts it only at a host that it names, so one that is stolen cannot stand in for a node. Plain text on loopback would have saved some CPU, but any local user could then take the port while the gateway was down, and collect tokens.

## Where the routing is

| Option | Verdict |
|---|---|
| The gateway routes and retries whole calls | One directory and one probe for a host. But it would date and number tries, so [expiry](expiry.md) and [exactly once](exactly-once.md) would need a second argument, and its death would lose calls. |
| It rewrites the nodes' addresses to its own | Old clients could use it. But they could not leave a dead one, and its address as they see it is unknown behind NAT. |
| **It passes each try on once, beneath the client's router** | Chosen. It keeps the contract of `route.Network`, so the router is unchanged, and feeds, scans and uploads needed no code. |

Its one piece of state is the nodes' guard against a try that is delivered twice: if it says of one copy that it was not delivered, it must not pass the other on. Unlike a node it has no floor of dates after a restart. It relies on the handshake, which binds a connection to one process, and the simulator models that for gateways alone.

A client leaves a gateway only when that cannot be reached, and never for a timeout. Otherwise an overloaded cluster would be sent every client's connections.

HTTP and etcd's protocol use the node's own front. That needed a clock, so the gateway asks one node for the time four times a second and counts on from there.

**etcd's protocol was the hard part.** A node checks an etcd caller's rights itself, and then reads as a node. A copy of the grants at the gateway would deny a right that had just been granted. So the gateway checks nothing but a new watch, and reads with the caller's token and permits. Watchers share a feed only with those of the same token.

**A wrong guess.** To keep the counts of paged listings, I first asked for the erasures only once an answer had said that there were any. A node says so only once it has heard that they are hidden everywhere, which can be after `Erase` has returned. `TestGatewayCompactsARevisionFromBeforeAnErasure` was told of 3,000 keys where 2,000 were left. It now asks for each page that names a revision.

## The extra hop

`BenchmarkHop` in `test/gateway`: three nodes with TLS, the gateway and the clients on one quiet machine of 32 cores. Each client makes one call at a time. Medians of three runs, with the range of the gateway's.

| Load | p50 direct, µs | Through the gateway | The gateway's CPU a call, µs | The nodes', direct and through it |
|---|---|---|---|---|
| One client's gets | 467 | 548 (494–575) | 134 | 455; 404 |
| One client's puts | 1,100 | 1,281 (1,204–1,515) | 151 | 1,479; 1,528 |
| 16 clients, a fifth puts | 1,431 | 1,933 (1,655–2,509) | 61 | 204; 274 |
| 256 clients | 3,529 | 4,792 (4,661–4,918) | 41 | 76; 61 |

So a small cluster is better off without one: 256 clients got 49,600 calls a second through it, and 61,700 directly. In a profile of that load, system calls were 46% of the gateway's time, and its own logic about 5%. The added wait at 16 clients is more than a hop, and was not explained.

## A crowd

The `crowd` scenario starts 1,000 clients at once against 30 nodes, on one machine. With `-crowd-gateways`, each hundred share a gateway, whose CPU is not counted below. Each column is three runs. They were made half an hour apart on different machines, and no call failed.

| | Direct | Through ten gateways |
|---|---|---|
| The slowest call, s | 3.8 to 4.9 | 0.64 to 0.79 |
| The p99 is normal after, s | 5.25 to 6 | 0.75 to 1 |
| The p99 after ten seconds, ms | 15 to 30 | 53 to 91 |
| CPU-seconds: clients; nodes | 94 to 97; 150 to 157 | 59 to 64; 135 to 141 |

So it cures the start. The calm is worse here, probably because the gateways' CPU comes out of the same cores. At 67 calls a second between a gateway and a node, few calls share a packet. It has not been run on many machines.

## Not built

- Merging the waiting reads of one key, and serving lookups from one directory.
- Dating a slow upload anew at the gateway. The client's renewals could do it.
- etcd's reads each ask a node for the time first, which a node does without a message.
