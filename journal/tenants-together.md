# Keeping a tenant's keys together

**The setting was taken out before any release had it,** since 0.7.0 adds no feature. The commit "all: take out splits between tenants" has its code.
The refusal of a `*` in a prefix of counters stays, as do the figures for each layout, whose ranges were split by hand.

## The problem

The ledger's invoice writes a counter, the invoice, an index entry and a balance. With keys ordered by table those lie in four ranges, and it needs the whole
commit protocol. A trial with all four in one range cost 0.29 as much. An application can order its keys by tenant, but two things stood in its way:
ranges split anywhere, and a counter among its tenant's keys shares no prefix with the others, so it cannot be declared.

The first is solved. The second is not, on purpose.

## Splits

`--together 'tenant/*/'` names groups of keys. It only guides the choice of a split's key, so a node that has not heard of it, or a pattern that is wrong, costs time and never an answer.

| Choice | Option | Verdict |
|---|---|---|
| What `*` matches | One segment between slashes | Keys with colons would need a second rule. |
| | **Up to the next character of the pattern** | Chosen. A match then depends only on a key's prefix, so a group is a span. With the shortest match winning, groups never overlap. |
| By size | Move the chosen key to its group's start | That start may be the range's own, and the bytes on each side are then unknown. |
| | **Measure groups in place of keys** | Chosen. The scan already keeps only the starts of keys. A range that holds one group, as its first and last keys show, is measured by keys. |
| By load | **The group's edge that is nearer the middle of the requests** | Chosen. If that leaves under a quarter on one side, the range stays whole, unless the group alone gets 10,000 requests a second. So a range can carry up to twice that. |
| Ahead of an import | **Samples stand at their group's start, unless it outgrows a range** | Chosen. Otherwise the first large import would cut tenants for good. |

A tenant that outgrows a range is first parted from its neighbours, which can leave a small range on each side. Ranges never merge, so a tenant that was cut before the declaration stays cut.
The core grew by 33 lines.

My first matcher let a `*` match nothing when its end was missing. A search of all pairs of patterns of up to four characters found groups that overlap, though only for patterns that the setting refuses.

## Counters by pattern: not built

A repair is a finite set of spans, less a finite set that it leaves. Planning, fences, markers, pins, rights, the guard of lowered numbers and a client's own preview all compute with those sets, in over 60 files.
`tenant/*/counter` is no finite set of spans.

| Option | What goes wrong |
|---|---|
| List the tenants when the repair starts, and leave each one's counter | The list of left keys holds 64 KiB: a trial passed with 1,300 counters and was refused with 1,500. The drill's 3 million invoices have 30,000 tenants. And a tenant that is made before the commit has its counter deleted by a plain rewind. |
| The same, and check for new tenants inside the fence | A job's left keys are fixed in its record, its pin and its saved preview. Steady sign-ups would refuse every repair of all keys. |
| The same, with unknown tenants outside the spans | Safe, and checked in one place: a span may not cross tenants. But the list must include tenants that were deleted, or exist only in a backup, or they stay damaged in silence. It has the same limit, so following the guide would cost a large customer the repair of all tenants at once. |
| The rule carries the pattern, and each range tests each key | The right design: no list and no limit. But the test must agree in the marker's reads, settling, dead spans, span deletes, the index of changes and its estimates, the planner's census and checksum, diffs, reverts, computed fields, drafts, restores and the guard of lowered numbers. Several of those pass over whole spans without looking at a key. One that is missed issues a number twice or cuts a transaction. |
| Each range expands the pattern into spans for itself | It keeps the ranges' code, but costs a seek for each tenant on every page, and every caller must still ask for it. |
| A pattern of digits, such as `t/###/counter` | It is a finite set, so nothing else changes. But it is only a shorter way to write 1,000 prefixes, which every record and pin would then carry. |

These were judged by reading the code, and none was built. Whoever builds the fourth should first give the repair one type for a set of keys, so that the compiler finds the places.

**The missing feature was a trap.** `--counters 'tenant/*/counter'` was accepted as a prefix. It guarded nothing, and counted as the cluster's answer, so the next repair set the counters back unasked.
A prefix with a `*` is now refused unless a key starts with it. For `--always-leave`, which 0.5.0 had, that applies only in a cluster with `--together`. A preview already warns of a `--leave` that has no key.

## A repair's spans by pattern: not needed

A filtered rewind takes whole transactions, so it wants all of `tenant/`, and `--where` chooses by key. So does a fix's `--set`. A plain rewind takes the keys that `ebb diff --where` lists.
A restore from a backup has no such form: it takes each tenant's span from `--spans-from`.

## What each layout costs

Three nodes of two cores, saturated, with 1,000 tenants in 200 ranges. Each row ran in turn on a quiet machine, three times, for 2 s: too short to pay for compaction.
The ranges were split by hand, so the figures are the layout's and not the setting's. The books were audited after every run.

| Mix | Keys, and the invoice's number | CPU, µs | ÷ the first row's median | Allocations |
|---|---|---|---|---|
| `invoices`, release 0.5.0 | By table: four ranges | 457, 302, 260 | 1 | 146 |
| `invoices` | The same | 287, 308, 356 | 1.02 | 155 |
| `tenant-invoices` | By tenant, with a draw from `count/` before each | 209, 196, 165 | 0.65 | 50 |
| `block-invoices` | The same, drawing 20 numbers at a time | 116, 116, 119 | **0.38** | 29 |
| `one-range-invoices` | By tenant, with the counter among its keys | 118, 144, 144 | 0.48 | 32 |

The target was 0.35, and is **missed**. The first row is noisy: run by run, blocks cost 0.25, 0.38 and 0.46 of it.

I had guessed that a separate draw would be nearly free, since it needs no commit protocol. It is a whole replicated write, and costs two thirds as much as the invoice.
Blocks then did as well as a counter in the tenant's range, since an invoice writes three keys and not four. So patterns for counters would help only a service that may skip no number.
A process that stops loses the rest of its block, and two processes issue out of order.

In one profile of `block-invoices`, 29% of a node's CPU inserts versions into the memtable, nearly all of it searching the skip list. System calls take 15%, the rest of applying an entry 11%, and flushes 7%.
Evaluating the transaction takes 3%. What remains is thus the engine's cost for each scattered key, on three replicas.
