# An import of Parquet stored other numbers than the file had

**Found by** comparing imports with their sources, for random values of every type under each encoding. With DuckDB 1.5.1's `parquet_version v2`, an INTEGER column of -1, 2147483647, -1 and 5 was stored as -1, -2147483648, 0 and 6, and the import reported success. Hashes and random ids are such columns. Release 0.6.0 has this bug.

**Cause.** DuckDB takes the differences of 32-bit numbers in 64 bits, so a block of them can be 33 bits wide. The format wants them to wrap. pyarrow refused such a file. The Go library unpacks it into 32 bits with no check.

| Option | Outcome |
|---|---|
| Decode such pages in 64 bits | It would be exact, but the library lets no standard encoding be replaced. |
| Refuse every 32-bit column that has deltas | That is most of DuckDB's v2 files, which are read rightly. |
| **Refuse DuckDB's if their least and greatest lie 2^31 or more apart** | Chosen. Nearer numbers cannot need 33 bits. The message says to write v1, or cast to BIGINT. |

A page of DuckDB's unsigned numbers that begins at 2^31 or above is refused by the library, and was called damaged. It now gets the same message.
The rule was then tried on 180 of DuckDB's files, with 15 kinds of column in both versions. Twelve were refused, all for this cause, and the rest were exact. Version 0.34.3 of the library still does not check the width.

**Left.** The check knows only this writer.

**Tests.** `TestDeltasOfDuckDBAreReadOrRefused` and `TestSoundFileIsRefusedWithItsCause`.
