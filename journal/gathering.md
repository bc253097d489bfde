# Gathering requests on a beat

This supersedes [the write beat](write-beat.md), and "When to ping" in [confirming reads](confirming-reads.md). The method is that of [serving on the thread that read](serving-thread.md).

**Problem.** With the hand-offs gone, a lone read still cost 121 µs and the mix 238. A read wakes its node twice and a follower once, and sends three packets. A write adds three syncs.
None of that can be made cheap, so it has to be shared. The old beat began only when a node used half of its CPU, and it still woke for every request.

**Design.** While requests keep coming, the poller stops watching its clients' sockets, and reads them all every 1.3 ms. One wake-up and one round of echoes then serve the lot. Other nodes' connections are always read at once,
so the later steps of a request never wait for a beat to be heard. Leaders propose at every third beat. Beats fall on multiples of cluster time, and a node syncs 0.4 ms after proposing, when its neighbours' entries have come too.

The rule for echoes has not changed. To the store, a held request is one that the network delivered later.

| Reads alone | µs a read | p50, ms |
|---|---|---|
| No beat | 121 | 0.48 |
| Every 1 ms | 60 | 1.16 |
| Every 1.5 ms | 49 to 56 | 1.48 to 1.55 |
| Every 2 ms | 48 | 1.83 |
| A bare echo server | 26 | 0.23 |

| The mix, with reads every 1.5 ms | µs an operation | Write p50, ms |
|---|---|---|
| No beat | 238 | 1.3 |
| Proposing every 1.5 ms | 133 | 2.3 |
| Every 3 ms, syncing at once | 119 | 3.0 |
| Every 3 ms, syncing 0.25, 0.5 or 0.8 ms later | 113; 106 to 113; 117 | 3.0; 3.1; 3.5 |
| Every 4.5 ms, syncing 0.5 ms later | 95 | 4.0 |
| etcd 3.7.5 | 346 | 4.9 |

The limits were a read's p50 under 1.5 ms and a write's no worse than etcd's, so the periods are 1.3 and 3.9 ms. They were chosen from these tables, and are not themselves in them.
With the wait, a node syncs 1.05 times for each batch.

## Who must not wait

Callers in a closed loop send nothing until they are answered. A beat gathers nothing more from them, and holds each to one request a period. The rate cannot tell them apart: one such caller sends 2,000 a second.

| Test for going on | Result |
|---|---|
| The share of a period's bytes that come in its last quarter | Writes finish late, so 16 callers passed it and fell from 16,600 a second to 8,200. |
| Skip a beat, and compare the two periods | Each node skipped its own beats. The callers that the others had answered came round, and looked independent. |
| Compare the rate with and without | Not built. A 20% loss needs hundreds of requests to show, and one node's trial spoils another's. |
| **All nodes skip the same beat** | 16 callers get 19,100 a second, against 20,400 with no beat at all. |

A node takes no sample until requests overlap, so a lone caller is never held. Samples that fail grow rarer, to one in 0.6 s.

**What it costs.** At an everyday rate a read takes 1 ms longer and a write 2 ms. One read in thirty waits for a skipped beat, which sets the p99 at about 3.5 ms. A transaction across ranges waits for two batches, unless its keys are hot.
128 callers nearly saturate three nodes and so pass the test: they get 60,000 a second, against 75,000 with no beat. With 1,024 it makes no difference to the rate.

## Two later changes

Each ran three times beside its parent, on the same crowded cores.

**A batch waits for its own beat's echo** (`c661d0a1`). A write is stamped only after an echo, so those that the batch's own beat brought used to miss it by a fraction of a millisecond, and wait for the next. A put's p50 went from 7.0, 5.1 and 5.9 ms to 6.3, 4.2 and 5.2, for up to 3% more CPU.

**etcd's clients are read on the beat** (`e4f3a90b`). gRPC read its own sockets, so its requests were never gathered. It now reads from a buffer that the poller fills. The CPU was 0.98, 0.98 and 1.02 times the parent's, but the cores were so crowded that requests gathered anyway.
On an idle machine, and with every other change since release 0.3.0, the CPU is 0.78 of that release's, and a put's p50 has gone from 3.5 to 6.1 ms.
gRPC still passes each call through three goroutines, which are over half of such a node's profile. Serving unary calls from the poller would remove them, at the price of an HTTP/2 server of our own, and was not built.

## etcd's clients are read at once again

Two calls in three go on to a second node. They arrived there just after the batch that they had been held for, and waited for the next. `1ac0be16` has four designs, each run three times as `3x2/etcd-plain/steady` on an idle machine.

| Design | CPU, µs a call | A get's p50, ms | A put's |
|---|---|---|---|
| Read on the beat, and proposed at every third | 253, 246, 288 | 2.2, 2.1, 2.3 | 6.1, 6.0, 6.0 |
| Proposed at every beat | 287, 288, 309 | 2.2, 2.2, 2.5 | 4.6, 4.6, 5.0 |
| Proposed at once | 294, 295, 318 | 2.2, 2.1, 2.5 | 3.4, 3.3, 3.9 |
| **Read at once** | 326, 323, 337 | 1.3, 1.3, 1.5 | 2.5, 2.5, 2.8 |

Only the last has gets as quick as release 0.3.0's. In a later and noisier sitting beside that release, a get took 1.8 ms against 1.6, and a put 3.5 against 3.7. It gives back the fifth of the CPU that gathering had saved, and it removes 300 lines (`45045dc9`).

## The target that was missed

A read was to cost 1.5 times the bare server, which is 40 µs. It costs about twice. Of a read's 52 µs:

| | µs |
|---|---|
| Writing the answer, which on loopback includes waking the client | 13 |
| Going to sleep and waking, 2.8 times a beat | 11 |
| Writing pings and echoes | 7 |
| Decoding, rights and memory for the request | 6 |
| The poller, its timer and the clock | 7 |
| The replica and the turn | 4 |
| Reading, and encoding | 4 |

A beat has about six reads, and costs about 130 µs however many it has. So 40 µs needs a period of over 3 ms, and twice the latency that is allowed.

- **Spinning for the echo** in place of sleeping, for 60 or 150 µs, took a read from 65 to 70 µs on a crowded machine to 75 to 84, and 84 to 90.
- **Pinging before the requests are decoded** would overlap the two, and might save one wake-up in three. I did not build it: it is worth about 4 µs, and requests would need the number of a turn that has not yet seen them.

## The finer rules, at `8fa4fda2`

From about 1,500 independent requests a second, a node reads its clients on a **beat** of 1.3 ms, and proposes writes at every third beat, as soon as that beat's echo or round is back. They then share wake-ups, echoes, rounds and syncs. etcd's clients are read at once, since most of their calls have a second node to reach.
Callers that send each request only after the last was answered would be slowed by a beat. They are read at once too, unless there are enough of them to keep the node busy.
