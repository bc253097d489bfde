# Current reads past 256 ranges

**Problem.** A queue leaves emptied ranges behind its head: a day of history keeps about 1,200 at 25,000 rows a second, whether or not ranges merge.
A current scan held every range of its spans, and so was refused for good from the 257th, even with a limit of 1.

| Option | Verdict |
|---|---|
| Read as of now | Not linearizable. One reader can see a write at 10, and a later reader miss one at 5 that is still replicating elsewhere. A snapshot at 7 then fits no order. |
| Hold every range, with one request a node | Any reader could stop all of a cluster's writers. Not built. |
| Read range after range, each currently | Misses a row that moves from a later range to an earlier one. Not built. |
| Read twice and compare, without holds | Never ends while a queue's head is being consumed. Not built. |
| Hold the ranges that are being written, and survey the others before and after | Chosen. |

The survey is the old probe with one more answer: when the range was last written. It needs no log entry and no history right. Every interface gets it,
since all go through `Instant`. Writers are held for one round trip, as before, because the second survey can follow the release.
Ranges written in the last 10 s are held too, so that a range with a few writes a second does not spoil the first try.

**That alone is not enough** for `--limit 20` over 80,000 busy ranges. So a scan with a limit first looks, as of now, where its last row is, and asks for a timestamp only for the keys up to there.
If the head has moved past them meanwhile, it asks again. The timestamp is still above every acknowledged write in all its spans, because HTTP's cursors and etcd's revisions read on at it.
The price is crossing the empty ranges twice. A limited scan now widens from 16 ranges at once to at most 128 while its pages are empty. That was not timed by itself.

**Measurements.** The first key, as a user without the history right, on three nodes with TLS. All shared eight cores of a machine with a load of about 80, so these are upper bounds from one run.
`go test -C test/etcd -run '^$' -bench QueueHead` repeats them.

| Empty ranges | Go | Command | HTTP | etcd |
|---|---|---|---|---|
| 250, all held as before | 72 ms | 166 ms | 70 ms | 83 ms |
| 1,200 | 303 ms | 258 ms | 127 ms | 269 ms |
| 5,000 | 691 ms | 699 ms | 741 ms | 951 ms |

The cost is still two pages for each empty range. A node could answer for all its empty ranges at once, which is the next step if a queue's consumer is too slow. A consumer that starts each scan at its last key pays nothing.

**Tests.** The simulator sends a quarter of all current reads across ranges the wide way. The first scripted tests passed without crossing the gap, because a new simulated cluster has every key written. They now empty it first.

## The finer rules, at `8fa4fda2`

| Read | How |
|---|---|
| Current, one range | After an echo, the leaseholder answers from what it has applied, usually from a cache of latest values. It waits for prepared transactions on its keys. |
| Current, a few keys in several ranges | The keys are read twice, without locks. If a key changed in between, the read is made as in the next row. |
| Current, across ranges | Each leader holds writers off for one round trip. The highest clock is the timestamp, every clock is moved past it, and the read goes on as of it. |
| Current, over 256 ranges | Only ranges that were written lately are held, and at most 256. One request to each node beforehand and one afterwards show that the others have not changed. A scan with a limit first finds its last row as of now, and needs only the ranges up to there. |
| As of now | The timestamp comes from one round, however many ranges are read, and no writer is held off. The node first moves its clock on by a round's length, so a second round is needed only if another has just done the same. `ebb now` works the same way. With up to three nodes, or no answer from the timekeepers in 100 ms, a read takes the highest clock among its ranges' leaders. |
| As of T | Any replica that has closed T answers, and waits if T is up to a second away. Pages come from many ranges at once, and the read succeeds only if together they cover exactly the keys that were asked for. |
