# A column that was stated to be text kept R's NA

**Found by** an independent test of imports.

**How it showed.** With `--type zip=string`, one file's bare `NA` was null and another's was text, if the second had no quoted cell in that column's first rows.

**Cause.** Each column of each file decided by itself, and a later quoted cell did not stop the import.

**Fix.** A quoted cell in any column of the first rows shows that the file's writer quotes text, so its bare `NA` is null. If those rows quote nothing, `NA` is text in a stated column, as before. The import then stops if any row of any of its files has quotes that it does not need.

**Not chosen.** Letting one file's quotes decide for the next would turn Namibia into null without a word, if another program wrote that one.

**What no rule can tell.** A file with a quoted header, and only numbers and `NA` in its rows, is the same bytes whichever is meant. There `--type` decides, and a note says so.

**Tests.** `TestBareNAIsTextInAStatedColumnWithoutQuotes` and `TestNAIsNeverTextInOnePlaceAndNullInAnother`.
