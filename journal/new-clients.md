# Clients that start together

*The passing on of calls has since been [deleted](news-of-dead-nodes.md).*

This supersedes the B-tree and the sweep of lookups in [routing](routing.md), and adds a tree of copies to [the directory](directory.md).

**Problem.** On 312 nodes, 128 new clients timed out for up to 19 s. A deploy restarts thousands. On 42 machines, 112 new clients used 6.4 cores for 6 to 8 s, and a load machine that was short of CPU never recovered.
The `crowd` scenario shows it on one machine: 1,000 clients with TLS start at once against 30 nodes and 80,000 ranges, and offer 20,000 calls a second. Of 200,000 calls 193,121 failed, and each client held 52 MiB.

## The roofline

| A new client needs | Each costs | For 80,000 ranges and 300 nodes |
|---|---|---|
| Routes, as they were | about 600 bytes in ten objects, and 130 on the wire | 48 MB |
| Routes, packed | 60 bytes and 0.13 µs; 38 bytes on the wire, and 0.06 µs at the node | 4.8 MB and 10 ms, or 45 ms with the page faults of a young process |
| TLS handshakes | 1.0 ms at the client and 0.7 at the node | 300 ms at the client |

Packing makes routes twelve times cheaper, and still a thousand clients need 80 core-seconds to learn everything and dial 30 nodes. They make only 200 calls each in the first ten seconds.
So no speed is enough. The work has to follow the use.

## What was tried, in order

Each row is one run of the scenario on 32 cores, where the nodes and the clients share every core.

| Design | Failed calls | p99 normal after | MiB a client | CPU-seconds: clients; nodes |
|---|---|---|---|---|
| As it was (`7fee937a`) | 193,121 | never | 51.8 | 197; 515 |
| Packed routes, the old prefetch that doubles, and a node dialled at its second call (`9c5e2001`) | 4,228, and 51,345 in a second run | 10 s or never | 5.1 | 91; 176 |
| Routes and connections in step with calls (`187cbd95`, with the shared poller) | 105,359 on new nodes, then 0 and 0 | never, then 3.5 and 2.5 s | 4.2 | 169; 249 on new nodes |
| The same, with nothing that makes a slow start dial more (`248ae2ae`) | Not recorded; see the last section | | | |

**Packed routes** (`kv/route/rangemap`). Blocks of 128 entries hold keys and varints in one slice of bytes, so the collector has nothing to follow. Readers take no lock, a new leader is one atomic store, and other news copies one block.
Finding a route among 80,000 now adds 0.2 µs to a call, where the B-tree added 1 to 2.4. Keeping the old tree beside a packed base would have left the retry code alone, but a lost zone would have filled the tree with 27,000 routes again.

A packed route leaves out the generation at which each member was added. One caller needed that: a replica asks the directory whether it has been removed, and without the number every replica seems to have been.
It now asks for exact descriptors, which never come from a cache. Nothing failed first. It was found by listing who reads the directory.

**A wrong guess: cheap routes would be enough.** The second row's clients spent 33 s on lookups and 32 s on handshakes, and a third of their time faulting in fresh memory. A miss now buys 128 routes, and up to 64 before the key.
Without those before it, holes shrink only as 1/t. By the arithmetic a busy client would miss once in a hundred calls for 18 s, where it now should for 2 or 3.

**Passing calls on.** A call that lacks a route waits for a lookup, which is one round trip, as passing it on would be. So only the connection is borrowed, and the relay for [broken links](cut-links.md) does it unchanged:
the client names the node, and the try keeps its date, serial number and login. A node that chose the leader itself would have needed its own rules for doubt and retries.
A handshake costs about as much as passing on a dozen calls, so every eighth such call greets its node. Its gain alone was not recorded.

**The third row collapsed.** Its clients made about 75,000 handshakes, where 30,000 would have connected everything. Every way of coping with a silent node dialled another:

- A client whose chosen node was slow to greet it had nobody to pass calls on, and dialled for each.
- A lookup that timed out went to eight nodes at random.
- A failed greeting started a search for a relay, and a failed pass went direct, even when the passing node was the slow one.
- Nodes dialling each other to pass calls on waited behind the clients' handshakes, and reported each other unreachable.
- The one goroutine that reads a process's answers waited in Go's run queue behind hundreds of handshakes, so sound nodes seemed silent.

These were read from the code and the profile, and fixed together, so we do not know which mattered most. Now a client turns first to nodes that it is connected to, and handshakes wait at a gate that has half of the cores, at both ends.
Those between nodes skip it. A handshake whose caller has gone is dropped at the gate, or a queue that had once outgrown its callers' patience would be served in vain for ever.

