# A split rewrote every record of a span delete on the loop

**Found by** reading the journal.

**How it showed.** With a million records in one range, two splits stopped writes to another range for 4.6 s. All replicas apply a split at about the same moment.

**Cause.** The records are named by range and time, so a split must read them all and move those of the right half. They do not count towards a range's size.

**Fix.** A split moves about 2,000. If there are more, the left half stores that it owes them, and the node moves the rest in steps while both halves serve (`replica/division.go`). The slowest write then took 58 ms.
Whatever reads or changes the records waits meanwhile. That needs cluster version 3.

| Option | Why not |
|---|---|
| Name the records by key | A rewind reads a suffix by time, and collection drops a prefix. |
| Let the half read its parent's until they expire | Snapshots, collection and every later split would need to know, for a whole window. |
| Copy them before the split applies | The left half must still delete them one by one, and a crash leaves copies that belong to no range. |
| Read through to the left half meanwhile | It spares repairs a few seconds, and gives every reader a second path. |

**Tests.** `TestSplitOfManySpanDeletesHoldsUpNobody` has real processes, and the tag `long`. `TestDivisionEndsWithEveryRecordInEveryHalf` and the simulator's `TestSplitOfManySpanDeletes` add restarts and further splits.
The simulator's step is two records, so its random runs reach every guard. `store/division_test.go` has those for taking a snapshot in, removing a replica, mending, and a batch that is being committed.

**Cost.** For about 10 s for each million records, the halves' repairs, previews, snapshots, collection and splits wait.

## A replica that lags

At first, a replica that was removed, or applied another split, before it had finished moved the rest at once. That was shown in one store. It was not provoked on real processes, where the figure above suggests a stall of 2 s for each million records.

**Fix.** A follower puts off the entry that splits or removes it until its division has ended, and goes on logging and voting meanwhile. One that is merely told of its removal stays, and is told again.
The other way was to keep a removed range's records past its tombstone, through restarts and a new replica of that range. That needs a new stored form.

**Cost.** For that time the follower serves no recent reads, and the new half has one replica fewer.

**Tests.** `TestLaggingReplicaDividesInStepsBeforeItsNextSplit` and `TestRemovalWaitsForTheDivision`.

**What is left.** A replica that stands for election cannot wait, and nor can a recovery. Those still move the rest at once.
