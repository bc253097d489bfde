# Reading the present without the right to the past

## The problem

`read` and `history` are separate rights: a service may read invoices without seeing what they used to say. But a
current read across ranges *is* an as-of read. One node picks a timestamp, and the client then reads every range as of
it, for as long as the scan takes. So do a transaction's reads. To the node that gets such a request, it looks exactly
like a look into the past, and that node is seldom the one that picked the timestamp.

## Options

| Option | What is wrong with it |
|---|---|
| `read` allows any time in the last minute | It was the first design. A reader could see the value from before any recent write, and a scan longer than a minute would fail halfway. |
| `read` allows any time since the connection opened | The client may first connect to a node after another has picked the timestamp. |
| A signed "logged in since" | It mends that, but a long-lived client could then read every version since it started. |
| Nodes run such reads for the client | Every row would cross the network twice, and there would be a second read path to keep right. |
| **A signed permit for the one timestamp** | It needs two more protocol fields. |

## The permit

When a node picks a timestamp for a user who lacks `history`, it adds 64 bits of an HMAC over the timestamp. The
transport keeps these as a browser keeps cookies, and attaches one to any read at that timestamp. The router and the
client know nothing of it. Gets need no permit, and nor does a user with `history` over every key.

- The HMAC key covers the user's grants. Otherwise a hoarded permit would open the past of a prefix granted later. The
  price is that changing a user's rights ends its scans in progress.
- The key also needs a secret that all nodes have and users lack. The hash of root's token is one already.
- A permit opens rows and a short pin, and never a diff or a history, which look further back.

## Rules that cannot be forgotten

Rights are checked in one table by operation, before the node sees the request. An operation, RPC or HTTP route without
a rule is refused, and tests walk the protobuf descriptor, the gRPC server and the route list to find any that has none.
RPCs are checked when their headers arrive, so a stranger cannot make a node read a message.

A stream remembers its token's hash, and not the user. Each request looks the hash up again, which is one map access,
so a revocation needs no list of open connections.

Root's token lives beside the certificates and not in the cluster, because someone must be able to run `ebb init`, and
to ask for status while the meta range is down.

## The finer rules, at `8fa4fda2`

There can be 10,000 users of 1,000 grants each. Once all users take 16 MiB, none can grow past 1 KiB.

A user sees the rewinds over keys where it has `history` or `rewind`, and others' pins where it has `history`. One that covers more is shown in part, and says so.

A current read across ranges works by picking a timestamp and reading as of it. The node that picks it gives a user
without `history` a signed permit for that one timestamp, and the client shows it from then on. So `read` is enough to
finish a scan of any length, and opens no other moment of the past. A permit does not cover keys that the user is granted later, and ends with the right or the user's token.

A new user inherits nothing from a removed user of the same name: no feed, pin, saved preview or idempotency key. An administrator of their keys can use or remove the feeds and pins.
History and the audit log show only the name.

A node goes by its users for 5 seconds after it has checked them, with the meta range or, failing that, with other nodes: a third of the cluster,
rounded down, and at most four. After that, and after a start, it sends everyone but root to other nodes until it has checked again.
So while up to that many nodes are out of reach, taking a right away waits about 6 seconds for them to stop. With more,
the command names them and exits with 7. The change is then recorded, and in force on the other nodes.

A node whose disk is too full to save a change to users counts as out of reach. One that has not heard from the meta range for 2.5 seconds answers a bad token, or a forbidden call, as unavailable.

### Connections without a login

A node takes 16 connections for each MiB of `--memory`, which is 32,768 by default, and never fewer than 8,192 or more than 65,536. It takes half of its descriptors if that is less. A sixteenth of them are kept for other nodes.
Of etcd's clients it takes at most eight for each MiB of `--memory`. It closes further connections, and says so in its log.
Those that have not logged in are limited to one for each MiB of `--memory`, and to a quarter of all. Past that, the oldest from the address that has the most
gives way, though it has a second's grace against its own address. Such a connection is closed after one HTTP request, or after eight of etcd's logins.

An etcd client logs in at a node by its first call there. Idle ones that have yet to make it have further room, four for each MiB, and are the first to go when the port is full.
Past that room they displace each other and keep reconnecting, so give the nodes more memory, or each client fewer endpoints.

A node that has left the cluster serves no data or pages over any protocol.
