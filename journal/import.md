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

Since 0.6.0 the later row wins only with `--allow-repeats`: see [the bug](bugs/import-changed-data-in-silence.md).

## Many parts at once

**Problem.** A sorted file fed one range at a time, at about 70 MB/s however many nodes there were. On 12 nodes, an import of 740 MB had one range for 11 of its 13 s, so nine nodes did nothing.

**Decision.** The checking pass now also cuts each file into parts, notes each one's place, lowest and highest key and checksum, and samples keys.
The loader splits by the samples, and reads parts in an order that keeps them far apart. Waves overlap after all.

| Question | Chosen | Rejected |
|---|---|---|
| The later row must win | Parts whose spans overlap start in the files' order, and one waits only if it really shares a key with an earlier one that is still in memory. | Waiting whenever spans overlap, which makes a shuffled file serial. Joining overlapping parts into chains, which makes sorted shards of one table a single chain. |
| Spreading new ranges | Wait for the usual balancer. | A request to scatter. We guessed that the balancer would need 10 s. It spread 47 empty ranges evenly over 12 nodes in about one. |
| What `--resume` goes by | A list of parts in the user's cache folder, and a look at one key of each. | Only a marker row of each part in the cluster: an earlier part with the same row would pass for it. Resuming unasked: someone who imports again to overwrite changes would silently get only some rows. |
| A file that changes | Each part's rows must have the checksum that they had, and the file its size. | Checksums of blocks, which parts do not line up with. Files that are read from their start keep them. |
| Who may split | Administrators, as before. | Any writer, since ranges never merge. |

Ingesting tables would save about two thirds of the nodes' CPU, and was not tried.

**Costs.** On 12 nodes the command peaked at 839 MB, against 239 MB. A failed import of files says what share was written, and no longer up to which line.
Relaxing the garbage collector during the check is the only change aimed at that pass, which went from 5.1 to 3.6 s of CPU for a million rows.

**Where cores are the limit** it gains little. With 12 nodes and the command on eight shared cores, those 740 MB took 11.4 s against 13.0 s.

**The target, three times quicker on 12 nodes and growing with nodes, has not been shown.** The one comparison on a quiet machine gave no figure. The benchmark checked its result with a flag that the older build lacks,
which is now fixed. The new build's four loads of 1.85 GB (sorted on 3, 6 and 12 nodes, and shuffled on 12) did not end within 85 s in any of three runs, set-up included, and used only seven cores on average.
The old build's two loads on 12 nodes took 60 to 76 s in the same way. So something other than CPU may limit it, such as the one disk that all nodes shared, or the balancer, which moves ranges while they fill unevenly.
`go test ./cmd/ebb -run '^$' -bench Import/sorted -benchtime 1x` is the benchmark.

That comparison was made later, at `038e00c6`, in turn with release 0.3.0 on an idle machine, with 2.5 million sorted rows and 12 nodes. It gave 127, 160 and 135 MB/s against 72, 89 and 89, which is 1.5 times, for a third more CPU.
All twelve nodes write to one disk there. Whether that is the limit was not measured, and nor was growth with the number of nodes.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

Past a million rows, that check takes 24 bytes a row in a temporary file. In a pipe, rows that are thousands of lines apart are compared only at its end, when they may have been written.

Import checks files before it writes anything. If a row is bad, it names the file and the line, and nothing has been written. If a file changes after the check, the import stops, and writes none of the changed rows.

- With logins, it names only the keys that the user could write as the import began. A later try with wider rights needs its own rewind.

Give files rather than a pipe. The command then writes many parts of them at once, far apart among the keys. A JSON array, or a file that is not UTF-8, is written from start to end like a pipe.

Before an import of 128 MiB or more, it splits the ranges that will take the rows, and waits briefly while the cluster spreads them over its nodes.

`--resume` checks the files again, and leaves out the parts that an earlier try wrote. It needs the same rows in the same order, the same tag and cluster, and the record that the earlier try left in your cache folder, such as `~/.cache/ebb`.
Without that record it writes everything. It reads every key that it would leave out, and refuses if one has been overwritten, deleted or rewound.
