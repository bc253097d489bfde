# A test counted Pebble's own copies as a search's memory

**Found by** CI, which it failed.

**How it showed.** Under the race detector, `TestOldWritesThatAValueRestsOnAreFoundOrDoubted` said that a search took 38 MiB, against a limit of 20. In 24 more runs the limit was passed four times. The same search took 1, 6, 13, 19, 26 or 31 MiB.

**Cause.** The test was wrong. The detector turns on Pebble's checks, and those wrap one iterator in ten, at random, in another that copies every row. A search stacks several, and each wrapped one adds 6 MiB for 100,000 rows. A profile puts those bytes in `invalidating.(*iter).update`.

**A wrong guess.** An earlier failure was put down to a flush that was still running. Waiting for the flush left this cause in place.

**Fix.** The limit is unchanged, and applies in the run without the detector. There the searches take at most 7 MiB, in 20 runs of 20, and 56 MiB if the bound on a chain is taken out. The answers are checked in both runs.

**The search for others.** The quick tests of most packages then ran up to 41 times each, with and without the detector, on a crowded machine. None of those 5,145 runs of a package failed. Slow tests ran only once or a few times, and the simulated clusters and the black box not at all.
