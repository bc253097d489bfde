# Transactions of 16 MiB of keys took the smallest nodes past their memory

**Found by** `TestLimitsInPairs`, which tries twenty pairs of limits from three callers on nodes of 256 MiB. It has the tag `long`. The same test found that [listing a preview's changes](changes-of-many-spans-take-minutes.md) was slow.

**How it showed.** With 4,095 keys of 4 KiB, nodes peaked at 298 MiB in one range, and at 468 across two. The same bytes as values took 190.

**The first causes.** The index of changes made several copies of the keys as they applied. A lock and a decision [had each key twice](long-keys-refused-within-the-limits.md).
A transaction with over 4 MiB of keys in a range is now left to the index's rebuild, at the cost of a pass over the range. One range then peaked at 217 MiB, but eight callers across ranges still reached 266 to 284.
A span of 100,000 such keys, written and then deleted, reached 254 to 273.

Heap profiles at the peak, of 190 to 245 MiB live, showed the rest:

| Holder | MiB |
|---|---|
| Pebble's flush of the lock, which was one record of 16 MiB, and is copied four times on its way to a blob file | 67 |
| The batches of locks and resolves. `Grow` left out the tags, so a resolve's doubled. | 32 to 80 |
| The dead spans' list of a batch's keys, and its scratch copy | 20 to 52 |
| A step of the index's rebuild, which was bounded in versions and not in bytes | up to 41 |
| The coordinator's spans, and the transport's buffers | 18, and 16 to 32 |

## The fix

Each row adds to those above it. The machine had four to seven times more work than cores for the last two.

| Change | Peak, MiB |
|---|---|
| Size the batch exactly, drop the scratch copy, and bound the step | 256 to 285 |
| Store a large lock in pieces of 1 MiB, from cluster version 5 | 242 to 261 |
| **Have a large lock's resolve, and maintenance, wait while the engine is flooded. Free a long list of keys at once.** | 213 to 237 |

After the second, a profile still had four large batches, eight of the rebuild's, and six memtables. Only large *entries* waited for a flush. A resolve is a small entry that stores 16 MiB, and the rebuild waited for nothing.
Each such batch also takes a new memtable. And by Pebble's source, flushed ones stay reachable from its queue's array until that is reallocated, so a long queue costs memory twice. I had guessed at a long reader instead.

The deleted span now peaks at 209 MiB, in one run.

An independent test of the fix found that a split still stored its halves whole: nodes peaked at 262 and 260 MiB beside frequent splits, and at 227 and 220 with pieces forced on. A split and a recovery now store pieces too.

**Cost.** A new stored form of locks over 1 MiB. A range with a lock of over 2 MiB applies nothing while the engine is flooded. Side by side, two rounds of the test took 130 s before and 122 s after.
Until an upgrade from 0.4.0 has ended, locks are stored whole.

**Tests.** `TestLongKeysAcrossRangesStayWithinTheMemoryLimit` has the tag `long`. `TestLargeLockIsStoredInPiecesFromVersion5`, `TestSplitStoresALargeLockInPiecesFromVersion5`, `TestSplitLeavesNoPieceOfTheWholeLock`, `TestLockThatLacksAPieceIsRefused` and `TestStepOfARebuildIsBoundedInBytes` have the parts.
