# etcd's Watch, from the change feed

## The problem

etcd's clients were refused `Watch`, so nothing that keeps a cache through them could use Ebb. Unlike a feed's consumers, watchers come in thousands, often on one key each, and expect an event within milliseconds.

## One feed for all, or one each

A feed for each watcher is the simplest. At a poll every 20 ms, 10,000 watchers would make 500,000 reads a second of an idle cluster. It was not built.

One feed of all a node's watched spans costs the same for any number. But whatever holds that feed up then holds up everyone, and three things can:

| Cause | What happens to the watcher |
|---|---|
| It starts in the past | It catches up with a feed of its own, four at a time, and then joins. |
| Its client does not read | It is parked at its position, and reads the same events again later. Buffering would take unbounded memory, and cancelling would make the client list all its keys. |
| One of its ranges is down | After a second without progress the node asks which spans do not answer, and sets their watchers aside. etcd has one Raft group and so has no such case. |

All that passes between these states is a timestamp, so any read can be abandoned.

A deadline on the shared read looked like a simpler way to find a dead range. But the first pass over a large rewind also yields nothing for seconds, and would have been started again for ever.

## What the clients' source showed

- The npm client resumes at the last header's revision plus one, **even after "created"**. With the cluster's time there, as etcd sends, a watcher from the past that lost its connection before its first event would skip
  to the present. Every header here has the watcher's own position.
- The Go client gives up for good on `etcdserver: no leader`, which is what the node says for other calls that it cannot serve. A watch ends with another `Unavailable` message, after which it reconnects.
- The Go client closes a watch **without an error** if it is cancelled with no compact revision. So a user who loses the right ends the whole stream with an error.
- A progress answer moves every watcher of a stream to one revision. It is held back until none is short of that revision and none has been told of a later one.
- Both clients resume at a revision by themselves. So `read` alone would give a watch that broke at the first failover, and every watch needs `history`.

## A rewind as one revision

A client can resume only between revisions, so a rewind of millions of keys would have to be held whole. Past the size of an answer, the watcher is cancelled as compacted just above it. Clients already answer that by reading their keys again.

The first version bounded that for each watcher only. A thousand watchers of one prefix would each have gathered 64 MiB of the same rewind. The watchers of a read now share the bound.
Those past it go on counting without keeping anything, so one pass still cancels them all.

That still built every event for every watcher, which [stalled the node's other watches](bugs/many-watchers-stall-the-rest.md). Watchers of one span now share their events.

## Result

At 1,000 writes a second an event reached etcd's Go client 16 ms after its timestamp at p50, and 44 ms at p99. etcd pushes, so it should be quicker; it was not measured. A poll every 20 ms was chosen as a bound on what an idle watcher costs; no other interval was tried.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

- **The node polls,** every 20 ms, or up to every 100 ms when it is busy. An event takes about half of that to arrive.
- **The events of one revision are in key order** within each transaction. Two transactions can have the same revision.
- **An event that creates a key has `create_revision` equal to `mod_revision`,** so that `IsCreate` works. Any other put has 1.
- **A revision that is too large for an answer cancels the watch as compacted.** A large rewind does that. Read the keys again and watch from there, as after any compaction.
  The same error means that the revision before the watch's start has left the retention window.
- **A quiet watcher that asks for progress is told its position every 5 seconds.** Without that, one that has had no event for the whole window is compacted when it reconnects.
- **A header's revision is the watcher's own position,** and not the cluster's newest.
- **A node takes about 60,000 watchers.** A slow client, or a range that is down, holds up only its own watchers. A large rewind of watched keys delays them all while the node reads it.
