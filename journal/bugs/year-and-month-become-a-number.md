# A year and a month without quotes become a number (open)

**Found by** an independent test of expressions.

**How it shows.** `--set due=2028/12` stores 169, and `due=2027-1` stores 2026.

**Cause.** The patterns for bare dates lack a year before a slash, and want two digits for a month.

**Not fixed yet.** No attempt has been built. Each pattern has missed some form. A simpler rule to try: refuse an assignment that is only literal numbers joined by signs without spaces.

**Test.** `TestYearAndMonthWithoutQuotesBecomeANumber` is expected to fail.
