# Keeping a full backup from slowing the traffic

## The problem

A full backup raised the p99 of writes four to eight times, against a target of 1.5. Its pages were paced as scans are, and nothing else that it did was paced at all.

## What was tried

Commit 5575cbe4 has each behind a switch, so that one cluster could run them all in random order.
These are six runs on an idle AMD EPYC machine: three nodes of two cores, 500,000 invoices, and 2,000 transactions a second. The calm p99 just before each backup was 6 to 10 ms.
The backup's time is only as exact as the client's polling, which is about a fifth.

| Variant | p99 during the backup, ms | Median | The backup took |
|---|---|---|---|
| As it was | 43, 37, 43, 29, 28, 60 | 40 | 0.7 to 1.5 s |
| Only writing each block through to the disk at once | 39, 32, 30, 24, 25, 29 | 30 | 0.6 to 0.9 s |
| Only a class of the budget that saves nothing up | 27, 19, 17, 20, 19, 26 | 20 | 1.4 to 1.8 s |
| **That class, also charged for encoding and compressing** | 16, 13, 15, 11, 12, 17 | 14 | 2.2 to 2.7 s |
| Those two, and writing through | 19, 10, 11, 13, 12, 13 | 12 | 1.8 to 2.2 s |
| Those three, and blocks of 200 versions | 16, 13, 19, 23, 16, 23 | 18 | 1.4 to 2.2 s |
| Those four, and no reading ahead | 17, 21, 17, 14, 18, 14 | 17 | 1.4 to 2.2 s |

## The choice

The largest cause was the scans' savings. They let a short read finish before it is paced, and a backup spent them in one burst. The second was that compressing was free, so the budget believed that the backup was using less than it was.

With both mended the p99 is 1.4 to 2.1 times the calm's, with a median of 1.7. So the target is still missed, narrowly. The price is that a backup beside traffic takes nearly three times as long. A node without traffic sets no limit, and increments are paced as before.

Writing through helps by itself, but on top of the other two its gain is within the noise: its ratios to the calm are 1.5 to 2.5. It also matters only where the backups share a disk with the log, so it was left out.
The wrong guess was that smaller blocks would help, by yielding more often. They were worse, and the reason was not found.
