# A resumed import could leave out rows that were not there

**Found by** reading what `--resume` takes on trust, and then stopping imports with a freeze on a real cluster. None of this was released. In the first two cases the command said that it had imported every row.

| What happened | Cause | Now |
|---|---|---|
| A try was rewound, and something else then wrote the one key that is read of a part. The part's other rows stayed missing. The values of another import stayed in the same way. | Any later write passed for the import's own. | The key must have the import's tag, and a value that the files give it. |
| A file was sorted again, so that the other of two rows with one key came last. The old winner stayed. | The record was named by sums of the rows' hashes, which ignore order. | Its name also has a checksum of the order. |
| `import common.csv a.csv` and `import common.csv b.csv` got tags that began alike, so the rewind for all tries of one also chose the other's writes. | The first wave ended with the first file. | It goes on through the files until it is full. |

Comparing tags alone was the first idea, but a nightly job gives all its imports one tag. Comparing with the part's own row alone would refuse an import whose later parts repeat the key.
So a value that differs is sought in the files, which costs another reading only then.

The price is that a program's write to one of the keys that are read gets `--resume` refused. Importing everything again is slower, but right.

`TestResumeLeavesOutOnlyWhatIsThere` and `TestImportsThatShareASmallFirstFileShareNoTag` fail without the fixes.
