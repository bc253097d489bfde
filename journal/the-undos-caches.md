# Spreading a large undo's memory over the cluster

## The problem

On 54 servers [the undo of 209 GB was refused for its plan's memory](the-hard-case.md#the-third-run), and made no headway once every node had restarted. Two things on its coordinator grew with the rewind.

| What | Why it was there | For 300 GB in transactions of 30 writes | If they wrote two scattered keys |
|---|---|---|---|
| [The maps](the-large-undo.md#the-look-up) | So that a late exception costs no reading inside the fence | 340 MB | 5.7 GB |
| The censuses of ranges whose index has forgotten the rewind | To read one slice of time from the versions costs a seek for each key | 3.7 GB | 3.7 GB |

These are by arithmetic. A node of 4 GiB has 1.3 for plans, and the exceptions need most of that. An index forgets a rewind after an hour too, so the second case is the usual one for a late undo.

## The options

| Option | Verdict |
|---|---|
| State a larger `--memory` | It moves the limit, which 2 TB passes again. |
| Spill to the coordinator's disk | A look-up is a random read, and the disk has 3,000 a second for 7,000 new exceptions. Not built. |
| Have a page sum its census by transaction | 30 times smaller in the drill, whose transactions write neighbours, and no smaller for scattered ones. Not built. |
| Send each write's count with its chain, and make no account of the rest | A plain rewind of a span nearly always has some transactions that wrote outside it, and then neither the count nor the checksum tells. The default rule needs places anyway. Not built. |
| Store the index's rewinds on disk | It would speed up the first reading too. But it changes a format, splits and snapshots, and does not help while the index has a gap, as after a crash. Not built, and still worth having. |
| Cache a census at the replica that read it | No census would pass through the coordinator. But it needs a hook in the request path, and slices ask leaders, while the first reading asks any replica. Not built. |
| **A cache on every node, for slices and for pages** | Chosen. It is all in the planner's package, and whatever it loses is read as before. |

## The design

**The node that sums a slice keeps it.** A look-up is one question to each such node. A slice that is lost is counted and cached again, and one that is refused is looked up in the ranges.
There is now room for every transaction, so a cached slice answers just as the ranges would. The maps had left out transactions of one write, and [both](bugs/a-mapped-undo-brought-back-adds-that-it-kept-off.md) [wrong answers](bugs/a-mapped-undo-tore-a-write-from-an-old-span-delete.md) came of that. Their three special cases are deleted, and their tests stay.

**The coordinator passes censuses on** once it has 57 MB of them. The node that takes one sorts it by time. The part is then an omitted one with a hint, so a slice reads from the ranges whatever keys no cache has answered for.
A census has no time for a write that stands alone. So an undo's page gives it one, if it comes from the versions. A key that fills several pages is never taken from a cache.

**An id is a hash of the content.** A counter or a random number could be issued twice by a machine that is reverted with its memory, and a late message could then change what it names.

**Nothing is released.** A round expires ten minutes after its last use, and gives way at once to the node's own plans. So a coordinator that dies needs no case of its own.

The preview of an undo that cuts held every slice with a short transaction, which nothing used. It no longer does.

## What it gained

| On [real machines](the-hard-case.md#the-fourth-run), one run each | Maps and kept censuses, 209 GB on 54 servers | Caches, 301 GB on 72 |
|---|---|---|
| The undo | Refused after 236 s | 154 s, in its first attempt |
| The look-up inside its fence | 280 ms, at 105 GB | 43 ms |
| After every node has restarted | No headway in seven minutes | 59 s |

Both caches were in use in both undos, so those do not show each alone. The tests do, by counts. With no room for slices a late exception reads pages, and with room none. With no room for pages each slice reads the ranges again, and with room none does.
In 3,000 seeds of the simulator, 30,683 pages and about 8,000 slices were cached, 1,365 look-ups were answered, and 17 slices and 234 pages were found to be lost. No seed failed.

**I missed the routes.** A helper is sent the routes of its slice's spans, and cached pages leave it thousands of spans. Each had a buffer of its own, and all 140 requests were in memory at once, which took 1.7 GB. Each range's route now goes once.

## What still grows

- The plan has 250 bytes for each page, and for an undo that cuts, 170 for each key that has been written since the rewind. That is now [the limit](../docs/known-issues.md). I had reckoned with 120.
  Such an undo needs those nodes only for its account and to tell each range what that range can see for itself. A rule by which the range decides them alone would remove them, but changes what a marker means.
- Every census from the versions still passes through the coordinator once.
- A node caches up to two ninths of its `--memory`. A cluster of few nodes can fill that, and then reads as before.
- A later rewind that has switched the same transactions has their slices held on the coordinator.
