# Following a fix

This is part 5 of [rounds that converge](rounds-that-converge.md). A fix stages its versions, and then follows the traffic in rounds. Three things kept those from shrinking:
[long histories](bugs/fix-of-busy-keys-never-committed.md), [many changed keys](bugs/fix-beside-a-writer-passed-memory.md) and [erasures](bugs/steady-erasures-starve-a-fix.md), whose entry has that design.

## A long history

| Option | Verdict |
|---|---|
| Keep each key's result with its staged version, and merge later writes into it | This was the design. It is a second rule for reverts, which must agree with the first byte for byte. It adds to every staged version, and a preview or a first reading would still hold the whole chain. |
| Make the rule a fold, and keep its state | The state has documents in it, which an erasure would have to find. |
| Send a summary of each long key to the coordinator and back | It needs a gate, and the coordinator's memory grows with the long keys. |
| **Give the rule a shorter history that it cannot tell from the real one, and let the node that reads a key keep that** | Chosen. The rule, the messages and the formats are unchanged. |

Of a run of good puts, the rule needs only the first to replace the value, the first to change each field that a chosen write changed, and for additive amounts the first of each writer, with a count. Each comes with the write beneath it. `revert.Sieve` finds them in one pass from the newest, and holds two values.
The result is a *digest*: the timestamps of those writes, and no document. A later reading appends what it needs of the new versions. So the digest as of any earlier round is a prefix, and correcting the counts costs no more.

History as of a timestamp never changes, so a digest needs no protocol. A new leader lacks it, and reads the key whole once. So does any node after a rewind has switched the key. Another fix's version is simply one more write to keep.
Digests may take a sixty-fourth of `--memory`, at about 500 bytes each. When that is full, those go that spare the least reading for their size. So with more long keys than fit, the shortest are read whole in each round.

I expected the places of amounts to need a rule of their own, since sifting changes which terms are summed. They do not: a sum is written with the places of the present value.

## Many changed keys

| Option | Verdict |
|---|---|
| Have each range's leader list and follow its own changes | This was the design. Drafts and balances still need the changes at the coordinator, and every range gets a request in every round, where a listing asks each node once. |
| Give each range's page a small limit | A page may load all its range's changes from the index, so small pages make the listing quadratic. |
| **Stop listing when the coordinator holds enough, and make that a round of its own** | Chosen. It changes no message. |

Each round has its own number, since a balance can be staged in several. Each stretch of keys has the timestamp up to which it has been followed. That one rule also replaced the special case for the ranges that a fence had not read.
What stands in the way at a larger size is that every changed key passes through the coordinator. On three nodes that was too little to show in a profile.

## Where a round's time goes

Three nodes of two cores and 256 MiB fix 4 million rows, beside 40,000 scattered writes a second. Nothing slowed the writers in these runs, and there was one of each. The shares are of one node's profile while it followed.

| | With bounded rounds alone | And one seek for each key |
|---|---|---|
| The fix, s | 124 | 27 |
| Attempts | 7 | 1 |
| The slowest write, s | 3.7 | 0.5 |
| A node's peak memory, MiB | 220 | 219 |
| Reading, share of the node's CPU | 43% | 27% |
| Of that, listing | 22% | 25% |
| Of that, seeking a key again for a newer version | 26% | 10% |
| Compaction, share of the node's CPU | 24% | 38% |

I had expected messages and the coordinator to matter. They were 3%. The time was in seeks, each through every level: one to list a key, and two for each of its two readings, because the older version was read before the newer.
Now the listing opens only the tables of its window, one pass gives the key as of both rounds, and the cursor keeps the few versions that it has passed. The three were measured only together.

A live restore has the bounded rounds, but still reads a key twice, and the backup's block for it. That is slow, and was not mended. On a crowded host, a restore of a million rows had not committed after 150 s beside a job that rewrote them all every 15 s. Its first round took 72 s, and the nodes of 256 MiB peaked at 239 to 287. On idle cores, beside 212,000 writes a second, its first three rounds took 26 to 29 s each, it had not committed after 100 s, and one node reached 319 MiB. Each request for 1,024 changed keys opens the backup's files again, so reading and caching a whole stretch is the first thing to try.

## The figures

[Performance](../docs/performance.md#fixing-a-field) has those of busy keys and of the large fix. Before, neither had committed after three minutes.

Pieces have carried their bounds since release 0.6.0, and that costs nothing that shows. These are three runs of `fix-sizes` in turn on a quiet host: three nodes of two cores, beside a thousand gets and a thousand puts a second.

| | Release 0.6.0 | Now | With the first reading at a query's priority |
|---|---|---|---|
| Fixing 100 rows, ms | 15.9 (15.0–19.1) | 14.5 (14.5–15.7) | 15.9 (15.5–21.3) |
| Fixing a million, s | 9.0 (8.3–9.1) | 9.1 (9.0–9.9) | 10.0 (9.9–10.3) |
| A get's p99 before it, ms | 0.75 (0.68–1.7) | 0.96 (0.77–1.7) | 1.6 (1.1–1.8) |
| A get's p99 during it, ms | 4.0 (3.1–4.4) | 3.7 (3.3–5.8) | 3.1 (3.0–3.6) |
| A put's p99 before it, ms | 1.9 (1.7–5.2) | 2.0 (1.8–5.0) | 4.9 (2.2–5.1) |
| A put's p99 during it, ms | 7.7 (6.0–10.3) | 7.0 (6.3–8.0) | 6.1 (5.0–6.9) |

**The target of twice the calm's p99 is missed.** It is still three to five times for a get. The third column's ratio looks better only because its calm was worse, which the change cannot have caused.
A query's priority takes a sixth off the p99, and adds a tenth to the time, so it was left out. A batch's priority did no better, in two runs on a crowded host: 3.3 and 4.3 ms, against 4.3 and 4.6.
So the reading's priority is not what stands in the way. In a profile of the first reading of 4 million rows, it took 8 to 11% of a node's CPU, and compaction 53 to 65%. Staged versions are written twice and compacted each time. That is the place to look next.
