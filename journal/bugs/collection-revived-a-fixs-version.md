# Collection revived a fix's version

**Found by** the model of repairs, at seed 12, once its random stream had shifted. No release had it.

**How it showed.** A deleted key held the value that an earlier fix had given it.

**Cause.** A pass of collection stopped within the key. The fix then settled, which stored its version above the place where the pass went on. The pass deleted the rest, and last the deletion that hid them all.

**Fix.** A pass keeps the deletion if anything lies between that and its place. The next pass takes both.

**Test.** Only that seed of `TestRepairsEqualTheEagerModel`.
