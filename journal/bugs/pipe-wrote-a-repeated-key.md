# An import from a pipe wrote a repeated key before it refused it

**Found by** a review of what [an earlier fix](import-changed-data-in-silence.md) had left.

**How it showed.** In an unsorted pipe, a key that came again over 16,384 rows later overwrote the first row. The command refused it only at the end of the input, and by then readers had seen the wrong row.

**Cause.** Distant repeats are found by a search of all the keys' hashes, and that ran once. We had blamed the format, but a pipe shows everything that is needed. Only the order of the steps was wrong.

**Fix.** Rows are held back until a search has covered them. One runs after each wave, or once the held rows are a quarter of those passed, whichever is later. All the searches together then read five times what one did. Rows beyond a wave wait in a temporary file. A sorted pipe, such as an export, needs no search and no file.

| Option | Verdict |
|---|---|
| Copy the whole pipe to a file first | The simplest, but it needs room for all of it, and nothing is written until the pipe ends. |
| Do that from the first key that is out of order | The same, for almost every table. |
| Search after every wave | It is quadratic: about 800 GB of reading for 100 million rows. |
| A filter or a table of all the hashes | Its memory grows with the rows, or on disk it needs a random write for each. |
| **Search at growing distances** | Chosen. |

**Cost.** An unsorted pipe of over 160 MiB needs room for up to a fifth of its rows in `$TMPDIR`. These are two alternating runs on a busy machine, with five million shuffled rows of 110 bytes, into one node. A thousand rows take the same CPU as before.

| | Before, s | After, s |
|---|---|---|
| With `encoding/gob`, and each search putting every hash in a map | 21.2, 18.4 | 28.2, 32.7 |
| With plain lengths, and only the new hashes in the map | 20.4, 17.2 | 24.2, 18.3 |

## A table that is cut between two rows

No fix is possible for another program's CSV or JSON Lines. What is left is byte for byte the file of a shorter table, and the reader of a pipe cannot learn how its writer ended. Ebb's own exports, Parquet and JSON arrays do show every cut, and are refused.

**Tests.** `TestPipeYieldsNoRepeatedKey`, `TestPipeDoesNotWriteADistantRepeat` and `TestOnlyAnUnsortedPipeNeedsRoomForItsRows`. `TestTableThatIsCutBetweenRowsIsNotNoticed` shows what is left.
