# Expressions could not read imported times, and one loop could be too costly

**Found by** an independent test of the guides' advice.

**How it showed.** `int(timestamp(value.due))`, which the guide to indexes advises, had no result for that page's own dates, for Parquet's times without a zone, or for psql's.
One loop with a pattern over 200 addresses, or with a named zone over 600 times, failed its whole scan as too costly.

**Cause.** CEL reads only full RFC 3339. A row was allowed 16 steps for each byte, while a usual pattern for addresses is charged 40, and a zone was charged 300 for reading its file.

**Fix.** `timestamp` also reads a date, a space for the `T`, a short offset and no zone. It takes the last for UTC, which keeps the fields and the order as they are written. A fix writes a time in the form that its field has, so a date stays a date and nine places stay nine.
A zone is read once, and costs what any string does. A row may take 128 steps for each byte. The most for one row is still ten million.

We also considered charging a counted repeat only for the copies that a short text can reach. That mends this pattern for short addresses, but not for long ones, nor a long body over a list of digits.

**Cost.** Nested loops over a row of under 600 KB may run up to eight times as long before they are refused.

**Tests.** `TestTimesOfTablesAreRead`, `TestTimeKeepsTheFormOfItsField` and `TestOneLoopFitsWithAPatternOrAZone`. Two cases of `TestCostlyExpressionsAreRefused` have become affordable. One now nests four loops in place of two, and the other matches 170 bytes in place of 32.
