# The write beat

**Superseded** by [gathering](gathering.md), which follows the requests and not the use of CPU.

**Problem.** Three nodes used about four of their six cores at any rate from 25,000 to 146,000 a second. A packet or a sync costs far more than the writes in it, and a node that keeps up sends each write almost alone.

**Design.** A node that uses over 55% of its cores proposes writes only on a beat, which doubles from 1 to 4 ms, and halves again below 35%. Beats fall on multiples of cluster time, so a follower gets
every leader's entries together and syncs once. A write that others queue behind, such as a turn at a hot key or a fence, does not wait for it. An idle node has no beat, so one request at a time pays nothing.

**Does it earn its place?** Two ladders of the plain mix each way, in turn, on a quiet machine, and one shortened incident each way under the billing mix at 35,000 a second.

| | With the beat | Without |
|---|---|---|
| Peak ops/s at p99 <= 20 ms | 157,000; 157,000 | 157,000; 158,000 |
| Operations a CPU-second at the peak | 42,300; 40,800 | 36,500; 36,300 |
| The same at 90,000 a second | 23,900; 23,600 | 20,700; 20,700 |
| p99 at 90,000 a second, ms | 7.5; 6.2 | 5.1; 3.9 |
| Billing: operations a CPU-second | 9,270 | 8,200 |
| Billing: write p50 and calm p99, ms | 5.2 and 12.1 | 2.3 and 6.6 |
| Billing: p99 through the incident, ms | 25.9 | 20.6 |

It gives about 14% more operations for each CPU-second, and adds 2 to 3 ms to a busy node's writes. It did not raise the peak, which here seems to be the client's. We had expected more, but reads have no beat
and cause most of the wake-ups.

We kept it, narrowly: the main job counts operations a core within a p99 of 20 ms, and that limit has room for the delay. Anyone who values latency at half load above CPU would choose otherwise.
It also makes the incident's p99 look better than it is, by raising the calm that it is divided by: 2.1 times with the beat and 3.1 without, though the incident itself was no slower without.

**Untried.** The measure of "busy" counts background work, which now yields and so takes little from requests. A beat that followed the loop's own backlog might keep the saving near the peak and drop the delay below it.
Nor did we measure it on a disk with slow syncs, or with many neighbours, where it should save more.
