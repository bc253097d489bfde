# Repairs of large values passed a node's memory

**Found by** an independent test at the limits of data and memory.

**How it showed.** A rewind by tag of 160 values of 3 MB, and its undos, took a node of 256 MiB to between 430 and 560.

**Causes.** Heap profiles showed two of about the same size, and the report had only the first.

- A version's header is stored with its value, so a page that judges a chain loads each value whole. Pebble's iterator keeps the last that it read of each of five files, and sixteen pages ran at once.
- A step of settling commits several batches in a row, and looks only afterwards whether the engine is flooded. Each was meant to have 128 KiB, but had a whole value. Such a batch also takes a new memtable. Together they held 230 MB.

| Fix | Peak, MiB |
|---|---|
| None | 564 |
| A page takes room for eight values before it loads its first large one. If the node's other pages have that room, it is refused as overloaded, and asked again. | 403 |
| A batch with a large value ends its step of settling. Settling had meanwhile also been paced by the disk. | 276 |

Each figure is from one run. [An undo of puts](../an-undo-reads-the-index.md) now loads no values at all.

**What was not done.** Pebble cannot read part of a value, so to spare the loading would take a format that stores the header apart. Waiting for room would hold a worker and a seat, which the page that has the room may need.

**Cost.** On a small node only one or two ranges of such values are read at a time, and a refused page has read its earlier keys for nothing. The peak is still 8% over `--memory`, within the quarter that the test allows. The pages of fixes take no such room.

**Long chains.** The same report had previews of four keys of 800,000 versions at 430 and 491 MiB. That no longer shows, in one run of each case. With one bad write beneath good ones, the node peaked at 209 MiB. With all of them bad, a rewind's preview took it to 256, and a revert's was refused with its limit.

**Tests.** `TestPreviewsBeneathManyGoodWritesKeepToTheMemory` and `TestPreviewsOfManyBadWritesToOneKeyKeepToTheMemory` have the tag `long`, as has `TestRepairOfLargeValuesKeepsToTheMemory`. `TestPassesShareTheRoomForLargeValues` is the unit test.
