# Parquet changed some odd values in silence

**Found by** testing with files that DuckDB wrote and an export of over 8 MiB.

**How it showed.** An import stored the time `24:00:00` as `00:00:00`, and an infinite timestamp in nanoseconds as a day in 2262 or 1677.
An export wrote the string `"1234"` as the number 1234, if the first rows had made its column one of numbers. Among the first rows, the same string made the column `json`.

**Cause.** A time of day was printed as the clock of a moment, and infinity was recognized only by its year. The reading of amounts in strings, which a stated type needs, also applied to a type that had been guessed.

**Fix.** The end of the day is kept, and infinity is refused in every unit. A string in a guessed column of numbers stops the export, which names its row.

**Tests.** `TestTimesAtTheirLimits` and `TestRowThatDoesNotFitIsNamed`. The latter had allowed the string. `TestStatedTypeReadsNumbersFromStrings` has that case now.
