# An import still guessed at line ends

**Found by** an independent test of [the first fix](import-changed-data-in-silence.md), which had left the first two on purpose.

| How it showed | Cause | Fix |
|---|---|---|
| CSV that was cut inside its last value was stored, with a note and exit code 0. | CSV may end without a line end. | It is refused, like every other table. |
| `sqlite3` in `.mode csv` ends its rows in CRLF and leaves cells alone. A CRLF inside a value became LF. | It was taken for a converted line end. | It is refused, and kept with `--input-format csv`. |
| `sqlite3 -tabs` prints a value that ends in a line feed as a row and a blank line. The line feed was lost. | Blank lines were skipped. | One is refused if the table may be plain and the value is its first or last column. |
| In `copy` without a header, a carriage return that ended the first value was dropped. | The first row said what a line end is. | A later row without one is refused. |

These narrower rules for CSV were weighed on paper.

| Option | Verdict |
|---|---|
| Accept a last cell that ends in a quote | That may be the first of a doubled quote, and JSON in a cell is full of those. |
| Accept it if the rows end in CRLF, as a spreadsheet's do | So do those of `sqlite3` and of Python's `csv`. |
| Refuse it only in a pipe | A full disk cuts a file too. |

**Cost.** A whole sheet that was saved without a last line end needs one, or `--no-verify`. The error says so.

**Tests.** `TestRowIsReadAsExportedOrItsLineIsNamed`. Tables in four tests of other things got their last line end, and one that cuts its last character passes `NoVerify`.
