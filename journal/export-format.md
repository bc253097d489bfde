# An export that cannot pass for whole

**Problem.** A file of JSON lines or CSV rows that is cut at a line's end looks complete. The exit code of `export`
does not help whoever is handed the file a week later, nor a pipeline that ignores it. The same file has to be safe in a
spreadsheet and come back byte for byte.

**Decision.** The first line says that the file is an export; the last has the row count and a checksum.

- An end mark alone is not enough. Import must accept plain files, which have none, so a cut export would pass as one
  of those. The mark that demands a seal has to be at the start, where a cut cannot remove it. In CSV it is a column of
  the header, so the file stays a rectangle. A file with no rows at all is refused for the same reason.
- A second file with the checksum was rejected without trying it: it does not go through a pipe.
- The checksum is a sum of one hash for each row, over the decoded key and value. So it survives sorting, joining two
  exports, and a spreadsheet's change of quoting, delimiter or line ends. It does notice `007` saved as `7`.
- `TestEveryCutIsNoticed` cuts a file at every byte.

**Formulas.** A leading apostrophe makes a cell text. Import strips one only from files with the export column, since
in anyone else's file an apostrophe is data. Two cases are easy to miss:

- A spreadsheet set to semicolons divides `a;=1` inside our quotes. Such values go in base64.
- Base64 itself can start with `+`: the byte 0xF8 is `+A==`. The first version missed this, and so did a random test,
  even with that byte added to its alphabet. The test now tries every string of three awkward pieces, and fails without the fix.

**Libraries.** `encoding/csv` turns CRLF inside a cell into LF, so line breaks are exported as base64. `encoding/json`
replaces invalid UTF-8 and lone surrogates with U+FFFD and takes the last of two equal members, each a silent change of
data, so import reads with `jsontext`, which refuses all three. JSON also allows the C1 controls bare, and terminals
obey them, so Ebb's JSON escapes them.

**What failed.** `bufio.Scanner` behind the 4 KiB reads of a text decoder searches a long line from its start after each
read. The package's tests, which include a 24 MiB line, took 7.6 s; with `ReadSlice` they take 2.0 s.

**Files as people save them.** We ran 90 altered copies of two small files (byte order marks, UTF-16, semicolons, title
rows, blank rows and so on) through the reader. None was misread or crashed it. Two ordinary forms are refused with a message, on purpose:
lone carriage returns as line ends, and a space after each comma, where nobody can tell whether the space is part of the value.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

An export is one snapshot, in JSON Lines or, with `--format csv`, in CSV. Every line is a row of data, but for the header of CSV. The first marks it as an export, and the last also has a row count and a checksum.
Tables covers Parquet, and imports of whole rows.

```
{"ebb_seal":"begin","as_of":"1799157660000000","key":"invoice/41","value":"open","at":"1799157601234567"}
{"key":"invoice/42","value":"paid","at":"1799157612345678"}
{"ebb_seal":"end: 3 rows / checksum 6d4f0c2a9b1e7735 / as of 1799157660000000","as_of":"1799157660000000","key":"invoice/43","value":"open","at":"1799157623456789"}
```

An export of no rows is a line with only a tab, or a header that ends in `ebb_export_of_no_rows`.

Import refuses an export that is cut off or changed, unless given `--no-verify`. Sorting the rows is not a change, if the header of CSV stays on top.
With `-o`, the file appears only when it is whole, and only its owner can read it. A stream such as `/dev/stdout` is added to.

CSV has the columns `key`, `value`, `key_base64`, `value_base64`, `at` and `ebb_export`. A cell that a spreadsheet would
run as a formula gets a leading `'`, which import removes again from exports only. Binary data, line breaks and text such
as `;=` go in the base64 columns.
