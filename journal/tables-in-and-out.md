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

Import turns Parquet into lines in a temporary file, and then runs as for any file. Reading row groups as the import's parts would save that pass. But a group can hold a gigabyte, and DuckDB writes no page index by which to seek within one.
It would also have been a second way to check, split and resume.

## A damaged footer

Pages have checksums, and the footer has none. In an export of two rows, 125 flips of one bit changed what was imported, with no error.

| Option | Verdict |
|---|---|
| A checksum of the footer, in bytes just before it | The library writes the footer, so we would have to hold back and patch its output. |
| A checksum of the library's text for the schema | A later version could word that differently, and refuse good files. |
| **List the columns again in the footer's metadata** | Chosen. A test flips every bit of a file, and each either fails the import or changes no row. |

A program that renames a column may keep the metadata, so the list counts only if the file also names Ebb as its writer. Other programs' files have no such check.

## Figures

The aim is to be as quick as JSON Lines was in release 0.5.0. [The manual](../docs/performance.md#secondary-indexes) has three runs on an idle machine.
An import with `--key` meets it, at 0.88 to 1.05 of that time. **Parquet misses it by about a tenth**: 1.01 to 1.11 on the way in, and 1.06 to 1.16 on the way out.
With a thousand rows every import takes 50 to 76 ms, and every export 39 to 52, most of which is the program's start.

My first figures, of 1.5 to 1.9 times as long, were single runs on a crowded machine, and their CSV was not sorted as the export was. A profile then showed `--key` to be level with JSON Lines already. Parquet was not.

| A million rows of eight columns. Single runs, so only the command's user CPU is given, in seconds | Before | After | The change |
|---|---|---|---|
| Decoding Parquet, on the one core that reads it | 1.04 | 0.16 | It hands out slices of pages. It had assembled rows, and copied them out of the library's buffers. |
| All of an import of Parquet | 7.1 | 2.7 | Also, the temporary file has a key, a tab and an object on each line, which is not parsed as JSON twice more. |
| An import with `--key` | 6.0 | 4.8 | A number is checked without a JSON decoder. |
| An import of JSON Lines | 6.2 | 5.7 | Plain UTF-8 passes by the transformer, and sorted keys skip the last search for repeats. The other imports gain that too. |
| An export as Parquet | 2.7 | 2.3 | Numbers of up to 18 digits pass by the decimal library, and cells go straight to their columns. |

What stands in the way:

- An import decodes the whole file before it checks it, and checks it before it writes. The decoding's 0.16 s is about the gap. Checking pages as they are decoded would be a second way to check.
- An export keeps up with the scan. But it spends 40 ms choosing types, and its last row group takes up to 70 ms on one core. Neither grows with the table. Smaller groups would be worse to read.
  It takes nearly three times the CPU of JSON Lines, so with few cores the gap is wider.

Of 119 respellings of a small CSV and of JSON objects, none crashed an import or stored a wrong amount. Those that were stored differently are left as they are, for the reasons under "A column's type", or keep the file's own order and spelling.
Three files of DuckDB, with nulls, dictionaries and row groups of 5,000 to 200,000 rows, gave the same rows before and after these changes.
