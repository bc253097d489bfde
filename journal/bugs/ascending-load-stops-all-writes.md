# A load of ascending keys stopped all writes

**Found by** the set-up of a test of a fix's memory, twice in two runs.

**How it showed.** Four callers loaded ascending keys into one node of 256 MiB, each taking the next batch of 1,000. After 1.2 million rows every write was refused with "behind with writes". The node was idle, and had compacted nothing more after three minutes.
With a quarter of the keys for each caller, 4 million rows loaded in seconds.

**Cause.** The callers' batches arrive slightly out of order, so each flush overlaps only the one before it. Level 0 becomes a staircase: each table takes a new sublevel, though no key is in more than two.
Ebb refuses writes at 24 sublevels. Pebble's `calculateL0FillFactor` goes by the depth at a key, or by 500 tables, so it saw nothing to do. Release 0.6.0 has the same rule.

**Wrong guesses.** A busy machine, a compaction that waited for the budget, and a lost place in Pebble's scheduler. No compaction was running or waiting, and the second run stopped at the same counts.

**Fix.** Once a second, upkeep compacts the top of a level 0 that has eight sublevels, if that is at least twice its depth. Pebble brings any depth under four by itself, so one of the two always has work while writes are held back.

| Not chosen | Why |
|---|---|
| Hold writes back by the depth, as Pebble compacts | A staircase could then reach 500 sublevels, and an iterator seeks in each. |
| Have Pebble compact at fewer tables | A large memtable makes about ten, so every second flush would be compacted. |
| Compact by hand only while no other compaction runs, as a first trial did | On a node with other writes, that moment might come only once they had been stopped. |

**Cost.** While level 0 has eight sublevels, the tables are listed once a second.

**Test.** `TestAscendingLoadIsCompacted`.
