# Transactions of long keys were refused within every limit

**Found by** an independent model's test of transactions.

**How it showed.** Deleting a span of 90,000 keys of 200 bytes was refused. So were 3,500 conditions on keys of 4 KiB in another range than the write.

**Causes.** A command must fit in a packet. A home listed every key that it deleted in one command. A lock listed each key that it only read four times:
as the start and end of a span, and again among those that it shares with readers.

**Fix.** Past 2 MiB of keys, an evaluation only counts what a span holds. Such a transaction then has no home. All its keys are locked, the anchor's range logs
only the decision, and the keys go [in steps](wide-span-delete-takes-the-memory.md) as in any other range. A retry waits for a lock that its earlier try has on the anchor,
since the version by which it finds that try is not yet there. A lock whose shared keys take over 4 MiB shares none, which needs no new format.

Nodes of 256 MiB then accepted such transactions, and peaked at up to 468 MiB, since the lock and the decision still had each key twice. So when those spans pass 4 MiB,
each range locks all from the transaction's first key there to its last. Conditions on 16 MiB of keys then peaked at 158 MiB, from 382.

| Option | Why not |
|---|---|
| State a limit of 16 MiB of deleted keys | This was the first fix. It refuses what the released limits allow |
| Have the home log a lock of its own with the decision | The coordinator would forget the decision while that lock stood, unless it were told of it |
| Find the keys as the command applies | Every replica's loop would read and write up to 400 MiB at once |
| Store a point without its end | A new format for every lock, to mend only the largest |

**Cost.** Such a deletion reads its spans three times, and calls inside them wait for its steps after it has been answered. Readers of the conditions' keys wait for a lock
that shares none. Writers of other keys wait inside a coarse lock. Below cluster version 3 the limit of 16 MiB stays.

**Tests.** `TestConditionsOnLongKeys` and `TestDeletingASpanOfLongKeys` in `client`, and `kv/replica/testdata/deletions.txt`. A simulated home lists one key at most, so
random runs take this path too. No transaction within the limits now meets the refusal of a command that is too large, so `TestCommandThatNoPacketCouldCarry` logs one itself.
