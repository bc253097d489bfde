# A column that is stated to be text can keep R's NA (open)

**Found by** an independent test of imports.

**How it shows.** With `--type zip=string`, one file's bare `NA` is null and another's is text, if the second has no quoted cell in that column's first rows.

**Cause.** `keepsNA` goes by each file's first rows, and a later quoted cell does not stop the import.

**Not fixed yet.** No attempt has been built. To try: stop at a quoted cell once a bare `NA` was kept in that column, in any file of the import.

**Test.** `TestStatedColumnThatBeginsWithNAKeepsItAsText` is expected to fail.
