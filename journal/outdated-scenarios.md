# Which older scenarios release 0.4.0 outdates

127 scenarios on real processes, each of which once showed a bug, were run at `03df7579`. 120 passed. The other seven rely on behaviour that was changed on purpose.
For each, a copy passes that keeps the original's checks.

| Scenario | What has changed | The copy |
|---|---|---|
| A copy of a sole node's folder is restored, or diverges (two) | A cluster of one waits for trust | Trusts the true folder in the set-up, and never the copy |
| A node is stopped and copied while the cluster grows | The same | The same |
| The last synced frame of a sole node's log is damaged | The same | Trusts the node, or marks it as single. The write survives a flipped bit and a short file, and a missing file stops the start |
| A blob file's rewrite fails; the count of blob bytes wraps (two) | The same | Uses `init --single-node`. The first also had a race, in reading the memory of a node that was exiting as it should |
| A repair lowers a counter | That is refused | Requires the refusal, and then no number issued twice under `--leave` |

Two random checkers needed their filtered plans to declare no counters, and their models to count unchanged keys apart.

| Run | Result |
|---|---|
| Dense rewinds and span deletes under faults on five nodes, two seeds, 12,042 calls | No promise broken |
| 388 random histories under restarts, and 94 with history being collected, of which three were abandoned | No invariant broken |
| Random histories whose rewinds name single keys | The checker objects that a repair is refused when a chosen span delete reaches beyond those keys. The refusal is right, and release 0.3.0 gives it too |
| 18 clusters growing from one node to between two and five, with kills under writes | No write lost. Twelve needed `nodes trust 1`, as their status said |
| The coordinator of a repair that lowers a counter is killed, three times | The next one refuses it, unless the plan declared no counters |

At `2792d0ad`, 118 of the 127 passed, and so did copies of the seven above. These are the other two.

| Scenario | What happened |
|---|---|
| A file is cut short during its import | It is outdated. An import can now notice before its first write, and exits with 2, where the scenario expects a row. The copy accepts that only if no key exists, and also demands that the last row be whole. It passes, also when the file is cut after the first rows, which gives exit code 7 |
| A dead range must not hold up other transfers | No write failed, but the median was 162 ms against a limit of 150, while the machine's load was 80 to 150. At a load near 60 it was 5 ms, and the control's was 3. That the load was the cause has not been shown |

## A lagging replica's two splits

`TestLaggingReplicaDividesInStepsBeforeItsNextSplit` began to fail in seed 1 when ranges came to settle in parallel, which only shifted the schedule. It took a half's first acknowledged entry for its beginning.
In that seed the leader sent the first half a snapshot, which rightly waited for the division, so both halves first acknowledged together. The test failed in 10 seeds of 40.

My first guess was that a handover had forced the division to finish, and I had the follower decline it. The handover was of another range, so I took that out. Losing the messages that ask for a snapshot changed nothing either.

A half now begins with its first message of any kind but `MISSING`, and the gap must be 1 s, not 100 ms. With `PutsOff` always false, it fails in each of the 30 seeds in which the old test passed without that fault.
It still fails in 6 seeds of 40, in all of which the old one failed too, having seen no entry acknowledged. Five of those were [a real bug](bugs/returning-node-is-sent-a-snapshot-for-one-entry.md).

The sixth, the only one in 200 seeds, was the simulator's small log. Its leader sent a snapshot, since the missed entries were neither in the log nor in the backlog.
Two guesses were wrong: the backlog had not been given up as larger than a snapshot, and the log had not grown during the flush. The log was shortened 40 ms after the cut, just as a segment ended.
The backlog copies only segments that are on disk, and the simulator keeps just one segment of 8 KiB. A real node keeps 128 MiB, so all that it drops has long been synced.

The scenario now waits for the silence to show, as those of long absences do. With that wait alone, 8 seeds of 40 passed in spite of the planted fault, where 4 had.
So each half now also holds 100 KiB, which makes the entries cheaper than a snapshot. It passes in 100 seeds of 100, and with the fault in none of 40.

A second reading repeated those counts, and found two weaknesses. In seeds 1, 3, 17 and 30, the four that the new measure mends, the test also passes with `PutsOff` always false. Of the two seeds that CI runs, only seed 0 therefore catches that fault.
In the six that still fail (4, 7, 8, 11, 20 and 33), the halves begin 93 to 341 ms apart. In five of them [the system was at fault](bugs/returning-node-is-sent-a-snapshot-for-one-entry.md).
