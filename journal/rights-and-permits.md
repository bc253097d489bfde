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
