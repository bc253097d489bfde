# A file of transactions was read in part, without a word

**Found by** giving `--transactions-from` 23 files as spreadsheets and shells save them.

**How it showed.** A listing of three transactions with Macintosh line ends chose one. So did three ids pasted into one row. The repair would have succeeded, and left the rest of the damage.

**Cause.** In a file without a header, each line's id was whatever followed its last tab. Nothing looked at the rest.

**Fix.** A line with several ids, or a lone carriage return, is refused. A listing's own lines may have other ids in their tags and values, and are known by starting with their id's timestamp.
Commas and semicolons now divide cells too, so a listing that was saved as CSV reads as it did before.

**Test.** `TestFilesOfTransactionIDs`.
