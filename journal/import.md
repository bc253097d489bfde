# Importing in waves

**Problem.** Load 3 million keys at 200,000 a second or more, from a file in any order, in bounded memory. The later of
two rows with one key must win, and a failure must say what was written.

**Decision.** Read 32 MiB of rows, sort them, keep the last row of each key, and cut the wave at range boundaries into
transactions of 256 KiB. These run in parallel; the next wave is read meanwhile, and starts when they have all committed.
No transaction needs two-phase commit, and a failure is two line numbers: all rows to one are written, none past the other.

Two designs were rejected on paper. Batches of consecutive lines span many ranges when the file is not sorted, and in
parallel they reorder duplicates. A queue for each range keeps the order, but a sorted file then has one transaction in flight.

**A file is read twice.** The first pass only checks, so a bad row or a cut-off export writes nothing. A pipe cannot be
read twice, so it gets the line numbers and the rewind command instead.

**Measurements.** 3 million rows in scattered order, 32-byte keys and 256-byte values, half of them binary, into a new
cluster of three nodes with one range. All on one 32-core machine that other work kept busy, so single runs are rough.
`go test ./cmd/ebb -run '^$' -bench RoundTrip -benchtime 1x` repeats the first table.

| Rows a second, whole command | Load average | JSON Lines | CSV |
|---|---|---|---|
| Import, parsing on one core | 45 to 87 | 124,000 | 133,000 |
| Import, parsing on up to eight | 28 to 32 | 225,000 | 253,000 |
| Export to a file, encoding on up to eight | 28 to 32 | 542,000 | 609,000 |

The loads differ, so these rows overstate the gain. The check pass alone went from 7.6 s to 1.8 s on the same 8 s of CPU.
CSV can be divided for parallel parsing because a line feed ends a row exactly when an even number of quotes precede it.

**A wrong guess.** We expected the pause between waves to be the next limit. It is not:

| Wave | In flight | Seconds | Peak memory |
|---|---|---|---|
| 32 MiB | 4 MiB | 13.1 | 220 MiB |
| 32 MiB | 8 MiB (chosen) | 11.8 and 12.5 | 250 MiB |
| 32 MiB | 16 MiB | 12.7 | 285 MiB |
| 64 MiB | 8 MiB | 12.8 | 385 MiB |

A profile of the leader showed its store loop busy for two thirds of the time, and 40% of that in filling the cache of
latest values. So waves do not overlap, which would have cost the simple account of a failure.
