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
