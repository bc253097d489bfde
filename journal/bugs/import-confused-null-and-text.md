# An import confused null with text, and refused the CSV of pandas and R

**Found by** a trial of Ebb as a billing database, and an independent test with other programs' files.

| How it showed | Cause | Fix |
|---|---|---|
| In a text column whose other cells looked like numbers, PostgreSQL's `''` was stored as `null`. | A program that quotes every cell writes null as `""`, so empty text passed for null in any column that had been guessed not to be text. | It is null only under a stated type. Otherwise the import stops, and gives the flag for each meaning. |
| The default CSV of pandas and R was refused, with advice about quotes. | Its first column has no name, and passed for a stray delimiter. | Row numbers there are left out, with a note. Other labels may be data, so the error asks for a name. |
| Once those files were read, R's `NA` would have been stored as text. | R writes null that way. | A bare `NA` is null if the header and the first rows have all their text in quotes. |

**What failed.** Taking `""` for null whenever the whole row is quoted does not work, since PostgreSQL's `FORCE_QUOTE *` writes real empty text that way.
The first rule for `NA` looked only at the header. Some programs quote the header and no other text, and Namibia's code would have become null.

**Cost.** A file that quotes every cell needs `--type` for each column of numbers that has nulls.

**Tests.** `TestEmptyTextIsNullOnlyUnderAStatedType` and `TestDefaultsOfPandasAndR`. One file of `TestRowsBecomeDocuments` had `""` for a null among numbers. It has a bare empty cell now, and the first test has the quoted one.
