# An import read every table by CSV's rules

**Found by** trying other stores' reported faults on Ebb.

**How it showed.** `sqlite3 -header -tabs` quotes nothing. A value that began with a quote swallowed the rows up to the next quote, `"paid"` lost its quotes, and `{"total":120}` could not be read at all.
A CSV file that ended in the second of three cells stored the cut value. COPY's `\n` was stored as two characters. Two joined files with their columns in different orders had keys and values swapped. All but the third exited with 0.

**Cause.** The delimiter was detected and the rest of the dialect assumed. A row needed only the cells that were used.

**Fix.** [One reader](../one-reader.md), which knows the dialects and refuses a row that two of them read differently. A row needs all its cells, and a header in any order is noticed.

**Tests.** `TestTablesOfSQLShells` and `TestWhatCouldBeReadTwoWaysIsRefused`.
