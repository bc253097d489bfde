# A plain rewind of very many ranges overwhelms nodes that are short of CPU

**Found by** running `test/wide` to its end, since the rows of the widest rewind had never been checked.

**How it shows.** Six nodes hold 24,000 ranges, or 12,000 replicas each, on a machine that other work overloads threefold. A repair and its undo are right. The plain rewind of every range then fails its first attempt,
and the meta range has no leader until the call ends two minutes later. That happened in three runs of four, with one thread a node or two. The machine was less busy in the fourth. The second release passed the one run that it was given.

`go test ./test/wide -run - -bench 'Wide$' -benchtime 1x -nodes 6 -ranges 24000 -damaged 50000 -rate 500 -procs 2`

**What passes.** In that fourth run, and with 8,000 ranges on five nodes, every rewind's rows are right, also with a kill and splits. The rows at 80,000 ranges are still unchecked.

**Cause.** It is that of [elections that never end](elections-never-end-on-little-cpu.md): fencing every range made turns longer than leases. We infer that, and did not trace such a run.
It is no regression. On one core the second release collapses in the same way, with 135,000 elections in a minute and no leader. Whether a run collapses follows the machine's load:
the unfixed build passed the benchmark once, and minutes later could not even found its cluster.

**The first fix.** [Rations](../rations.md). The final design passed its one run, at a load of 77, where the plain rewind took 8.5 s and a second attempt.
An earlier one passed one run, was stopped in another, and failed a third at a load of 160. The meta range kept its leader there, but no attempt fenced every range in time.

**What that left.** An independent model's test ran five nodes with 14,000 ranges on one core. In two runs of three the rewind had not committed after two minutes. Puts outside it took up to 10 s, and status called running nodes down. Cancelling it ended that.

**Its causes.** With every limit raised to a minute, five nodes on one core fenced 30,000 ranges in 19 s. An attempt had 1.75 s, and never over four times that. Its failure then cost more than the work itself.

| What happened | Fix |
|---|---|
| An attempt's time did not follow the nodes' pace. | One that leaves 256 ranges unanswered gives the next four times what its pace calls for, up to 5 ms a range. |
| A node started on thousands of ranges at once, and answered after the try had ended. | One whose turns are slow answers for those that it has started, and is asked for the rest. |
| What a wide request had not served was then asked range by range, even with no time left. | A slow node is asked once more, for longer. Many ranges that run out of time fail together. |
| Each overdue fence asked the meta range by itself: 32,000 failed questions in a minute. Nodes lost their leases. | A node asks once for all of an attempt's fences. The coordinator goes on lifting them while it makes headway. |
| The coordinator's beats came late, so the job was taken over and lost its pace. | Each range allows them 0.1 ms more, and as much again for each takeover. |

**Fixes that failed.** The first two rows alone still collapsed, in two runs of two. With twice the pace for a margin, a second attempt ran out too. Without the last row a run took 86 s and two takeovers.
With all five, it committed in 27 s in both runs, at the second attempt, on a machine with a load of 80.

**Cost.** The first attempt is still wasted. The longer one holds its ranges' traffic for as long as it takes, unless the rewind is cancelled. If its coordinator dies, a fence that the successor misses stands until that time is up.
A dead coordinator of 80,000 ranges is replaced 8 s later than before, though its first attempt's fences lift as early as they did.
Nodes that get too little CPU for their heartbeats still lose their leases: at a load of 125, before the last two changes, one run of two had not committed in 90 s.

**It was called fixed too early.** Two runs in two were too few. Eight more gave three passes: two of three with the builds just after the fix, and one of five with later ones. Five of them ran at once on an otherwise idle machine, each on a core of its own.
In a failure whose logs we read, the meta range lost its leader again and again, and the job was taken over. At 60,000 ranges the one run failed. So the fix moves the edge, and does not remove it. We did not find whether later changes make it worse.

**Later, at 60,000 ranges.** These are single runs on a busy machine, with five nodes on one core and a limit of 90 s.

| Build | Result |
|---|---|
| With Raft in place, and nothing done for this bug | It committed in about 40 s. Ticks were 36% of the profile, since every fenced leader stayed awake to watch its deadline. |
| A fenced range sleeps until 2 s before its deadline. Kept, though these runs show no gain. | One run of three committed, in 39 s. In the others the nodes lost their leases, again and again. In a profile of one, ticks were 8%, and reports of all ranges to the meta range's leaders about 45%. |
| The same with a kill and splits, and a limit of 120 s (`BenchmarkStrained`) | It committed after 108 s, in the fifth attempt, with the right rows. At least its first 30 s went to the failover, before any fence. |
| The first attempt gets 40 times as long as arming took (`b5928531`). Removed. | The attempt ran out after 19 s with 55,000 ranges fenced, and lifting those took 74 s. |

So the test that is expected to fail now sometimes commits. What makes the first leases lapse was not found. Collecting garbage takes a quarter of a node for 4 s, and a full report is encoded outside any ration.

**Listings, one at a time.** In a profile of a failing run, listing all ranges and encoding the lists took about 45% of the core. While the meta range is down, each node asks every other for its list.
Each listing took its own ration of every turn, and went on after its asker had left. A report's time also began before its listing, so a slow node could never send one.
A node now makes one listing at a time, and skips one whose asker has gone. In one profile each, listing the ranges that a node leads fell from 19% to 8%.

That did not end the miss. With a kill and splits, on a core that other work used too, none of three runs committed within 120 s before the change. One of three did after it, in 85 s.
The other two ended with about 8,000 ranges of one node not answering in time. Ticks are the largest cost again, at 28%. Skipping the listing's search for each replica, which was 17% before the change, was not tried.

**The end.** A trace of each node found nine causes, and [pacing wide rewinds](../pacing-wide-rewinds.md) has them. The first leases lapsed because the poller served one connection between two turns.

**Tests.** `TestWiderRewindAlwaysCommitsOnLittleCPU` wants ten commits in ten. It, `TestElectionsEndOnLittleCPU` and `TestWideRewindCommitsOnLittleCPU` need the `long` tag. `TestSlowFencingGetsTheTimeThatItsPaceCallsFor`, `TestManyRangesRunOutOfTimeTogether` and `TestOverdueFencesShareOneChase` do not.
