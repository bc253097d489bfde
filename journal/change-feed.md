# The change feed polls windows of time

## The problem

Nothing told a cache, a warehouse or a mailer what had been written. After a repair, the database was right and every copy of it was wrong.
`diff` could not serve: it gives only each key's first and last version in an interval, with no order and no transactions.

The targets were 100,000 changes a second for one consumer and 250,000 for four, a watermark under 500 ms behind at p99, and a cost to writes of under 5%.

## Push or poll

**Pushing from each range's leader** was not built. It needs a registration for each consumer on each range, which must survive splits, moves and elections. It needs a scan to catch up
as well as the stream, and a rule for joining the two. It needs a watermark for each range that accounts for prepared transactions. A rewind logs one marker and no versions, so its changes
would have to be read anyway. So would each write's previous value.

**Polling** reads the versions in (A, B] as an ordinary read as of B. Everything that makes such a read right already exists and is tested: it waits for locks, refuses collected history, and succeeds only
if its pages cover every key. Catching up and following are one piece of code, and nodes keep nothing. It costs half an interval of lag, and a seek for each change.
The index of changes finds the keys, one request covers all of a node's ranges, and a range with no write since A answers without opening a reader.

Polling met the targets for rate and lag at its first measurement, and [missed the one for cost](#what-it-costs-writes). [The record](figures-and-targets.md#change-feeds) has the figures.

`Replica.Closed` looks like a watermark and is not one: it counts time that no follower has confirmed, and a lock may still commit below it. The end of a read that succeeded has neither fault.

## Order by time from storage that is ordered by key

Nothing in a window can be yielded until every range has answered, so a window must fit in memory. Its size is not known beforehand.

| Option | Why or why not |
|---|---|
| Halve a window that overflows, and read it again | A rewind of 3 million keys is at one microsecond. From a window of a second that is 20 halvings, each reading a full budget. |
| Have the nodes page by time | The index has gaps after a restart, a split or a rewind, and the fallback is by key. It would need two readers. |
| **Keep the earliest commits as pages arrive** | Chosen. On overflow the window sorts, drops its later half, and asks from then on only for commits before the first one dropped. Nothing that is kept is read twice. |

A commit that is too large by itself is then known to be the next one, and is streamed in key order. That takes two passes over it on the nodes, of which the first sends almost nothing.
A third would be needed to find commits that share its timestamp, unless the second has seen that there are none, so the stream notes that.

Commits with one timestamp are ordered by client and sequence. Ordering them by first key would save the first pass. But a cursor inside such a commit could then be resumed only by reading it again from its
start, which is quadratic for a consumer that resumes after every page.

A commit is divided into events by the size of its writes alone, and never where a window or a page ended. So every resumption gives the same events.

## What it costs writes

The guess was that a feed which adds nothing to the write path would cost writes under 5%. That holds only for the median at moderate load. These are the changes within each of three runs, at 20,000 writes a second on three nodes of two cores:

| A poll every | p50 | p99 | The nodes' CPU |
|---|---|---|---|
| 100 ms | 0%, +3%, +4% | +38%, +54%, +66% | -6%, +9%, +7% |
| 25 ms | +1%, +3%, +5% | -7%, +22%, +25% | 0%, +15%, +14% |

At 50,000 a second and 100 ms, the p50 rose by 30%, 7% and 29%. Two earlier runs with longer steps showed +1% and -7% there, so that figure is noisy.

In a profile, about 70% of the reader's time is the one seek for each changed key, through every level of Pebble. The previous value needs that seek, so pushing would pay it too, unless the leader had the value cached.

The tail seems to come from bursts. A poll starts up to eight pages on a node at once, and a page pays nothing to the budget until its first step. A shorter interval fits that: it more than halves the rise in p99, but doubles the CPU,
and an idle range costs about 6 µs for each poll (0.18 cores for 3,000 ranges, in one run). So the default stays at 100 ms, and `--interval` offers the other.

Two things have not been tried. A node could run one poll's pages one at a time, which should leave a core to the loop. And a feed without previous values could be answered from a buffer of recent writes, with no seek.

The rates of catching up are from two runs over 2 million changes. A third run was cut off by its time limit before it had printed anything.

## Sharing a feed

Giving each consumer a span of keys needs split points, and follows skew badly. Dealing out windows in turn makes a consumer that is a day behind read each slice of its own apart.
A hash of the timestamp, or of the key, is tested in the index before any seek. So four consumers do no more seeks than one, and windows stay free to grow.
With the hash of the timestamp, a rewind goes to one consumer, so the others do not share its work.

## Named feeds

Cursors are stored outside the records that every node hears of, because they change every second. The pin is among those records, so it moves at most once a minute.

The first draft of the pin's expiry had a fault, found while writing the simulator's consumer. The expiry counts from the time that the pin holds, so that a slow consumer cannot fill the disks.
After an outage longer than the greatest lag, the consumer's first save would have replaced a pin that paced time was keeping alive with one that had already expired. A pin now stays due no sooner than it was.

## The versions reader, and copies

The reader also gives what a backup needs. Its test replaces a replica with a copy in the middle of a random run of filtered rewinds and undos, and compares every later plan with the model.

It failed at once. `History.Load` was known to leave out the writes that a rewind switched while the marker is unsettled. It also leaves them out for a *settled* version, if a later marker has put the key's
versions in the cache. The copy then held a filtered rewind that looked like a plain one, and a later repair was wrong by one add. `LoadSettled` reads past the cache.

## Checks

The simulator seldom gives two commits one timestamp, so `TestResumingAnywhereGivesTheSameEvents` uses a made-up history in which most timestamps have several.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

`writes` is in key order, and `before` and `after` are versions as in `ebb diff`. Unlike a diff, a feed also lists a write that leaves the value as it was.
An add gives its amount and its result. A deleted span is listed as the keys that it held. A span delete or a rewind that changes none of the feed's keys has no event.

Two commits can have the same timestamp, so resume by the cursor and not by `at`. A cursor that has been cut short, or that comes from another cluster, is refused. A restored cluster counts as another.
It also refuses a `--from` between the restored moment and the end of the restore, since a copy made then may have writes that were lost. A feed from an earlier time steps over those times.
A cursor is also refused with other spans or another partition, unless it comes from a feed of all keys or all partitions. To change them, start `--from` a time. A cursor of release 0.4.0 names no keys, and is refused with the time to start from.

A rewind can change millions of keys, so it is divided into events of about 1 MiB. Every part but the last has `"more":true`, and each has a cursor of its own.
The last part has no `writes` if its keys have been erased meanwhile. A transaction is divided in the same way only past 64 MiB. Each write counts for its key, both its values and 512 bytes.

- **The pin follows the cursor,** within a minute. It expires once the feed is `--max-lag` behind, which is 7 days by default, so that a forgotten feed does not fill the disks.

- `--exec COMMAND`: Exit code 0. The shell runs the command with about a second's lines as its input, one batch at a time, and not for watermarks alone. If it fails, `ebb feed` exits with 1. Let it exit only once its work is durable.

Adding a feed again with the same settings changes nothing, so a service can do that each time it starts. If a restore or a recovery may have lost the feed, that fails until someone adds it with `--from`.
A cluster may have 200 named feeds, each with up to 16 KiB of spans. Adding, opening and saving one need the meta range. Reading it does not.

The client polls. It asks each node for the versions that its ranges got in a window of time, and sorts the answers. That is an ordinary read as of the window's end, so it
waits for any transaction that could still commit there, and that end is the next watermark. Nodes keep nothing for a feed, and a write does no work for one. An idle range answers from memory.

A consumer holds two windows, of up to 64 MiB each. A larger commit is read like a scan.
