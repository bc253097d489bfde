# A month or a telephone number without quotes became a number

**Found by** an independent test of [the refusal of bare dates](fixes-wrote-what-nobody-meant.md).

**How it showed.** `--set due=12-2027` and `--set phone=1-800-555-1234` were taken for subtractions.

**Cause.** The pattern wanted three digits before the first hyphen.

**Fix.** Whole numbers with only hyphens between them are refused if there are three, or if the second has three digits. So is a month, a slash and a year.

**Cost.** `1-100` and `1/2000` must be written with spaces. `10-3` is still a subtraction.

**Test.** `TestMonthsAndTelephoneNumbersNeedQuotes`.
