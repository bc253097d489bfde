# Tables in and out

## The problem

An import took one key column and one value column, so a table of PostgreSQL first had to be turned into JSON by a query. An export had two lines that were not data: DuckDB counted 4,201 invoices of 4,199, and `\copy` into a table with a primary key failed.

## A column's type

| Option | Verdict |
|---|---|
| Judge each cell alone | No look ahead, but a column of postcodes would mix `12345` with `"01234"`, and a filter would miss some in silence. |
| Read the whole file first | Right for files, and impossible for a pipe. |
| **The first 64 KiB decide, and a later misfit is refused** | Chosen. Files are checked before anything is written, so a wrong guess costs one more run with `--type`. |

I first let any cell that was no number make its column text. Seventy-two respellings of a small file showed the harm: one `n/a`, or decimal commas, stored all the money as strings with exit code 0.
Now a column that has mostly amounts is one of numbers, so the odd cell is named. Digits with a leading zero still make it text.

Left as it is: a row of totals is a row, a date that a spreadsheet wrote as 46419 is a number, and a file that quotes every cell has no null strings.

## An export of rows only

| Where the seal could go | Verdict |
|---|---|
| A second file | A pipe has none, and a copy loses it. |
| A comment line | DuckDB's JSON reader and `\copy` have no comments. |
| A running count in every row | It does not show the end. |
| **A further member of the first and last rows** | Chosen. The writer holds one row back. |

In JSON the member has a new name. With the old one, a script that ran `grep -v ebb_export` would have dropped two rows of data in silence. CSV keeps its column's name, since the importer of 0.5.0 needs that to remove the marks before formulas. That importer then refuses the file for a missing row, which is at least loud.
An export of no rows has nothing to carry a seal, and must differ from one that failed at once. So it is white space in JSON, and renames the column in CSV.

## Parquet

The library is `parquet-go`. It adds 7.5 MB to the program's 88. Row groups of 8 MiB are filled on several cores and committed in order.

Import turns Parquet into JSON Lines in a temporary file, and then runs as for any file. Reading row groups as the import's parts would save that pass. But a group can hold a gigabyte, and DuckDB writes no page index by which to seek within one.
It would also have been a second way to check, split and resume.

## Figures

A million invoices of eight columns, on three local nodes. These are single runs on a crowded machine, so the CPU of the command says more than its time.

| | Seconds | The command's CPU seconds |
|---|---|---|
| Export as JSON Lines; CSV; Parquet | 0.5; 0.6; 0.8 | 0.9; 2.7; 3.8 |
| Import of that JSON Lines export; of the table as CSV with `--key`; of Parquet | 2.6; 4.2 and 5.0; 4.3 | 7.4; 9.8; 9.4 |

The aim was to be as quick as JSON Lines, and **these runs miss it**. JSON Lines copies each value, where the others parse or build it. The CSV also had its 50 tenants interleaved, where the export is sorted.
All three imports gave the same checksum of rows, and DuckDB's count and sum were right for each export.
