# A node that lacked CPU told its clients to rest

**Found by** the benchmark of the billing mix. At 95,000 a second on three nodes, on a host that withheld about 4% of the CPU, the p99 was 950 to 1,540 ms with [credits](../credits.md), and 70 to 130 ms without.

**Cause.** A node takes the least lateness of its neighbours' round trips for the queue at its network, and its clients rest for eight times that. Round trips were timed when the process read them, so a long turn of its loop made all of them late at once. So did a longer path to the other zones, for minutes.

**Fix.** When a neighbour's mark seems over 10 ms late, the node asks the kernel when the connection's last bytes arrived, and dates the mark then. The other end does the same, and its echo leaves its own wait out. The ordinary path makes no further call.
And a client believes no more of a queue than its own round trip has room for, since a queue at the node's machine would delay it too.

Timestamps on each read would be exact, but turning them on costs every packet of the machine. The kernel's own round trip includes delayed ACKs of up to 40 ms.

**What is left.** A hypervisor that stops the whole machine delays the kernel too. One such stall is not told of, since the gauge needs two periods. If the clients' paths grow along with the neighbours', the node cannot tell that from a queue until the distance has aged. macOS does not say when bytes arrived.

**Tests.** `TestAMarkThatWaitsForTheProcessShowsNoQueue` and `TestClientsDoNotRestForDelaysThatAreNoQueue`.
