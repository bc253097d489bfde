# Imported times sorted wrongly

**Found by** an independent test with other programs' files.

**How it showed.** Five events of one second were imported from Parquet with their times as keys, and came back in the order 4, 3, 2, 1, 5. A lookup of those after the first found one of four.

**Cause.** Trailing zeros were dropped. `Z` sorts after the point and after every digit, so `00Z` followed `00.1Z`, and that followed `00.15Z`. A time without a zone had the same fault before a slash in a key.

**Fix.** Every timestamp and time of day has nine decimal places. The places of the file's unit would be shorter, but one table's files can differ in that: pandas counts nanoseconds where DuckDB counts microseconds. One moment would then have had two keys.

**Cost.** Up to ten bytes for each time. A key that is made from one has a new form, so importing an earlier file again adds rows.

**Tests.** `TestTimesSortAsTheirTextDoes`. `TestTimesAtTheirLimits` and `TestFileOfDuckDB` expect the new form.
