# Why a rewind's time followed its bytes

**Problem.** A rewind of 200 ranges took 33 ms with 100,000 damaged invoices and 47 ms with a million: 1.41 times, against a target of 1.2. It sends the same messages at both sizes.

**The trace.** We timed each of the coordinator's steps in the `bytes` drills. Each cell is the median of six rewinds, in ms, on a busy machine. The two "after" columns were taken 20 minutes after the others.

| Step | Before: 100,000 | Before: a million | After: 100,000 | After: a million |
|---|---|---|---|---|
| Record the job (meta range) | 5.2 | 6.8 | 4.0 | 3.3 |
| Arm | 3.0 | 3.5 | 3.1 | 2.2 |
| Record "fencing" (meta range) | 2.3 | 4.2 | 1.6 | 1.2 |
| Fence | 8.1 | 13.6 | 6.4 | 6.6 |
| Decide (meta range) | 2.1 | 5.2 | 1.2 | 1.1 |
| Resolve | 11.8 | 15.6 | 7.9 | 7.5 |
| Record "done" (meta range) | 3.4 | 5.1 | 1.7 | 1.6 |
| The whole rewind | 37.5 | 60 | 30 | 23 |

No step did work for each byte. All grew a little, even those that write one small record. There were three causes.

- **The write beat**, which we had not suspected. A node that uses over half of its cores holds writes for up to 4 ms (`write-beat.md`), and compaction counts as use. Fences were exempt, but the four
  writes to the meta range were not, nor a resolve with nobody waiting behind it. So the larger cluster waited for the beat up to five times. These are now urgent.
- **Settling began with the first marker**, while the node's other ranges were still fenced.
- **Compaction of the deploy** shared the cores and the disk with every step.

For the last two, background work now **stands by** from when a node is armed until 50 ms after its last fence goes. A standby lasts at most 250 ms, and the work then gets as long again, so
back-to-back rewinds cannot starve it. A range with a long chain of markers ignores it, since the rewind may be waiting for that chain, and so does an engine that is near refusing writes.

| At the client, ms; the median of each drill's three rewinds | 100,000 | A million | Ratio |
|---|---|---|---|
| Before | 40, 40 | 75, 51 | 1.9, 1.3 |
| Urgent commands and the standby | 29, 31 | 41, 39 | 1.4, 1.3 |
| Also compaction that rests (`giving-way.md`) | 26, 34 | 21, 29 | 0.8, 0.9 |

The standby alone was not enough. It cannot cover the first step, which comes before any range has heard of the rewind, nor a sync or a deletion that has already begun. We did not measure urgency apart from it.

A ratio under 1 does not mean that bytes help. The small drill rewinds about three seconds after its cluster starts, and its first rewind often loses 10 to 20 ms in the first step. We did not find out to what.

**Not done.** The client could be answered at the decision, without the last two steps. That would shorten the figure, but not the time until the spans serve again.

## The rewind in the incident

It had gone from about 50 ms to 142, and once stalled its spans for 138. Under traffic the same trace shows the same thing: no slow step, but a dozen round trips that each wait in the node's queues.
At 30,000 requests a second the old code's seven steps took 5, 7, 5, 12, 3, 19 and 10 ms. The slow runs had been at up to 44,000 a second, with the deploy's backlog still draining, and the fast ones at 27,000.
We take that for the cause, but did not bisect the commits between them.

Nothing lets a rewind's messages jump those queues, so it still slows on a saturated node. At 45,000 a second it took 69 ms and stalled its spans for 43 on a quiet machine, of which the resolve was 31,
probably because it releases every waiting read onto a cold cache. At the same rate on a machine so busy that the calm's p99 was 23 ms, it took 233 ms and stalled them for 311.
