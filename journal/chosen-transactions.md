# Listing transactions, and rewinding a list of them

## The problem

A repair could choose only by tag, user and time. In a trial, one deploy issued 2,000 invoices, of which the 479 in euros were wrong. Its tag would have taken back 1,521 right ones too.
Rewinding one transaction at a time was right, but not atomic, and ran at 8 a second. No command listed transactions, so the ids had to be coaxed out of a preview.

## Where the list lives

Whatever applies a rewind's rule asks of each write whether the filter chooses it. That happens in the pages of a plan, in every read through a marker, and in the listings of a committed rewind.
A list of 10 million ids is 120 MB. Only the last option was built; the figures for the others are arithmetic.

| Option | Why not, or what it costs |
|---|---|
| Put the ids in the filter | It is a few lines. But the filter is in each page's request, in each fence and marker, and in the job's record, which is rewritten at each step. 100,000 ids over 200 ranges would log 240 MB while traffic waits. |
| Choose everything, and stage the unlisted transactions as exceptions | The cost follows the good traffic and not the damage. |
| Send each range only its ids | An id does not say where its transaction wrote. The plan learns that from its first reading, which needs the list. |
| Have ranges fetch the list from the node that plans | A preview's own pages come from the client, and a job must outlive its node. |
| **Store it once in the meta range, and name it by its digest** | Each node loads it once, and keeps it for two minutes after its last use. |

A read must never depend on the meta range, so markers do not use the stored list. The plan already has a 31-bit fingerprint of each write that it counts, by stretch of keys.
The list is sorted by the same hash, so a binary search gives each range its share. That is staged like any exception, ahead of the fence. A false match only gives a range an id that it does not need.

The rule itself changed by one call. I expected today's plans to stop near a million ids, and meant to set the limit there. They did not.

| Three nodes of three threads and 2 GiB, ten ranges, rows of an import; single runs on a crowded machine | 1 million | 10 million |
|---|---|---|
| `transactions --json` | 3.7 s | 39 s |
| A preview from that listing, with reading the file | 1.1 s | 14 s |
| `rewind --transactions-from` with its preview, and the count afterwards | 2.4 s | 30 s |
| Of that, from fence to resolve | 26 ms | 30 ms |
| `rewind --where` that picks half | 4.5 s | 73 s |
| Refusing a list that is too long | | 3.5 s |

Rows of an import cost a plan 4 bytes each. Real transactions cost about 60, so 10 million of those need a larger node. With 300 nodes, each loads the whole list from the meta range's leader: 3.6 GB for a million ids.
That was not measured, and is the first thing to change when plans are divided by time, since a slice of time needs only its slice of the list.

## Listing in commit order

Ranges hold writes by key. Asking each for its next N writes by time would scan it for every page. So the listing goes through time in stretches, which the index of changes can answer.
An activity chart could size the stretches, but it is a second pass, and does not know the sizes of values. Instead a stretch starts as long as it likes. Whenever the writes that have come in are too many, the later ones are dropped,
and later pages ask for less. No pass is thrown away, and the length that results is the guess for the next.

The change feed's reader was not reused. It lacks span deletes outside a full copy, whether a write is in force, and a place to evaluate an expression.

With `--where`, the ranges judge each write and send them all, since another range may hold the one that matches. Sending only ids first, and then fetching the matches, would save bytes between nodes and read the matches twice. `rewind --where` needs only the first half, and does just that.

## `rewind --where`

It lists the ids once, and rewinds the list. So no expression reaches a marker, and what was previewed is what is committed. The price is that a matching transaction which commits after the listing stays.
Judging those inside the fence needs a list that can grow, and a second reading of ranges that the plan had passed over. The command says that later ones stay.

With 200,000 transactions of three writes, of which a quarter matched, finding them and previewing took 0.68 s. A diff and a preview by tag took 1.15 s (`BenchmarkChoosing`, on a crowded machine).

I first had it refuse if any transaction could not be judged. But an expression about invoices fails on every balance, so the plainest use would always have been refused. Leaving a transaction alone loses nothing, so it warns.

## What went wrong

- The first page walked down all of a counter's versions to reach the oldest. It passed every test, and a day at 1,000 writes a second would have put it past any timeout. A page now halves its stretch until the key fits its work.
- Listing what a `cut` takes back looked each transaction up in the census, where a row of a batch has no entry. The node panicked, first at seed 244 of the simulator. The hundred seeds that I had run were too few.
- Ids in every history made versions from `History` differ from the same versions from `Get`, which two tests noticed. They are now asked for.

## Prefixes that are always left

The node adds them as it records the job, from the meta range and not from the policy that it last heard. So an old client or a raw request gets them too. The Go client asks a node for them before a preview, since it decides what a preview pins. At first it worked them out itself, and [older clients got wrong previews](bugs/old-preview-ignores-always-leave.md).
The flag adds to the list and does not replace it: a second team that names its outbox must not drop the first team's counter. A user needs no right over those prefixes, or the setting would lock out everyone with narrow rights.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

The fate is `committed`, or `undone` if a rewind had taken the transaction back by `--to`. It is `cut` if only some of the listed writes
were taken back, as when a counter was left. `in_force` says which.

The file may be a listing as JSON or text, any lines of one, a list with one id on each line, or a table with a column named `id`. A table without a header needs the id in its first or last column.
The flags that describe a file apply to it, unless they describe a `--keys-from`. So any
script can decide what is damage. The rewind takes them all back at one timestamp, each whole and by the usual rule. It goes back to
just before the first, so it needs no `--to`. Other filters narrow the choice further. The preview warns of ids that it does not find in force.
The commands that Ebb prints name the same transactions with `--transaction-list`. The cluster keeps such a list for an hour after its last use, or for as long as its preview or its rewind's history.

This lists the matching transactions once, when the command starts, and then rewinds that list. **It takes back none that commit later,** so
freeze the writer first. The expression is not tried on keys that the rewind leaves. A transaction that it cannot judge stays.
The preview, whoever applies it and the record are told how many do, and with `--yes` the command refuses unless you add `--skip-unjudged`. The preview also warns of matches before `--to`. The result and the rewind's record warn of any that came between
the listing and the commit, until another rewind has taken them back.

Every rewind then leaves those prefixes as if it had been given `--leave`, whichever client previews or starts it. Previews and records show as much of them as their reader has some right over.
`--always-leave` adds to its list, and `--stop-leaving P` removes from it. `ebb rewind --ignore-always-leave` overrides that list for one rewind, but not the counters.
An undo leaves what its rewind left.
A rewind goes by the setting when it starts, so preview again if you change it.
