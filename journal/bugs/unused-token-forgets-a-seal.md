# An unused token let a restored node forget its seal

**Found by** checking the fix for [an older `epoch` file](part-of-a-folder-goes-back.md) against a whole old disk, and then in the simulator.

**How it showed.** A write was acknowledged in an epoch that had ended, so its timestamp could be below that of an earlier write.

1. Of nodes A, B and C, B stops cleanly and its folder is copied. A holds the tokens of some ranges, and C those of the rest.
2. C is cut off. B starts, and A vouches for its replica of the meta range.
3. A fourth node joins, and A and B end the small epoch.
4. B goes back to the copy, and now reaches only C. C has seen no life in between, so it vouches, and the two write.

**Cause.** Ending a small epoch takes only two seals, because a node on an old disk must recall from the other sealed node. The model assumed that too. But a token replaces the recall, and it shows only that *that replica* has done nothing since.

**Fix.** A keeper of a small epoch is unfit, and so cannot be sealed, until all its replicas have been admitted. By then it has met every holder. The small epoch goes on meanwhile, so the ranges that have a quorum still take writes.

**Considered.** One holder for all of a node's replicas would also do, but the death of that one would then hold up every range and not half of them.

**Test.** `TestSealIsNotForgottenWithATokenThatWasNeverUsed`. The model of growth still has no tokens.
