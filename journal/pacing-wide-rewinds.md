# Rewinding 60,000 ranges on nodes that are short of CPU

## The problem

Five nodes on one core, with 36,000 replicas each, [committed a plain rewind](bugs/wide-rewind-overwhelms-the-nodes.md) about one time in three. They lost their leases, and nobody knew what made the first ones lapse.

We had each node log a line a second: its turns, the longest turn and gap, lapsed promises, its lag, the lengths of its work lists, runnable goroutines and collections. `perf` sampled all five beside it.
Averaged profiles had hidden every cause below, because each lasts a second or two on one node, and the collapse that follows looks the same whatever began it.

## The causes

| What the trace showed | Cause | Change |
|---|---|---|
| Leases lapsed within a second of the first fence, though no turn had taken over 80 ms. | Between two turns the poller served each queue for 60 µs, which is one busy connection. With a backlog the turns follow each other, so a heartbeat could wait a turn for every other connection, to be written and again to be read, both ways. | After a turn of over 2 ms, the nodes' connections are served until they are empty, or for as long as the turn took. |
| The first attempt always failed, and lifting its fences cost as much as logging them. | Its time was fixed beforehand. | The time runs from the ranges' latest answers. |
| Up to 13,000 replicas had Raft work waiting. | A node started 256 ranges a turn, however many were unfinished. Each unfinished one is ticked, and named in every heartbeat, which woke its followers again. | A request has at most 1,024 under way. A follower is woken only as its range leaves the idle set. |
| With that window, one node still fell seconds behind. | A quorum does not wait for its slowest follower. | The window narrows to 64 as any neighbour lags. |
| 100,000 messages waited at that node. | Each leader probed it every 100 ms, since timers allow only for a quorum's lag. | A leader that has its lease probes a follower once for each span of that follower's lag. |
| A node's leases all ended at once, with turns of 150 ms. | It gave them up itself, as [outpaced](bugs/lag-slowed-failover.md). It was usually the meta range's leader during a collection, which lasts 4 to 7 s there. Pacing made this *more* likely, by keeping the others' lag low. | Not within 10 s of a request to log in over a thousand spans. Nor after winning 128 elections in a second: a founding or a failover otherwise outpaced one node after another. |
| "Its network stalls", and a node handed over 12,000 leaderships. | Late heartbeats were blamed on the links. | Not then either, nor while a neighbour lags too. A slow disk still counts. |
| Ticks took 17 to 23% of the core. | Every awake replica was ticked every 20 ms, and a fence kept its range awake for its last 2 s. | Rounds of over 256 ticks are spaced to take an eighth of the time, with gaps of at most 300 ms. A fenced range sleeps until it is overdue. |
| After a kill the coordinator's node had 6,400 goroutines, 3,100 of them runnable, and turns of 1.4 s. | The dead node's ranges were asked one by one, 1,024 at a time for each share. | 256 or more go round their replicas together, as wide requests. |

Three smaller things keep a turn short. A work list no longer copies what it leaves. A lapse is spread to the replicas only once all have heard of the last. And a turn that has lasted 50 ms takes 32 steps in its remaining parts, not 256.
A pair of which one lags also exchanges heartbeats every 25 ms, which leaves more of a lease for the turns.

## How the time follows progress

The coordinator gives up when no range has answered for its patience, or for as long as the answers so far took, if that is more. It asks in slices, and looks up afresh whatever a slice left unanswered.
It stops extending at 5 ms a range, so that a trickle cannot hold traffic for ever.

The fences that are already logged carry the old deadline. So the coordinator writes the new one to the job's record. An overdue range asks that record anyway, once for its whole node, and now learns to wait.
A quick attempt writes nothing more. Rightness does not depend on any of it, since only the record's phase and attempt decide.

| Option | Why not |
|---|---|
| Send each node the new deadline | A node that has finished gets no more requests, and one that has just been elected has had none. |
| Wait for as long as the coordinator's beat is fresh | A coordinator that is alive, but cut off from a range, would hold that range for longer in every small rewind too. |
| A context whose deadline moves | A range answers just before a request's deadline with what it was waiting for, and status shows that. |
| [Gates](gates.md) | Only they would make the stall independent of the ranges. But arming would have met every cause above. |

Below cluster version 5 the record cannot hold the deadline. There, and after a real stall, the next attempt still gets the time that the last one's pace calls for.

## What each step gained

These are single runs of 60,000 ranges, on one core of a machine with a load of 80 to 100. Each row adds to those above it.

| Step | Committed after | Every range was read after |
|---|---|---|
| Before | Not in 90 s | |
| Extensions, the fixed window, sleeping fences, the work lists, quicker heartbeats from the lagging side | 68 s, in the second attempt | |
| The poller catches up | 11.5 s. Then 72 s in a run whose leaders were uneven, and 9.3 s with a window of 256. | 188 and 95 s in those two |
| The window follows the lag, ticks are spaced, long turns are cut short | 10.4 and 12.0 s | 40 s, and not within 110 s |
| Nobody is outpaced, and probes follow the lag | 6.5 and 7.4 s | 33 and 27 s, with no change of the meta range's leader |
| With a node killed, at the fourth row | Still arming after 35 s, when we stopped it | |
| With a node killed, and the wide search | 24 s | 51 s |

That was still not enough, on a machine whose load had reached 160.

| Build | Ten runs of the test | `BenchmarkStrained`, which adds a kill and splits |
|---|---|---|
| The last row | The first failed before its rewind: after the founding, leaders kept changing and a write timed out. | 13, 13, 14, 30, 35 and 89 s, and one not in 120 s |
| Winning many elections excuses lag too | All ten committed | 19 and 72 s. In the second, the search had broken the shares into pieces of under 256 ranges, which went one by one: 1,700 goroutines. |
| A piece stays wide down to 16 ranges | Not run again | All ten committed at the first attempt, with the right rows: 10, 13, 13, 14, 15, 16, 18, 22, 22 and 41 s. The load was 75 to 130. |

We also ran `BenchmarkWide` with 80,000 ranges on six nodes, alternately with the build before, on eight cores of the same crowded machine. Runs were stopped at 150 s, and only the first of the new build reached its end.
The plain rewind took 3.7 and 6.3 s, against 15 and 29 s before. The longest stall was 4.2 and 6.4 s, against 8.3 and 16. With a kill it took 6.1 s, so the target of 2 s is still missed. Quiet cores were not measured.

Wrong guesses: that copying the work lists was 9% of the core, which was really the first touch of each replica; and that full closed sets made the longest turns, which were the loop waiting behind other goroutines.
The one good run after the poller's fix nearly ended the search, as two good runs had once before.

## What it costs, and what is left

- A slow attempt holds its spans for as long as it makes progress. If its coordinator then dies, a fence that the successor misses stands for up to as long again as the attempt had lasted.
- If a range fails between arming and its fence, its node answers for the others only at the end of the try. That counts as progress, so the spans can wait two seconds where they waited one.
- A fence in a range that nobody calls is noticed up to one look at the replicas late, which is a second on all but the largest nodes.
- A node that really is starved during such work keeps its leases until 10 s after it.
- Go cannot put the loop ahead of other goroutines. With twenty runnable on a fifth of a core, a turn still takes 200 ms, and a failover of 12,000 ranges can still cost the meta range its leader once.
- The stall is still linear in the ranges.
