# Settling on a slow disk had users' writes refused

**Found by** the hard case on 72 machines, whose disks were capped at 125 MiB a second.

**How it showed.** While a rewind of everything settled, [100,460 calls timed out](../the-hard-case.md#the-fourth-run). A put's p99 was 6.7 s, and a get's 93 ms.

**Cause.** Settling gave way only to lateness of the loop and the log, and not even to that once it was five minutes old. Nothing tied it to what the disk could compact. It waited for flushes only at four memtables, and users' writes are refused at three, or at 24 sublevels.
So it drove the engine into refusing, and went on writing while users could not. Collection had the same freedom. Reads are never refused, which is why they hardly suffered.
That is shown on one node below. For the large run it is an inference: the median node settled for 425 s, so it had two minutes without a limit.

**Fix.** Settling and collection wait while level 0 has 12 sublevels, or a flush is under way and a quarter of the next memtable is written. Compaction has no limit from 12, and users' writes are not yet slowed.
Users may keep the engine that far behind by themselves, so the two may still write a fifth of all bytes then. On a disk that is short of room they do not wait, since compactions may need their deletions.

| Not chosen | Why |
|---|---|
| Wait from 8 sublevels | Compaction is still paced there, so it would have to inherit settling's deadline. A shallower level 0 is also rewritten more often. |
| Pause inside a step, as the budget does | The step's reader would pin memtables and tables for minutes. |
| Wait without the fifth | A lasting flood of writes would stop collection until the disk filled, and leave rewinds refused for their markers. |

**Measured.** One node of 256 MiB settles 825 MB, on a disk that writes 20 MiB a second. At 15 requests a second the budget sets no limit, as after the five minutes. The machine was crowded, and each is one run.

```sh
go run -C bench ./deep -data DIR -ranges 4 build
go run -C bench ./deep -data DIR -memory 256MiB overwrite:3 rest disk:20 cold calm:15 wide settle:15
```

| | 15 a second: before | After | 500 a second: before | After |
|---|---|---|---|---|
| A put's p99; the slowest, s | 23; 24 | 0.16; 0.21 | 25; 27 | 0.19; 0.29 |
| A get's p99, ms | 70 | 49 | 58 | 30 |
| The most sublevels | 39 | 12 | 44 | 12 |
| Until the markers are gone, s | 78 | 164 | 148 | 233 |
| Compacted by then, MB | 773 | 1,926 | 1,324 | 2,301 |

In another run before the fix, puts timed out after 30 s. With 500 a second the budget was in force and no deadline had passed, so the five minutes are not needed: lateness does not show a level 0 that is deepening.

**Cost.** Markers last until the disk has taken the work. Before, they went sooner and left the compactions to be done. A shallower level 0 may also mean more bytes compacted in all, which was not measured.

**Test.** `TestSettlingOnASlowDiskRefusesNoWrite` for flushes, and `TestEditsWaitForCompactionButGetAShare`.
