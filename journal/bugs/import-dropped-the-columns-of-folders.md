# An import dropped the columns that a table keeps outside its files

**Found by** an independent test with other programs' files.

**How it showed.** DuckDB's `PARTITION_BY (tenant)` writes `tenant=t7/data_0.parquet`, and leaves the column out of the file. The import stored rows without a tenant, and exited with 0. Partitioned CSV and JSON lost it too.
A search for the same mistake found that pandas saves a named index of evenly spaced numbers as two bounds in the footer. That column was lost as well.

**Cause.** Only the rows were read.

**Fix.** The folders that directly hold a file give their columns to each row that lacks them, in every format, and a key may use them. A note names each. The file of pandas is refused, with the argument that makes it write the column.

| Question | Answer |
|---|---|
| Refuse, or add the column? | Add it. To refuse needs the same test in each format, and leaves Spark's users with no way in. |
| Which folders? | The unbroken run above the file. DuckDB takes any in the path, so `/data/env=prod/dump/` would give every row a column. |
| Which type? | The first that all the files' values have, or the stated one. Judged file by file, `month=09` would be text and `month=10` a number. |
| Is `tenant=NULL` null? | We first took it so, as earlier versions of DuckDB meant it. Version 1.5 writes that for the word, so it is refused until the user says. |
| Ebb's own Parquet? | It gets none, so an export that is kept in `day=2027-01-10/` comes back as it was. |

**Cost.** Only rows in such folders are copied once more.

**Tests.** `TestFoldersGiveTheirColumns`, `TestFolderYieldsToTheFileAndToAStatedType`, `TestFolderNamedNULLIsNotGuessed` and `TestSoundFileIsRefusedWithItsCause`.
