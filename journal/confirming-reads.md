# Confirming reads by echo

When a node pings, and what a read costs, have changed since: see [gathering](gathering.md).

**Problem.** A lease runs out by the leader's own monotonic clock, and a hypervisor's pause stops that clock. The first release
listed this as an assumption, though pausing is one of the faults that it promises to survive. `test/hypervisor` pauses a leader in QEMU,
writes through the other two, and reads as the guest wakes. Each of six kinds of read was stale in 36 to 58 of 100 pauses on the first release, and in none since.
Failed conditions and reads as of now were as stale as gets. So was one answer that no client sees: an old leader tells a
coordinator that a lock is already gone, and the coordinator then forgets the decision.

**Options.** The first four were searched in an earlier model, with clocks that miss ticks.

| Option | Verdict |
|---|---|
| The request carries a bound on the present, from the caller's clock | Stale. The old leader can confirm the caller's anchor through another range's follower. |
| The same, counting only promises asked for after the anchor | Right only if the caller never loses time. A caller on the same host does, and so does a node that forwards. |
| The caller also asks a second replica | Right, but 45% more packets, and etcd's clients cannot do it. |
| Wait for the next acknowledgement | Stale. It may have been sent before the pause. |
| Raft's ReadIndex | Right, but a message for each range, and idle ranges would wake. Not tried. |
| A quorum echoes a packet sent after the request arrived, under the epochs of its support | Built. One packet serves every range that a pair shares. |

The number in a packet is the sender's turn and not its clock. A clock can be corrected after a revert, and the turn then still shows it.

**One place.** `serve` marks each request that passes the lease, and `reply` keeps back any answer to a marked one. The list is of
exceptions, so an answer added later is covered: a failed add was, without a line. The exceptions are codes that only say "try again",
and the reads of `Update`, whose transaction checks them. A turn at a hot key would otherwise take one more round trip.
A read that goes to disk waits for its echo meanwhile. A hold could be excused too, since its release is confirmed. I left it in.

**When to ping.** A simulation of ten neighbours, 3,300 reads and 800 writes a second, and 0.5 ms round trips gave:

| Pings | More packets | Mean wait, ms | p99, ms |
|---|---|---|---|
| For every read | 89% | 0.5 | 0.5 |
| Every 1 ms | 53% | 1.0 | 1.6 |
| Every 4 ms | 21% | 2.0 | 4.3 |
| None | 0% | 3.6 | 11.5, and 150 with no writes |

A fixed gap of 4 ms would hold one caller in a loop to 250 reads a second. So "busy" means what it already meant for writes: over half
of the cores in use. Such a node pings in the packets of its batches. Any other keeps one round in flight, which batches by itself.
A round asks the follower that has been quickest, and the other once that is late by twice its usual time and 2 ms. Without that, reads wait for the
other's heartbeat through the half second that a dead follower's promise lasts.

**Cost.** `go test -bench Get$ ./client`, three nodes on loopback with two cores each. Medians of three short runs taken in turn on a
crowded machine, so only the ratios mean much. "Without" is the same build with the wait taken out.

| Callers | p50, µs: first release; without; with | Nodes' CPU, µs a read | Packets a read |
|---|---|---|---|
| 1 | 93; 87; 172 | 79; 80; 233 | 2.0 |
| 16 | 309; 327; 686 | 18; 22; 55 | 0.52 |
| 256 | 2,008; 2,335; 2,992 | 5.5; 6.3; 11.6 | 0.05 |

A lone read takes twice as long and three times the CPU: each packet wakes a sender, a receiver and a loop. On real machines, a bare
replicated server that confirmed every read at once went from a p50 of 2.3 ms to 7 or 8. Cheaper packets are what will bring this down.

**The model** is `test/models/reads`. I added retries, a forwarding node, conditions and `now`. Its first run failed, for a client that takes the late
answer to a try which it has since repeated: the first try's condition is rightly false, and the second writes. The router never does that, and
must not start to hedge writes. Nor may a node that forwards give one call the answer that it awaits for an earlier one.

**What changed besides.** No answer rests on the rates of clocks any longer. One old scenario cut off every packet of a leader and still expected a read.

**Is any of the cost waste?** Little. A lone read makes 5.3 writes to the kernel, the client's among them, and four of those are its messages. Three builds ran side by side, three times, on a crowded machine.
Not yielding at the end of a turn changed nothing. Not arming the timer that notices a late echo saved 7 to 9% of the nodes' CPU, but a dead follower would then hold reads up, so it stays.
The rest is the sockets, and waking a thread for each of the tasks that a packet passes through.
