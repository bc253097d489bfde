# A plain rewind of very many ranges overwhelms nodes that are short of CPU (open)

**Found by** running `test/wide` to its end, since the rows of the widest rewind had never been checked.

**How it shows.** Six nodes hold 24,000 ranges, or 12,000 replicas each, on a machine that other work overloads threefold. A repair and its undo are right. The plain rewind of every range then fails its first attempt,
and the meta range has no leader until the call ends two minutes later. That happened in three runs of four, with one thread a node or two. The machine was less busy in the fourth. The second release passed the one run that it was given.

`go test ./test/wide -run - -bench 'Wide$' -benchtime 1x -nodes 6 -ranges 24000 -damaged 50000 -rate 500 -procs 2`

**What passes.** In that fourth run, and with 8,000 ranges on five nodes, every rewind's rows are right, also with a kill and splits. The rows at 80,000 ranges are still unchecked.

**Cause.** It is that of [elections that never end](elections-never-end-on-little-cpu.md): fencing every range made turns longer than leases. We infer that, and did not trace such a run.
It is no regression. On one core the second release collapses in the same way, with 135,000 elections in a minute and no leader. Whether a run collapses follows the machine's load:
the unfixed build passed the benchmark once, and minutes later could not even found its cluster.

**Fix.** [Rations](../rations.md). The final design passed its one run, at a load of 77, where the plain rewind took 8.5 s and a second attempt.
An earlier one passed one run, was stopped in another, and failed a third at a load of 160. The meta range kept its leader there, but no attempt fenced every range in time. So a rewind this wide can still fail to commit on starved nodes.

**What is left.** An independent model's test ran five nodes with 14,000 ranges on one core. In two runs of three the rewind had not committed after two minutes. Puts outside it took up to 10 s, and status called running nodes down. Cancelling it ended that.
From reading: a fence's time grows to at most four times its first length, and does not allow for lag, so each attempt is aborted. Reports have 2 s, however many turns they take. We had no time to try a fix.

**Tests.** `TestElectionsEndOnLittleCPU`. `TestWideRewindNeverCommitsOnLittleCPU` is expected to fail. Both need the `long` tag.
