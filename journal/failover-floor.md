# What a promise's length protects, and one probe for each range

This adds to [failover](failover.md), whose length of 600 ms stands. It supersedes the scout and its deputy there and in [routing](routing.md).

**Problem.** Writes should resume 0.7 s after a leader is lost at 70% of peak, and 1.2 s at worst. They took 0.8 to 1.0 s, of which 0.55 was waiting for promises to lapse.

## The floor

Reads are [confirmed by echo](confirming-reads.md), so no read rests on the wait. Closed timestamps and stamps rest on the promise's *bound*, and a lapse moves the clock past that whenever it comes.
Waiting only keeps that move from throwing cluster time ahead, and the bound can be as near as the promise is short. So nothing is protected but a live leader, which cannot be told from a dead one while it is silent.
The floor is the longest stall that should cost no election, plus half a heartbeat, plus an election. For a pause or a cut it is also the 400 ms in which a client gives up on a silent node.

| Option | Outcome |
|---|---|
| **600 ms always** | Kept. Medians of 1.05, 0.84, 0.72 and 0.94 s for a kill, a pause and the two cuts, at a fixed 66,500 a second. |
| 400 ms always | 0.73, 0.65, 0.67 and 0.81 s, in turn with that. But large values had cost up to 37 needless elections a run at this length, and leases would need round trips under 180 ms. |
| End a promise when the connection is refused | Not built. It helps only a kill, which is already the quickest, and the clock would jump. |
| Renew a promise with every packet | Not built. It gains half a heartbeat. |
| 400 ms, and up to 600 after a near miss | Built in `8548634`, and taken out. Its figures are below. `95eb3b5` still has it. |

In that design a renewal that came late lengthened that pair's promises by twice as much, for up to 20 s. Large values and long links give such warning. Twelve clients that wrote 16 MiB at a time caused no election
in four runs of 20 s, on a machine with a load average of 55.

**Why it lost.** A leader that stalled *without* warning kept its place through 300 ms, where 600 ms keeps it through 500. `TestStallsThatNeedNoElection` asks for 450, and went on passing only because it takes its pause from the length.
Two tests of pending writes had to be given a near miss first. No length meets both demands, since a leader that is silent for 450 ms may be dead or stalled. And a lost leader is itself a warning, so a second failover
within seconds gained nothing. So **the target of 0.7 s is missed**, by up to 0.35 s at 66,500 a second.

A leader that dies under load often leaves the follower whose turn is first with the shorter log. The other now stands as it refuses, instead of 50 ms later. Pre-votes [no longer wait for a sync](slow-nodes.md). Neither was timed alone.

## One probe

The prober used to be one of the waiting calls. So it could be stuck behind a lock, which needed a deputy. It could run out of time, which needed an heir. And it polled with a real write, which needed a
reserve of time that was spent on a read. It is now a task of its own that asks `FindLeader`, which waits for nothing and writes nothing. Calls wait for it, and it ends when the last one leaves. Four time limits have gone.
In virtual time 2,000 writers still send 2,080 requests through an outage of a second, and are done 7 to 33 ms after the election. It was built for simplicity, and gains no speed.

## Measured, with the shorter promises

These are the loser's figures. The promises of 600 ms were not run again in this way, and their figures above are from before the probe.

`go run -C bench . -systems ebb -scale 0.1 -step 1s -from 50000 kill pause cut`, on twelve cores of a crowded machine, where 70% of peak was only 18,000 to 39,000 a second. No request failed. In seconds:

| Fault | Faults 2 s apart: median of each run's three, over three runs; worst | With `-apart 19s`, one run: median; worst |
|---|---|---|
| Kill | 0.46 (0.43 to 0.54); 0.56 | not run |
| Pause | **0.75** (0.75 to 0.75); 0.82 | 0.56; 0.57 |
| Cut off from everyone | 0.67 (0.63 to 0.69); 0.75 | 0.58; 0.61 |
| Cut off from the other nodes | **0.83** (0.74 to 0.83); **1.23** | 0.47; 0.65 |

The bold figures miss. They are the longer promises that the fault before has left. At higher rates the backlog adds 0.1 to 0.3 s, as it did before, and that has not been measured on a quiet machine.

Ninety seconds at 177,500 a second had two elections, for two new ranges, and so no needless one. That rate was a lucky step and an overload, in which 451,000 requests failed.

The benchmark chose its victim a second before the fault. Once slow nodes gave up their leaderships, it sometimes cut off a node that led nothing, and reported no time at all. It now chooses at the fault.
