# Transactions of 16 MiB of keys take the smallest nodes past their memory (open)

**Found by** `TestLimitsInPairs`, which tries twenty pairs of limits from three callers on nodes of 256 MiB. It has the tag `long`.

**How it showed.** With 4,095 keys of 4 KiB, nodes peaked at 298 MiB in one range, and at 468 across two. The same bytes as values took 190.

**Causes.** The index of changes made several copies of the keys as they applied. A lock and a decision [had each key twice](long-keys-refused-within-the-limits.md).

**Fix so far.** A transaction with over 4 MiB of keys in a range is left to the index's rebuild, at the cost of a pass over the range. One range then peaked at 217 MiB.

**What is left.** Across ranges it peaked at 242 and 246 MiB, and at 283 on a machine with six times more work than cores.
Three callers do not always pass the limit. Eight did in three runs of three, at 266 to 284 MiB, so `TestLongKeysAcrossRangesPassTheMemoryLimit` has eight and is expected to fail.

Heap profiles at the peak, of 190 to 245 MiB live, show what the rest is:

| Holder | MiB |
|---|---|
| Pebble's flush of the lock, which is one record of 16 MiB, and is copied four times on its way to a blob file | 67 |
| The batches of a lock and a resolve that await that flush. `Grow` leaves out the tags, so the second doubles. | 32 to 80 |
| The dead spans' list of a batch's keys, and its scratch copy | 20 to 52 |
| A step of the index's rebuild, which is bounded in versions and not in bytes | up to 41 |
| The coordinator's spans, and the transport's buffers | 18, and 16 to 32 |

**A fix that failed.** Sizing the batch exactly, dropping the scratch copy and bounding the step still left peaks of 256 to 285 MiB in ten rounds, so it was not kept. What it needs is a lock that is stored in pieces, which is a new stored form.

The same test found that [listing a preview's changes](changes-of-many-spans-take-minutes.md) was slow.

**A span of 100,000 such keys, written and then deleted,** is at the limit too: the worst node of three runs peaked at 254, 273 and 254 MiB. The largest heap profile had 106 MiB live, of which a step of the index's rebuild held 77.
Ending a step as soon as its run of changes is full gave 257 and 250 MiB, so that was not kept either. The peak must come at another moment.
