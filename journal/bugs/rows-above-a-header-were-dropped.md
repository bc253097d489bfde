# Rows above a header passed for a title

**Found by** an independent test with ordinary files.

**How it showed.** `sort` moves a table's header down among its rows. An import then wrote 5 of 20 rows, a freeze left 15 keys writable, and a rewind took back 2 of 4 transactions. All exited with 0.
The same test found tables of ids that the manual allows and the command refused, with advice to pass flags that it ignored.

**Cause.** Up to 19 lines above a header counted as a title, whatever they held. The reader of ids was given neither the flags nor a place for its notes, and took a file for headerless only if it began with a digit.

**Fix.** A line above the header is refused if it has enough cells to be a row, or in a file of transactions if it has an id. A file of transactions has no header if its first line has an id, and takes the flags that describe a file.

An independent test of the fix still lost rows that lacked their last cell, and keys that were joined in front of a table. So a line also counts if it reaches the columns that are read, and its key has no space.
Asking whether the line parses as a row was not enough: a row with a stray comma would still have been dropped. Using such lines as rows would import titles.

**Cost.** A spreadsheet pads a title with empty cells, which makes it a row with an empty value. Such a file is now refused, and the message says to delete the title. So is a title above a single column of keys. Two cases in the older tests were of these kinds, and now have titles that could not be rows.

**Tests.** `TestNoRowPassesForATitle`, `TestFilesOfTransactionIDs` and `TestFlagsDescribeAFileOfTransactionIDs`.
