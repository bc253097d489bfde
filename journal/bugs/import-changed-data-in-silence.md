# An import changed data in silence

**Found by** an independent test with 195 exports of `psql` and `sqlite3`, and by a trial of Ebb as a billing database.

In each case the command chose one of two readings, and exited with 0. It now stores what was exported, or stops and names the line.

| How it showed | Cause | Fix |
|---|---|---|
| A pipe ended inside a row of `COPY`, and `120` was stored for `120000`. | The input's end passed for a row's end. | A last row without a line end is refused, in every table format but CSV. |
| Three tenants' invoice 1 gave "Imported 3 rows" and one key. | The later row won, as documented. | A repeat is refused, unless `--allow-repeats` is given. |
| A value lost its last carriage return in `psql -A`. | Every CR before a line feed was trimmed. | The header's line end says what a line end is. Any other CR there is refused. |
| `\copy` of `row_to_json` stored `\n` for a line feed. | JSON with doubled backslashes is mostly still JSON. | A row is refused if undoing `COPY`'s escapes gives another valid row, until the format is named. `copy` now reads such lines. |
| A CRLF inside a quoted cell of `psql --csv` became LF, as documented. | Package `csv` drops it. | It is put back if the rows end in LF. |

Keeping the carriage return in place of refusing it would have stored one after half the values of a file with mixed line ends.

## Finding repeats

| Option | Verdict |
|---|---|
| Compare within each wave, and the waves in memory | Free, but it misses rows that are over about 100 MB apart. |
| Write each row only if its key is absent | It would refuse an import over existing keys, and any second try. |
| A set of all keys in memory | About 50 bytes a row, in a command whose memory was bounded. |
| A set of a million hashes, spilled whole to a temporary file | Built (`edb6a52f`). It finds a repeat sooner, but each row misses the processor's cache, under one lock. |
| **A set of 16,384 hashes, and 256 buckets that spill** | Chosen. It takes 24 bytes a row on disk, and one bucket in memory. |

These are three runs each of `import --dry-run` on 3 million shuffled rows, alternating with `--allow-repeats`, on a busy machine.

| | CPU | Without the search | Peak memory |
|---|---|---|---|
| The large set | 9.1 to 9.7 s | 3.3 to 4.6 s | 560 to 590 MB |
| The small set | 4.0 to 5.4 s | 2.7 to 3.4 s | 430 to 440 MB, against 330 to 370 |

## Left

- No format but Ebb's own, and psql's with its count, shows a cut between two rows.
- Without quoting, a value that has a line feed and then a delimiter reads as two rows. Only psql's count shows that.
- A pipe's repeat that is over about 16,000 rows from the first is found at the end, when it may have been written. The command then prints the rewind. That has [since been fixed](pipe-wrote-a-repeated-key.md).

**Tests.** `TestRowIsReadAsExportedOrItsLineIsNamed`, `TestRepeatedKeyIsFoundHoweverFarApart` and `TestImportOfSeveralFiles`. Five tests that repeat keys on purpose now pass the flag, and one table of a test of UTF-16 got its last line end.

A second round closed [the gaps in CSV and two more](import-still-guessed-at-line-ends.md).

**Second reader.** As strict as before. Each test that gained `--allow-repeats` repeats keys on purpose and keeps all its assertions, and the refusal without the flag has its own.
