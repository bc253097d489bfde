# Tables' metadata has no share of `--memory` (suspected)

**Found by** reading. Pebble keeps a record of every table in memory, and no share of `--memory` bounds those.

**What was tried.** A store of 5,000 tables was opened, and the heap measured. A table took 1.0 KiB with keys of 32 bytes, and 9.0 KiB with keys of 4 KiB.
That is in Go's heap, so the collector's limit counts it, and the block cache gives up to half of its room for it.

Tables grow with `--memory`: at most 4 to 5 MiB on a node of 256 MiB, and 36 MiB or more on one of 2 GiB. So a TB on disk takes about 250 MiB on the first and 30 on the second, and nine times that with the longest keys.
By that estimate the smallest node passes its limit at some hundreds of GB, or some tens with such keys. No node that large was run, so there is no test. The manual gives the figures.
