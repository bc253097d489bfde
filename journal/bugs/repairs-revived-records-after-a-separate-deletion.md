# Repairs revived invoices above a counter that had gone separately, or in an upgrade

**Found by** a review of what [the last fix](repairs-revived-records-above-their-counter.md) had left open.

**How it showed.** Each repair succeeded and brought invoices back while their counter stayed deleted, so the next draw overwrote one.

| Case | Cause | Fix |
|---|---|---|
| One transaction deleted the counter, and another the invoices. Only the invoices were rewound. The same held for a filter or a revert that chose only the second. | A fall counted only if the repair took back its transaction. | A repair that revives any key is refused for every left number that has fallen. |
| A live restore by a client of 0.5.0. | Only the client compared the backup's numbers. | The node compares them as it records the start, unless the client says that it has. |
| Any rewind before cluster version 6. | Old ranges cannot answer the query, so it was not asked. | The answer is worked out from their lists of versions, by the coordinator and by the client, since either may be old. |

## Which falls concern a repair

Nothing stored says which records a number counts: the draw is a transaction of its own, and the key of an invoice need not hold the number.

| Option | Verdict |
|---|---|
| Refuse for any fallen number. | One closed tenant, or one outbox of ids, would stop every rewind of every tenant. |
| Match numbers against the revived keys' names or values. | It is a guess from shapes, and [those failed three times](../refusing-to-lower-counters.md). |
| **Refuse only if a key is revived.** | Chosen. A record that exists already is above its counter whether or not it is repaired. Repairs of wrong values, the usual kind, are never refused by this. |

The price is that one tenant's deleted counter stops the revival of another's records, as it does in a restore, until it is raised. That only skips numbers.

**Before the repair's time.** A script may delete the counter first, and whoever repairs then goes back to between the two deletions. The first design looked only after that time, and missed it.
Searching the whole retention would make a repair of the last minute read a day of draws and outbox rows, and would let every closed tenant of the day refuse it. So the search starts five minutes earlier.
A counter that had been gone for longer, beside its records, was issuing their numbers again before any repair. That limit is a choice and not a proof, so it is among the assumptions.

**Outboxes.** Rows that hold text never count. Rows that hold a number are put once and deleted, and counting those would have refused nearly every revival. They are passed over, unless one was there at the repair's time.
Then it looks just like a counter that was imported and never drawn, which the moment to go back to had: Ebb cannot know, so it refuses, and the message says how to leave the outbox unwatched.
What remains is such a counter that was deleted before that time, or born after it. Its writes, `put k 17` and `del k`, are those of a sent row, so any rule refuses both or neither. A declared counter is never passed over.

**The order of reading.** A plain rewind reads none of its own keys, so it looks for falls first, and for a revival only if there is one. A filtered one reads only the chosen writes of the left keys,
so it looks for a revival first, from the index of changes, and reads the others' writes only then. That is one more pass over the chosen keys, beside the planner's, which could tell it for nothing.

## In an upgrade

Refusing every repair until version 6 was the simple way, and an upgrade is when a bad deploy is likeliest. Sending the start to an upgraded node would have left a new client unguarded before the first node is upgraded.
A client and a node that are both of 0.5.0 run nothing of this release, and so repair as that one did. So does an old node for a user who may not read the counter.

The restore's new field at first broke restores against old nodes, which refuse a field that they do not know. The client now sends it again without.

**Tests.** `TestARewindThatRevivesKeysIsRefusedForAnyFallenNumber`, `TestAnOutboxDoesNotStopARewindThatRevivesKeys`, `TestAFixIsRefusedIfAnotherWriterLoweredTheCounter`,
`TestNoRepairLeavesANumberTooLowBeforeTheUpgradeEnds` and `TestARestoreLeavesNoNumberTooLowIfTheCommandOrTheNodeIsNew`.
