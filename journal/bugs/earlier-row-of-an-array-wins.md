# The earlier row of a JSON array could win

**Found by** a new test that imports random files of several forms with repeated keys, and compares the result with a map.

A wave is sorted by key and then by line, and the first row of each key is kept. `jq -c` and most libraries print an array on one line,
so all its rows had the same line, and the sort, which is not stable, chose among them. Five keys of 954 rows got their earlier value. Released builds have the same code.

Waves now sort by position. `TestLastRowOfAllFilesWinsAcrossResumes` fails without that.
