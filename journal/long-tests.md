# The long tests before release 0.4.0

CI runs few of the tests behind the `long` tag. We ran them at `3afca705` and shortly after, up to six at once on eight cores that had other work, and ran some failures again with fewer beside them.
No run was on a quiet machine. None lost a write or gave a wrong answer. The tests of a hypervisor were left out, and those not named here passed.

## What was broken

| Test | Cause | Change |
|---|---|---|
| `TestLimitsInPairs`, with three rewinds of 100,000 spans | Nodes of 256 MiB peaked at 278 and 258. Since rewinds can leave keys, a coordinator subtracted those from its spans twice and kept both copies, even with nothing to leave. They were 31 of 170 MiB live. | It shares the spans. The peak was then 224 MiB, and a second run passed too. |
| `TestRewindsPinGoesWithIt` | It wrote 376 MiB between its good time and its rewind, with a window of 10 s. The rewind was rightly refused in three runs of three. | A pin holds the time until the rewind has begun. Its checks are the same. |
| The long search of gates | It had taken 8.5 GB when we stopped it. One call has 0.6, 5.8 and 34 million states with one, two and three faults, and two calls have 6.5 and 79 million with one and two. So its two calls and three faults have about 500 million, where the table holds 470. | It searches the two largest of those that end. |

## What still fails, or did not finish

| Test | Result |
|---|---|
| `TestOverload` | It served 77% of a peak of 90,109 a second, and wants 80%. A more crowded run mistook 25,000 for the peak. |
| `TestLimitsInPairs`, with a deleted span of long keys | One run of three [passed the memory](bugs/long-keys-pass-memory.md). |
| `TestWideRewindCommitsOnLittleCPU` | The rewind committed, but a range still had no leader two minutes later. Other programs shared the nodes' one core. |
| `TestWiderRewindDoesNotAlwaysCommitOnLittleCPU` | Its first writes timed out while 60,000 ranges held their first elections, so it never reached the rewind. |
| `test/models/restarts` | Not finished, though nothing went wrong. The searches of added members and of outages held, as did three of the four of unsynced writes and eight of the ten of kills. The rest were not run to their end. |

## What failed only when most crowded

That the load was the cause is inferred from these pairs of runs.

| Test | Most crowded | Less so |
|---|---|---|
| `TestServiceAfterEveryNodeCrashes`, limit 5 s | 2.4, 4.3 and 8.6 s; 74 writes failed | 2.3 to 2.6 s |
| `TestCleanRestartBesideADeadNode`, limit 3 s | 2.4 to 5.9 s, and 1.9 to 3.1 s | 1.4 to 1.6 s |
| `TestKillsBesideADeadNode`, which has no such limit | 2.6 to 7.4 s; 2.1 to 6.2 s; 5.1 to 13.2 s with 41,300 writes failed | 2.0 to 2.5 s |
| `TestLargestRequests` | Three elections, and small writes of up to 3.6 s | None, though that run was crowded too |
| `TestLargestEntryCostsNoElection` | Three elections, and a small write of 1.7 s | None, and 132 ms |
| `TestDrillInTheLeastMemory` | 277 MiB of 256; 27,559 calls failed | 239 MiB, of which at most 77 were live in the heap; none failed |
| `TestLimitsInPairs`, with conditions on large values | 259 MiB of 256 | It passed |

A wrong guess: the sixth kill was by far the slowest in two runs, which looked like a cost that grows. In the next two runs it was the quickest, and like the others.

## Figures that these runs replace

[Older ones](runs-of-operations.md) have a page of their own.

| Run | Earlier |
|---|---|
| Restarts on machines of eight cores, at least nine of each | 2.0 to 2.3 s after every node had crashed; 1.2 to 1.5 s for a clean one beside a dead node |
| Catching up on 1.5 million puts | 560 MB, and healthy after 3.7 s |
| Losing a zone | The slowest request took 0.7 s, and the rebuild under a second |
| `TestOverload` on this kind of machine | 66% to 76%, and 67% for release 0.2.0 |