**A client that is late does not blame the node.** Go runs a goroutine that a timer wakes next, and puts one that the network wakes at the back. So a starved process saw its timeouts before the answers that had come in time. Its waits now also go through the back of the queue.

**A passed call cost a failover 400 ms.** The passing node took that long to give up on a cut-off leader, and then the client took as long again. `TestWritesResumeSoonAfterTheLease` caught it. A client now greets the node itself once a passed call is 100 ms late, at most once a second.

**An older bug came out.** Each node refuses the first date that it ever sees. A change to the cluster's records that was in doubt went on to the next node after each such refusal, and gave up after four. It now tries the same node again.

## Nodes' caches

A cache was filled by the spans that were asked for, and its leaders were never refreshed. A node that is asked for many routes now copies them all, once for all who wait, from a relay or the meta leader's node, and again after 5 s if it is still being asked.
Fetching only stale spans was worked out on paper: random first keys need about 100 fetches in series to cover the directory, against 5 for a whole copy.

## Not built

- **Resuming TLS sessions across nodes** would save the client the certificate's two signatures, about 37% of a handshake by the profile. Nodes would have to share ticket keys, and tickets would outlive a replaced certificate.
- **X25519 without ML-KEM** would save about a quarter, and give up protection against recorded traffic being broken later.
- **Refreshing leaders in bulk.** After a zone dies, each client still corrects a range at its first call there, for one more round trip half of the time.

## Seats

A connection holds about 10 KiB at the node, by a heap profile of 500. A node had 8,192 seats, and now has 16 for each MiB of its memory.
An idle connection sends nothing, and a client refreshes no route unless it fails, so the steady state has no traffic but calls.

## Scans across many nodes

An ordered scan read 32 ranges past the one that it was waiting for. Among 300 nodes one is always late. In virtual time, with 10 ms a round trip and one answer in fifty 100 ms late, a new client read 1,000 ranges of 200 KiB from 100 nodes in 763 ms.
With four more lanes for each node it takes 392, which is 1.6 s for the 4,000 ranges of three million invoices, before the time for their bytes. A sum already asks every node at once.

## On a starved machine it still fails

The scenario was run again with two builds in turn, three times each. The host withheld 35 to 81% as much CPU as the runs used, so these are a starved machine's figures, and they do not tell the builds apart.

| | `d8ca40cf` | `cde56261`, with [the window](congestion.md) and quicker greetings |
|---|---|---|
| Failed calls as the clients start, of 200,000 | 16,661; 88,169; 0 | 72,184; 728; 73 |
| The p99 after ten seconds, ms | 5,145; 5,865; 199 | 7,274; 510; 1,425 |
| MiB a client | 2.1 to 3.3 | 2.2 to 2.6 |
| Failed calls of a second crowd, under which a zone dies | 168,641; 0; 3,086 | 69,078; 367; 1,543 |

So only the target for memory is met. The nodes spent 117 to 249 CPU-seconds on 200,000 calls, and that has not been profiled.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

- `Endpoints`: `127.0.0.1:7100`: Any of the nodes. The client learns the rest, and goes through one that it can reach to those that it cannot. It asks which cluster they belong to, and fails if it hears of two. It waits up to 2 s for a silent one that is not a node's own address, unless it has `Cluster`. Calls that time out sooner fail meanwhile. If the endpoints are proxies, it waits only half of a call's time, and at least 0.4 s.

## The finer rules, at `8fa4fda2`

- **Routes.** A client asks its endpoints only which cluster and nodes there are, and for its first few routes. It then picks a node at random for its lookups. When a call lacks a route, its lookup
  also brings about 200 neighbouring routes, of about 40 bytes each. A client that has made 64 lookups in half a second asks for whole stretches of missing routes instead.
  A node that is asked for many routes copies the whole directory, at most every 5 s. In a large cluster it gets the copy from one of a few relays.
- **Connections.** A client connects to a node at its first call there. Behind a gateway it has one connection, and shares the gateway's.
- **News.** Every answer names the node's neighbours that have been silent for a lease. A client then sends the calls for their ranges to the voters whose turn it was to stand, and tries such a node last.
  It looks for a way round a broken link only if a follower still hears the leader, or no replica answers. Wrong news costs one round trip. A range's new place comes with the first refusal there.
- **Handshakes.** Clients' TLS handshakes wait in order for half of a node's cores. Handshakes between nodes do not wait.
