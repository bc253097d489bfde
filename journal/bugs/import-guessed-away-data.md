# Three guesses of an import dropped data

**Found by** an independent test of the changes for [R and pandas](import-confused-null-and-text.md) and for [folders](import-dropped-the-columns-of-folders.md). Each import exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| Under a quoted header, the region `NA` became null, even with `--type region=string` and with a bare `EU` further on. | If the first rows had no other bare text, the whole file passed for R's. | In a column that is stated to be text, `NA` is null only if the first rows quote that column's other cells. Without a type, later bare text in a column of nulls stops the import. |
| From inside `tenant=t7`, an import of `data_0.csv` lost the column. | The path was read as typed. | The absolute path is read. |
| An unnamed first column of ids was left out, with only a note. | Any digits passed for a row's number. | In the first rows it must count up from 0 or 1. Otherwise the error asks for a name. |

To keep `NA` as text under every stated type was considered. R's postcodes need `--type zip=string`, and their nulls would have become text.

**Cost.** A filtered or sorted frame of pandas or R must be written without its index, or name it. Unnamed ids that are exactly 1, 2, 3 cannot be told from R's row numbers, and are left out with a note.

**Tests.** `TestBareNAIsTextInAStatedColumnWithoutQuotes`, `TestLateBareTextAfterNAIsRefused`, `TestWorkingFolderGivesItsColumn` and `TestUnnamedColumnOfIDsIsRefused`.
