# Scattered deletes on a full disk freed nothing

**Found by** an independent model's test of the core.

**How it showed.** Another program filled a node's disk. Keys were deleted in random order until that was refused, and the retention was lowered. No room came back, and every compaction failed at its floor. A restart did not help. Freeing space did, and nothing was lost.

**Cause.** Deletes are taken down to 64 MiB above the floor of compactions, and Pebble sizes a compaction of level 0 with no regard for the room. A log of each compaction showed three things.

- A flush of scattered deletes makes wide tables, which pull in all that they overlap. Compactions of 80 to 160 MiB failed, and were tried for ever.
- We had blamed the level below. But keys that were loaded in order had left 650 MiB in level 0 itself, where tables that do not overlap may stay.
- While one compaction ran, Pebble began a second, of 600 MiB within level 0. That took the room from a first that would have fitted.

**Fix,** in `mvcc/narrow.go`.

- A disk that is short divides its keys into at most 64 shares, and ends every new table at their borders.
- Once a compaction has found no room, they run one at a time until the disk is no longer short. Pebble is told of only the room above the floor.
- A compaction that fails all the same is cut in two, as often as it takes. Removing the span of a key that cannot exist makes Pebble divide the tables there, without writing any. This is for tables from before the disk was short.

That passed with 1 GB of data, and failed with 3 GB: the last level then had tables of up to 128 MiB, and a cut within one frees nothing.
So tables now aim at no more than 32 MiB until the reserve has grown, and a compaction that cannot be cut may use three quarters of the floor.

| Option | Why not |
|---|---|
| Refuse deletes while compactions find no room | The compaction that does not fit is already due by then. |
| Stop all deletes at half a reserve | A disk that another program has filled starts there, and would take none. |
| Only cut | A table that is cut keeps its file until all its parts are compacted, so the deletes could be on disk twice. |
| Always end tables at borders | Every flush of a sound node would make up to 64 files. |

None of those was built.

**Tests.** `TestShortDiskFlushesNoWideTables`, `TestCompactionThatIsWiderThanTheRoomIsCut`, `TestCompactionThatCannotBeCutUsesSomeOfTheFloor`, `TestCutsChangeNothingThatIsStored` and, with the tag `long`, `TestScatteredDeletesOnAFullDiskFreeSpace`.
That failed in two runs of two before. With 1 GB it passed in seven of seven after, on nodes of 256 MiB to 4 GiB, with keys of 900 and 4,000 bytes that were loaded in order or scattered. With 3 GB it passed in the one run that ended after the last change.

**Cost.** A flush on a short disk makes up to 64 more files. A table that is cut gives back its room only once both parts have been compacted.
A node with much memory and data has two to four times as many tables, which was not benchmarked.
A compaction still needs room for one table of the level that it writes to, and those that release 0.4.0 wrote can be larger.
