# The client's CPU

**Problem.** Offering 1.25 million calls a second took half as many cores as serving them. The target was 0.55 of release 0.3.0's CPU for a call, and the estimated limit 0.3.

Figures are for the billing mix from 256 clients in one process, against three nodes, and include the generator and its checks. The clients had 26 cores, mostly idle, so waking threads is a large share.

| Design (`c6adda33` has all three, behind a switch) | µs a call at 12,500 a second | Saturated |
|---|---|---|
| Two goroutines for each connection | 135; 164 | 61; 78 |
| **One poller for all the clients of a process** | 90 | 33 |
| That, and writing on the caller's goroutine unless another call came within 200 µs | 87; 115 | 40; 47 |

The second figure in a cell is from a later run, when the host was busier.

**The poller** is the node's own. An answer used to wake its connection's goroutine, which read once for the answer and again to learn that there was no more. Now one worker reads each ready connection once, into a buffer that is in the processor's cache.
A connection also drops from about 30 KiB to 14, which is what lets a client of 300 nodes fit in 10 MiB. It works on Linux only, and elsewhere the goroutines remain.

**Writing on the caller's goroutine** was the first guess, but a lone call already did. Doing it for more calls gave up the batching of a saturated client for nothing, and was taken out.

**Routing** went from 1.4 to 3.2 µs a call among 80,000 ranges to 0.7 to 0.9, with [packed routes](new-clients.md). A get allocates two objects in the router and a put one. Iterators over a range's members briefly made that four, since their loop variables moved to the heap.

**What is left**, in a saturated client: 39% in system calls, nearly all the one write that on loopback also delivers the packet; about 20% in the generator; 9% in waking the caller; and the rest spread over routing, framing and decoding, mostly as cache misses.
The write alone is a third of the new cost, so 0.3 would need calls to share packets, which independent clients' do not.
