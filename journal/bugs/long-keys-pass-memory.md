# Transactions of 16 MiB of keys take the smallest nodes past their memory (open)

**Found by** `TestLimitsInPairs`, which tries twenty pairs of limits from three callers on nodes of 256 MiB. It has the tag `long`.

**How it showed.** With 4,095 keys of 4 KiB, nodes peaked at 298 MiB in one range, and at 468 across two. The same bytes as values took 190.

**Causes.** The index of changes made several copies of the keys as they applied. A lock and a decision [had each key twice](long-keys-refused-within-the-limits.md).

**Fix so far.** A transaction with over 4 MiB of keys in a range is left to the index's rebuild, at the cost of a pass over the range. One range then peaked at 217 MiB.

**What is left.** Across ranges it peaked at 242 and 246 MiB, and at 283 on a machine with six times more work than cores. The coordinator still copies each key to end its span,
which may be the rest. That has not been measured. Three callers do not always pass the limit. Eight did in three runs of three, at 266 to 284 MiB, so `TestLongKeysAcrossRangesPassTheMemoryLimit` has eight and is expected to fail.

The same test found that [listing a preview's changes](changes-of-many-spans-take-minutes.md) was slow.
