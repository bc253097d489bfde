# A freeze refused a transaction for a write that it would not make

**Found by** an independent check of a record of clients' requests against the promises.

**How it showed.** With `z/` frozen, `if-value a/state open put a/x 1 else put z/x 1` was refused though its condition held. A transaction whose condition failed was called frozen too.
With both keys in one range each got the right answer, so it depended on where ranges were split.

**Cause.** A prepared range does not know which branch will be taken, and refused the whole prepare if a freeze chose a write in either.

**Fix.** The refusal becomes that branch's effect, as the error of an add on text does, and the branch's writes stay out of the lock. The home reports it only if it takes that branch.
A group's prepare evaluates nothing, so a member that it refuses runs again alone if it has a condition or an else. One with neither is still refused at once, without a lock, which keeps a frozen deploy's retries cheap.

**Cost.** A conditional transaction across ranges that meets a freeze takes one more round, and a lock, before it is refused.

**Test.** `TestFreezeJudgesOnlyTheBranchTaken`.
