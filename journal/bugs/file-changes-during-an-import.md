# An import did not notice that its file had changed

**Found by** trying other stores' reported faults on Ebb.

**How it showed.** A file of 200,000 rows passed the check and was then shortened. The import wrote 158,417 rows, the last with a third of its value, and exited with 0.

**Cause.** The file was read twice, and the readings were never compared.

**Fix.** The first reading keeps a checksum of each MiB, and the second compares a block before it parses any of it. The import stops there, with exit code 7 if it has written rows.

**Not built.** Comparing the count and the checksum of the rows at the end is less code, but by then the cut row has been written. The file's size and time miss an edit within one tick of the clock.

**Test.** `TestASecondReadingGivesOnlyWhatWasChecked`.
