# A test took a peak of disk use for growth

**Found by** an independent model's run of the long tests.

**How it showed.** `TestDiskLevelsOff` once saw the disk grow from 595 to 664 MiB in five minutes. It allows 58.

**Cause.** The test was wrong. We ran its load for half an hour, of which the table has the first 27 minutes, and measured each node's files every two seconds. The log goes from 128 to 260 MiB and back every 70 s.
The tables go between about 170 and 350, in a rhythm of their own, and past 450 for a moment in a compaction. The test compared the peaks of the sum.

| Change over five minutes, for each of 18 starting minutes | Least | Most | Over 58 |
|---|---|---|---|
| Of the peak | -107 | 87 | 4 |
| Of the mean | -33 | 29 | 0 |

Each minute's mean stayed between 430 and 493 MiB from the fourth minute on, with no trend.

**Fix.** The test compares the means of the same minutes, with the same limit.
