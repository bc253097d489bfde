# A feed listed erased values after it had told of their erasure

**Found by** an independent test of feeds.

**How it showed.** One node was cut off from the others, so an erasure waited for it. A feed that was catching up printed `erased`, then 22 of those keys with their values, and no second notice. Its consumer kept them for good.

**Cause.** Each old window goes to any replica, and the cut-off node had not heard of the erasure. The reader left out later notices as repeats.

**Fix.** The reader remembers every key that it has told of, and leaves those keys' versions out. A resumed feed has forgotten them, and is told again as it passes the erasure's time.

**Cost.** One search of the erased spans for each write.

**Test.** `TestNoKeyFollowsTheNoticeOfItsErasure`.
