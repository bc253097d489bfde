# Rewinds that keep transactions whole

The graph now has only the transactions that build on each other, and a preview walks once: see [plans-from-the-index](plans-from-the-index.md).

## The problem

The first release undid a tag key by key. A billing transaction writes an invoice, an index entry and a balance together, so one later payment on the
balance cut it. Following the recovery guide on a ledger with 1,000 inflated invoices left 194 of 200 balances wrong, and the command reported success. An undo did the same:
move 50 from a to b, rewind that, move 10 from a to c, undo, and 100 has become 150.

## The rule

Every write is on or off, and a key holds the replay of those that are on. A transaction builds on an earlier one if it puts or deletes a key that the earlier one wrote. `keep` lets a
bad transaction stay if a staying one builds on it, `undo` takes both back, and `cut` treats each write as a transaction. Adds build on nothing, which is what lets a bad one come out from under good ones.
In a simulated service, `keep` took back 94% of the bad invoices with balances by add, 17% with balances by put, and none once a counter was put or an outbox row deleted. Hence `--leave`.

A rewind is not a write. Counting it as a good put is simpler, and makes a second repair take back nothing.

The rule was first checked in a small model, which found five holes in it: transactions that are partly off, undoing a plain rewind that had brought writes back, adds that an undo cannot replay,
restores that are not one transaction, and a value at T that a later repair has made stale. Building it, beside a second and independent model, settled these:

- A put returns in an undo only if the writes beneath it are as they were just before the undone rewind. For a put that is the same as "as at its commit". For an add that has been marked it differs, and only this version lets exceptions spread one way.
- A span delete passes over every key in its span, as one more write of its transaction. It builds on what is beneath, and nothing builds on it: otherwise any later put in the span would hold a bad erasure.
  It passes over the keys that it found, too. We had left those out, since their deletions stand for it, until a `cut` switched the two apart.
- A plain rewind can switch one transaction both ways. Its undo decides the two parts apart.

**The three choices and the undo are one rule.** Each write gets one of five roles from its own key's history (`chain.Role`). To discard the dependents is to take everything back and then let each good
transaction return if it can, which is the second half of an undo. `keep` is its first half. There is one function that makes edges, and one closure.

## Where "off" is kept

| Option | Why not |
|---|---|
| Rewrite each write's version with a flag | Reads of the past must not change, and it is copying, which `markers.md` measured at forty times the stall. |
| Keep every marker for as long as its history, and ask them all | No change to versions, but every read of a chain pays for every rewind of the range in the window. At hundreds of small rewinds a second that has no bound. |
| **The rewind's own version lists the writes that it switched** | Chosen. |

A key's history then explains itself. It moves with the key through splits and snapshots, markers are dropped as before, and collection needs nothing but the key: it walks down from the newest rewind,
lowering its floor to each one's T. The price is about a byte for each switched write, and that a rewound key's history stays until the rewind itself has left the window.

Until it settles, a marker is a filter and a list of exceptions. Listing every switched write instead would be 9 million entries for 3 million invoices, where the exceptions took 0.7 MB with 1% of them paid and 7 MB with 10%.
The pieces are logged before the fence and searched where they lie. Merging them into the marker would have put megabytes on every node's loop inside the stall.

An exception is 64 bits of a hash of the timestamp and the request. The planner compares timestamps too, so a mistake needs a collision between an exception and another write in the same range: about one in 10^8 for the largest repair.

## Finding the exceptions

| Option | Result |
|---|---|
| Rounds among the ranges | 2 to 5 rounds on most ledgers, and 77,859 when each invoice closes the one before (prototype). |
| One central sweep in time order, with a bit for each key | Exact, and 0.3 to 3.7 s (prototype). It needs the writes sorted by time and every key numbered, and sweeps again inside the fence: 23 to 79 ms. |
| **One central graph, closed as it arrives** | Chosen. |

Ranges send each key's writes in key order, as they lie on disk. Within a key, a put needs edges only to the writes since the put before it, so there are no more edges than writes, and a ledger by adds has few.
Nothing is sorted, and a key is forgotten once it has given its edges. Later writes only add edges, so following traffic costs what was written, and so does the last round inside the fence.

Three things do not fit a graph that only grows:

- **Adds that cannot be replayed.** A mark depends on the exceptions, and a later put can make it needless. Marks are found afresh in each round, on a copy, and only among keys that have been text or could overflow. An exception can therefore be withdrawn.
- **Long chains.** Replaying a million adds took 161 to 548 ms. The planner keeps keys with over 256 writes, is sent only their new writes, and logs their values. Reading such a balance straight afterwards takes 4 µs in the engine.
- **Another rewind of the same writes.** It voids the plan. We thought that rare, and the black-box test starved a wide repair for 111 s with three small rewinds a second. Taking edges out again would cost a way to find them by key, so a job that has
  lost its plan takes priority over later ones instead. It loses that at any other trouble, so a stuck job still blocks nobody.

A version holds its transaction's count of writes, so a short count shows writes outside the spans, and a search at that timestamp says where. That replaced shares that summed to zero, which could say only that something was cut.

## What it costs

`go test ./internal/cluster/repair -run '^$' -bench Ledger -benchtime 1x -bad 3000000` has 3 million bad invoices among 20 million writes, in 200 ranges of one engine. Times are the processor time of the
planner, all the ranges and the engine's compactions together, in one run on a machine that other work kept four times oversubscribed. An earlier run gave 23 s for the second row's plan.

