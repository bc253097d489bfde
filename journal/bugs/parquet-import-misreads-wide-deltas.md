# An import of Parquet stored other numbers than the file had

**Found by** comparing imports with their sources, for random values of every type under each encoding. With DuckDB 1.5.1's `parquet_version v2`, an INTEGER column of -1, 2147483647, -1 and 5 was stored as -1, -2147483648, 0 and 6, and the import reported success. Hashes and random ids are such columns. No release had the import.

**Cause.** DuckDB takes the differences of 32-bit numbers in 64 bits, so a block of them can be 33 bits wide. The format wants them to wrap. pyarrow refused such a file. The Go library unpacks it into 32 bits with no check.

| Option | Outcome |
|---|---|
| Decode such pages in 64 bits | It would be exact, but the library lets no standard encoding be replaced. |
| Refuse every 32-bit column that has deltas | That is most of DuckDB's v2 files, which are read rightly. |
| **Refuse DuckDB's if their least and greatest lie 2^31 or more apart** | Chosen. Nearer numbers cannot need 33 bits. The message says to write v1, or cast to BIGINT. |

**Left.** The check knows only this writer. A page of its unsigned numbers that begins above 2^31 is refused by the library, and is called damaged.

**Test.** `TestDeltasOfDuckDBAreReadOrRefused`.
