# Frames in place of gRPC

## The problem

A lone read cost a node 100 µs before reads were confirmed and about 170 after, where a bare echo server takes 31 to 38. A profile gave gRPC's own code under a tenth of that.
But gRPC owns its sockets, and a request crossed four goroutines in the transport alone. A trial without TLS or limits had shown that frames by themselves
gain little (122 to 104 µs), and that a loop which polls the sockets gains a lot (47). So the aim here was not a cheaper codec. It was a protocol that [someone else's thread](serving-thread.md) can drive.

Ebb had also come to do its own batching, pings, timeouts and admission on top of gRPC, and needed four connections between two nodes in each direction to keep long messages away from short ones.

## The design

A connection is a state machine: `Receive` takes bytes and `Output` gives bytes (`transport/conn.go`). A frame is a kind, a length and at most 64 KiB.
Three kinds of end share it: a pool's calls, a node's answers, and a pair of neighbours.

| Question | Chosen | Passed over |
|---|---|---|
| TLS without a socket | `crypto/tls` over a connection that, after the handshake, reads and writes memory. It reads on after a temporary error, which `TestDetachedTLSTakesBytesCutAnywhere` holds it to. | Kernel TLS is not everywhere, and Go does not give out the keys. Records of our own would be cryptography of our own. |
| The handshake | Blocking, on a goroutine: versions, role, cluster and token one way, and versions and any refusal the other. Its preface ends a line, so the first release's HTTP server refuses it at once. | Sending requests behind the greeting would save a round trip, but then a failed connection could not say that they surely had not arrived. |
| Who may send what | The role is fixed in the handshake. Clients and operators each have a table of rules, and any other operation is a peer's, even without logins. | Three request types. They would say the same in the compiler's terms, but routing, relays and the simulator would each need all three. One connection serves a client and an operator, since the Go client is both. |
| The cluster's identity | In the greeting for packets, and in each request as before. | In every greeting. A pool asks strangers who they are, over the connection that it will later use. |
| Long messages | Chunks of 32 KiB on the same connection, in a window. | A second connection, as before. It needs a guess at which requests have long answers, a second verdict on silence, and an order between two streams. |

### The window

Chunks alone do not let a short message pass: the kernel and any proxy would take megabytes of them. So the receiver returns credit for each read, and that bounds what a short message can be behind.
No fixed window will do. At 10 Mbit/s, 1 MiB is 0.8 s and costs the lease; at a round trip of 100 ms, 128 KiB carries 1.3 MB/s.
The window grows while credits come within 20 ms of the last round trip that had nothing ahead of it, and shrinks otherwise (`window.go`). `TestWindowFollowsTheNetwork` has it use at least 70% of four links, from 1 MB/s to 1 GB/s and up to 100 ms.
Nobody has measured it on a real long or lossy network. A lost segment now holds up a connection's short messages along with its long ones, which two connections avoided.

Credit does not bound memory. A whole message's memory is reserved at its first frame, or it is refused unread; that frame has the fields with which to use up [its number](expiry.md). Over 2 MiB it is offered first, and waits at the [gates](request-memory.md) as before.

### Two traps

- **A packet that waits its turn looks late.** A follower drops the appends in a packet that is 600 ms later than the others, for fear of [a revert](reverts.md). Once heartbeats pass a 1 MiB append on a slow link, every such append would be dropped for ever.
  Exempting chunked packets would have weakened that guard. Instead each chunk has the sender's clock, and the packet is dated by its last. This was found by reading, and has a planted fault.
- **Any byte counted as progress.** A caller that pinged could hold a gate, or leave a long answer untaken, for ever. Chunks are now counted apart.

## What each change gains

All of these ran on a crowded machine of 32 cores, in turn, so they are rough.

| Change | Measure | Before | After |
|---|---|---|---|
| Frames, with two goroutines for each connection and ordinary system calls (one run) | Server µs: lone reads; lone mix; five shared clients | 200; 246; 35.8 | 169; 237; 27.8 |
| The same | A lone read's p50, ms | 1.85 | 0.57 |
| The same, without a node (`BenchmarkGet`) | Server µs: one caller; 64 connections | 57; 42 | 142; 23 |
| The poller, which is what the frames were for | Server µs: lone reads; lone mix | 169; 237 | 69; 149 |
| A client's reads and writes do not wake Go's monitor (three runs) | Client µs: one caller; 16 on one connection | 121; 18 | 67; 14 |

The third row is worse with one caller because the node had lost its raw system calls, until the poller came. [Clients had been denied those](transport-cost.md), since the monitor also preempts goroutines and
someone else's program may have no timer to wake it. But the timer that watches calls runs whenever a socket is in use, and is now one for the whole process.

Without sockets (`BenchmarkProtocol`) a get costs a node 2.1 µs alone and 3.4 with TLS, or 1.7 to 1.9 in a batch either way, and that includes making the answer. Under lone reads the protocol is 7% of a node's profile and the
system calls on its sockets 28%, so we stopped there. Half of the 7% is allocation while decoding.

**One connection for both directions of a pair** lets TCP's acknowledgements ride on echoes. Lone reads cost 64, 69 and 78 µs with it, and 72, 76 and 69 without; the lone mix cost 149, 142 and 186, against 159, 154 and 164.
The host was taking time away during the third pair. So it gains perhaps 7%, and surely halves the connections. The lower node dials, and the higher dials too if it has no such connection.

**Scans** are as fast as before, within a wide spread: 1.8, 2.6 and 3.3 million rows a second, against 2.0, 2.6 and 1.9. One connection carries pages at 1.3 GB/s, or 0.75 with TLS.
With values of 16 KiB beside traffic, the frames alone read 71,000 and 74,000 rows a second where gRPC read 32,000 to 84,000. But a build of an hour later read 18,000 to 30,000.
We suspected the window, and then the poller's delay of credits. Eight times the window read 17,000 to 23,000, and goroutines in place of the poller 19,000 to 23,000.
It was the budget for background work, which had begun to pace scans: without that pacing the later build read 43,000 and 47,000, in turn with 47,000 and 51,000 from the commit that brought frames.

## What did not work

Writing to its sockets was a sixth of a shared client's CPU. So in `c2e548e` a client with over 16 calls outstanding let a quarter as many gather, for at most 250 µs.
In eight pairs of runs of `shared` it served 86,000 to 150,000 a second, with a median of 107,000, against 78,000 to 169,000 and 106,000. [Pacing had failed before](transport-cost.md#what-did-not-work-pacing-batches), and was taken out again.
The nodes were using only 60% of their cores, and half of that in the loop's turn, so fewer packets had little to free.

## What stayed

- **The gates, and the wait for the heap.** Credit is for each connection, and a node may have 8,192. Without the wait, `TestLargeWritesFromManyNeighbours` peaked at 229 and 243 MiB of 256, and with it at 230 (one run). That is too close to say, and it was added for slow disks, which we did not try again.
- **`store/intake.go`.** It bounds the unsynced entries of all neighbours together, where the simulator can see it. Credit that came back only after a sync would do the same for each neighbour, but 300 of them would each need a share.
- **gRPC's private stream,** for etcd's calls only (`etcdapi/loan.go`), and raw system calls beneath them (`socket/quiet_linux.go`).

The package is no shorter for having lost the detour and the bulk connection, since framing and flow control were gRPC's. The Go client no longer links gRPC.

## Left undone

A live node that is starved for 400 ms still loses its connections, and each new one costs a key exchange. Failing the calls but keeping the connection a little longer might be cheaper under overload.

## Found by review

An answer that found no memory was dropped if it looked like a read's, and a wide page's did not: 200 of them held 200 MiB of an allowance of 16. The request now decides.
Wide pages also gathered up to 4 MiB each before they had an answer at all. 400 callers took a node of 256 MiB to 309, and to about 200 once all of them shared one bound.

## The finer rules, at `8fa4fda2`

Ebb's protocol is frames over TCP or TLS. A handshake gives the caller's versions and role, so a client's connection cannot carry a peer's
request. A client has one connection to each node that it uses, and two neighbours share one for replication. A message over 64 KiB
travels in chunks between the others, within a window that follows the network. A request or an append over 2 MiB first waits for room at its receiver.
A client's call does not time out while its bytes keep moving. A long write gets its date when its last chunk leaves, so that it does not expire on the way.