| Ledger | Dependents | Listed | Plan, s | Summary, s | Read, MB | Held, MB | Logged, MB | Last round's solving, ms |
|---|---|---|---|---|---|---|---|---|
| 1% of invoices paid | keep | 30,012 | 29 | 13 | 221 | 148 | 0.7 | 15 |
| 10% paid | keep | 299,911 | 30 | 14 | 230 | 148 | 7.2 | 44 |
| | undo | 300,110 | 36 | 12 | 355 | 233 | 7.2 | 5 |
| | cut | 300,241 | 24 | 10 | 230 | 269 | 2.4 | 339 |
| Each builds on the last | keep | 2,956,602 | 40 | 18 | 268 | 181 | 95 | 26 |
| | undo | 2,009,783 | 36 | 21 | 403 | 230 | 64 | 19 |

So a preview and its rewind need about 40 processor-seconds, and being visible in 5 s takes nine cores or more. On that busy machine, `ebb drill --ledger` with 800,000 bad invoices, 10% paid, on five nodes, took 2.75 s for
the preview and 0.52 s for the rewind that reused its plan. Its fences stood for 108 to 196 ms. A balance with a million adds was repaired in 1.7 s on three nodes, and then read in 1.3 ms and added to in 3.4 ms.

The walk down each key's versions is most of a plan, and Pebble's iterator is most of that. Only taking pages in is serial. It was first bound by two cache misses for each write; fetching 128 nodes ahead,
keeping five bits of the hash in the index, and unpacking the next page meanwhile took it from about 4.4 s to about 2 s (the second scaled from a fifth of the size). A preview's summary is a second walk. It first cost more than the plan (2.9 s against 2.2 s, at a tenth of the size), because it went back to each
key's newest version for its tag. From the chain alone it costs about half. Totalling it in the planner would save the walk, but would be a second copy of what a change is, and three more bytes for each write.

Short chains that cannot go below zero, overflow or lose their base are not kept, since any new write sends them again whole. Otherwise the last round would replay every account.

## What went wrong

- The property test compares the planner, markers, settling and collection with the eager model, with traffic and other rewinds between a plan's rounds. It found two faults in the engine, both in what an iterator had been allowed to skip or reuse.
  Collection looked for later rewinds through an iterator that skips the blocks above its timestamp, and so collected what an undo needed, in one seed of 300. A reverse scan kept a version's value but not its list of switched writes.
- Inside the fence each range is read at its own fence's stamp, since a later read would wait for the rewind. That is one moment only while every fence stands. A frozen coordinator woke, saw half of a transaction, and refused a rewind of all keys
  for writing outside its spans. Only the commit proves that the fences stood, so nothing read there is now a final refusal.
- Looking for something to rewind moved the node's clock to a T in the near future.
- The preview advised leaving `account/` once a few balances had happened only to rise. It now asks for equal steps, and for no number under the prefix to have fallen.

## Limits

- A start looks for a match for 750 ms, because a rewind must be able to wait for a range that is down. If it cannot tell by then, the job is recorded, and fails as not found later.
- A rewind of format 1 does not say what it took back, and the history beneath it may be gone on some replicas only. Its versions count as one transaction, which can hold a bad one that a newer rewind would have released.
- A `cut` counts its transactions afresh in each round, so with hundreds of thousands of conflicts its fence stands for longer.
- One key's chain is built in memory, at 48 bytes a write. [The repair at its limits](repair-at-its-limits.md) has the bound on that, and the cost of many span deletes.

## The finer rules, at `8fa4fda2`

A rewind without a filter that a person has confirmed also counts what has been written since its preview, while arming and again inside the fence.

The ranges log the **exceptions**, the transactions that are kept or discarded. The node reads what has been written since while they do, and
does so a last time inside the fence, so transactions are whole as of R. A preview makes the same plan, and a rewind that follows it on the same node reuses it. The ranges then log its exceptions while they are armed.

To save a preview, the meta range stores only what was asked for and the preview's timestamp. The first read of it stores the exceptions there too, and each range then uses them to replay its keys.
A rewind that applies a saved preview first plans as of that timestamp. Each time it catches up, it compares its exceptions with the preview's.

A filter may name a **list** of transactions by its digest. The client stores the ids in the meta range, and a node loads them from there to serve a plan's pages. Beside its
exceptions, each range logs the listed ids that wrote there, so reads never need the meta range. A list stays for an hour after its last use, and for as long as the history of a rewind that used it.

Suppose that rewinds 1 and 2 both take a transaction back. Undoing rewind 1 must not bring it back, because an undo reverses no later rewind.
So an undo leaves a transaction as it is if a later rewind has decided one of its writes, or has switched another of them on or off in the same way.
If an undo sees only part of some transaction, it therefore asks other ranges what has been switched since, and asks a last time inside the fence.
If its repair found no write outside the spans and the left keys, it asks only there. Otherwise it asks every range.
Should one of those be slow or have lost the history, it asks only where later rewinds reached and its transactions may have written.
Of two undos that may share a transaction, the later gives way. If history that an undo needs is gone, it is refused unless it may cut.

Plans may use a third of a node's `--memory`, at about 100 bytes for each transaction that is kept, discarded or built on. Those that are simply taken back cost almost nothing. A larger rewind is refused, and can be taken in parts by span or, unless it discards, by `--to` and `--until`, the latest first. One that fits by itself waits for the others.
Another rewind of the same writes voids a plan. The job then starts again, and later rewinds of its keys wait for it.
