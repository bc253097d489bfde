# A pinned repair or undo is refused for a span delete that has left the window (open)

**Found by** an independent test of repairs, on a real node. It came with [the sums of span deletes](undo-overlooks-a-span-delete-elsewhere.md). No answer is wrong.

**How it shows.** A transaction puts `inv/1`, which is pinned, and deletes the prefix `cache/`, which is not. It then leaves the window.

- A repair of `inv/` that leaves `cache/` is refused, though the span delete lies wholly in the left keys.
- The undo of a plain rewind of `inv/` is refused, if another tenant's plain rewind to before the transaction has left the window too.

The refusals name the ways out: to cut, or for the repair to leave every key that is not pinned.

**Cause.** A put leaves a version that remains while it is in force. The record of a span delete is collected once no pin has any of its keys. The pinned version's sum then says that a span was deleted, and nothing says where.
What is stored looks the same as if it had been outside the left keys, or within the other tenant's rewind. There, going on would leave half a transaction in force.

**Fixes considered.** None was built.

| Idea | Why not |
|---|---|
| Overlook a missing sum once history has gone | It brings back the wrong answer that the sums removed. |
| Compare the missing sum with that of each left span | It helps only if the user leaves exactly the deleted span, and no undo. |
| Keep the records while any pin is older | One pin would hold every span delete of the cluster, without bound. |
| Store the spans in each version | They can take megabytes. A hull would take up to 8 KiB in each. |

**Tests.** `TestExpiredSpanDeleteInLeftKeysRefusesAPinnedRepair` and `TestExpiredSpanDeleteLosesAPinnedUndoToAnotherTenantsRewind` are expected to fail.
