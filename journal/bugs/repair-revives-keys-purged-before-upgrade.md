# After an upgrade, a repair revived keys that a good span delete had purged

**Found by** an independent test of upgrades and the operator's tools.

**How it showed.** Under the first release a bad write deleted `k/a`, and a good one then deleted the prefix `k/`. After the upgrade, a repair of the bad write revived `k/a`, and reported no conflict.

**Cause.** Format 1 kept only the deletions of the keys that a span delete found. The planner took the lack of a record for the lack of a span delete.

**Options.**

| Option | Why not |
|---|---|
| Refuse to take back any deletion of format 1 | It is the only choice that is never wrong, and was my first. But bringing back what a bad deploy deleted is the commonest repair, the release before does it, and the test of stored folders demands it. |
| Refuse if any later deletion stays, anywhere | One queue in the cluster would make that the same. |
| **Refuse if one stays in the same gap** | Chosen. |

**Fix.** A span delete cannot have passed a key that existed throughout and was not written. Such keys divide the others into gaps. For each key that would be revived, the planner reads outwards to the ends of its gap, across ranges and beyond the spans.
It refuses if it finds a later deletion by a client that the rewind does not take back. It remembers those that are taken back, since a late write can still keep one.

**What remains.** A span delete that found no key at all stored nothing, so no reading can find it. A preview warns whenever it revives a key from a deletion of format 1, with `cut` too.
The history leaves the same bytes with that span delete and without it, so only refusing every such repair could cover it. The way past that refusal would be `cut`, which revives the same key and also halves transactions.
A plain delete of a neighbour cannot be told from a span delete, and is refused alike.

**Cost.** Two more round trips for each gap, one after another, only for a repair that revives keys from before the upgrade.

**Tests.** `TestRepairIsRefusedWhereFormat1SaysTooLittle`, `TestALateWriteCanKeepADeletionOfFormat1`.

**Closed** by [asking for consent](../old-history.md): a filtered rewind or an undo that reaches this history is refused unless it accepts the risk. `TestUnfinishedWorkOpensWhole` tests that on release 0.1.0's folders.
