# One reader for imports and lists of keys

## The problem

Key lists guessed between a table and a listing, and four fixes in a row had each added a guess or a refusal. They still took a table headed `id` for keys, and refused a single column headed `key`.
Import read tabs by CSV's rules, and so lost rows of `sqlite3 -tabs`. In both, the user could not say what a file was.

## Quotes and backslashes

| Option | Result |
|---|---|
| Tabs always mean no quoting | Wrong for a spreadsheet's text files, which quote cells. |
| Infer the dialect from the whole file | A pipe cannot be read twice, and a row's meaning would depend on other rows. |
| Always demand a flag | Nearly all files read the same in every dialect. |
| **Read a row if every dialect that could have written it agrees** | Chosen. `{"total":120}` is no valid CSV cell and `C:\dir` no output of COPY, so both are read. `"paid"` and `a\nb` need the flag. |

The cost is that a spreadsheet's tab-separated file with a quoted key or value, which used to be read, now needs `--input-format csv`.
Padded tables lose the spaces around a cell. That cannot matter to a key, which may not have any, so lists read them unasked and imports only with the flag.

## A table or a list

No rule about the text can tell `id,reason` from a key, since Ebb prints keys such as `acct|1|email` bare.

| Option | Result |
|---|---|
| Quote every listed key that has a delimiter, and refuse bare ones | It changes what `scan` prints for ordinary keys, which scripts parse. |
| Know more names, such as `id` | One more guess. |
| **Ask the cluster whether the keys exist** | Chosen. It also catches a wrong column, a missing prefix and a wrong cluster. It only ever warns or refuses, so the data never changes what a file means. |

The lookup is a scan without values, 1,000 keys to a request. Only the keys that it misses are asked for a deletion, since a list of deleted keys is a usual thing to rewind.
Each request gets two seconds, because the past can be read while the present cannot.

## What it was tried on

The files in `internal/ui/bulk/testdata/sql` are real output of psql and sqlite3 in 16 modes. `sqlite3 -line` and `-quote` are refused for lacking a header. Output of mysql was not tried.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

| `--input-format` | Written by | Notes |
|---|---|---|
| `jsonl` | `ebb export`, `--json`, `jq -c` | A value that is not a string is stored as its JSON text. `null` is refused. |
| `json` | `sqlite3 -json`, `json_agg` | One array of objects or, for a list of keys, of strings. |
| `csv` | Spreadsheets, `psql --csv`, `sqlite3 -csv` | Cells may be quoted. If the rows end in CRLF, one inside a key or a value needs the flag, which keeps it. |
| `plain` | `sqlite3 -tabs`, `psql -A` | Quotes and backslashes are ordinary text. |
| `copy` | PostgreSQL's `COPY`, `mysql -B` | Backslashes are escapes. `\N` is refused. It also reads a copy of `row_to_json`, whose backslashes are doubled. |
| `aligned` | `psql`; `sqlite3 -box`, `-table`, `-markdown` or `-column` | Padding hides any spaces around a value, so an import needs the flag. |
| `list` | `ebb scan`, `ebb diff`, an editor | Keys only: each line up to its first tab. |

A table divided by commas or semicolons is CSV. One divided by tabs or `|` could be `csv`, `plain` or `copy`, so it needs the flag if a key or a value starts
with a quote, or has a backslash that could be an escape.
JSON needs it if a key or a value could have had its backslashes doubled by `COPY`, as `"C:\\new"` could. Ebb's exports never do.
Most shells print NULL as an empty cell or as the word, and Ebb cannot tell that from text.

A header may lie below up to 19 lines of titles. A line there could be a row, as after `sort`, if it has as many cells as the header, or those that are read and no space in its key. The file is then refused.
Blank rows are skipped, unless the table may be `plain` and its first or last column is the value, where a blank line could be that value's line feed. psql's `(12 rows)` is checked against the rows read.

Outside CSV, it also refuses a carriage return at the end of a value, unless the header's line ends in one too. For a table from Windows that has no header, pass `--input-format csv` or `copy`.

Ebb refuses a row with fewer cells than the header, a second header, and a key that has a space at either end or an invisible character.
If such a key is meant, give it in JSON, in `key_base64`, or in a list in double quotes.

A file with no `key` column is taken for a list, unless a flag says that it is a table. Any line is a valid key, so the command then looks the keys up
and says how many have neither a value nor any history. It refuses the file in two cases, unless you add `--no-verify`:

- No key exists, and most lines have a comma, a semicolon or a bar. That is most likely a table, which needs `--key-column` or `--columns`.
- No key exists, and the command is `freeze add`, which would otherwise seem to have stopped the writes.

`split` and `init` look nothing up, since a range can start at any key. Ebb's own listings quote any key that could pass for a header or for JSON, so they always read back.
