# A load of ascending keys stops all writes (open)

**Found by** the set-up of a test of a fix's memory, twice in two runs.

**How it shows.** Four callers load ascending keys into one node of 256 MiB, each taking the next batch of 1,000. After 1.2 million rows every write is refused with "behind with writes". The node is idle, and had compacted nothing more after three minutes.
With a quarter of the keys for each caller, 4 million rows load in seconds.

**Cause.** The callers' batches arrive slightly out of order, so each flush overlaps only the one before it. Level 0 becomes a staircase: each table takes a new sublevel, though no key is in more than two.
Ebb refuses writes at 24 sublevels. Pebble compacts by the depth at a key, or at 500 tables, so it sees nothing to do. Release 0.6.0 has the same rule.

**Wrong guesses.** A busy machine, a compaction that waited for the budget, and a lost place in Pebble's scheduler. No compaction was running or waiting, and the second run stopped at the same counts.

**Tried, and not yet in.** The engine's upkeep can compact level 0 by hand, a table at a time, when it has many sublevels, its fill factor is under 1 and no compaction runs. With that, the same load wrote 4 million rows in 21 s. That was one run, and it changes when every node compacts, so it waits for the simulator and the benchmarks.

**Test.** `TestAscendingLoadStopsWritesWithNothingToCompact` is expected to fail.
