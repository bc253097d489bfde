# The guide's exact copy for PostgreSQL lost values

**Found by** a trial of Ebb as a billing database.

**How it showed.** An invoice with a no-break space, or with the note `net 30; -2% if early`, was NULL in PostgreSQL, and the guide's sum was 100.50 where it should have been 123.55. A negative balance made PostgreSQL refuse the file.

**Cause.** The CSV keeps formulas from spreadsheets, with a leading `'` or with base64 in another column. The guide said that PostgreSQL takes it as it is, and its test had only plain rows.

**Fix.** The guide's recipe undoes both, in keys and in values. A value that is not JSON stops it with PostgreSQL's error.

We considered guarding less. A negative number looks harmless, but a spreadsheet that divides at semicolons reads the key `-1` and the value `5+cmd…` as one formula. Line breaks and bytes need the second column in any case, so the recipe would still have to decode it. JSON Lines has that column too.

**Cost.** The recipe has two more commands.

**Test.** `TestTablesGuide` runs the recipe again in a real PostgreSQL, on rows of each kind.
