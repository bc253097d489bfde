# A year and a month without quotes became a number

**Found by** an independent test of expressions.

**How it showed.** `--set due=2028/12` stored 169, and `due=2027-1` stored 2026.

**Cause.** The patterns for months and telephone numbers each went by counts of digits, and each had missed some form.

**Fix.** One rule replaces two patterns. Whole numbers with only hyphens or slashes between them are refused, unless they are an operand of further arithmetic. So `due=1/3` and `value.due == 2027-1` are refused, while `value.n * (1/3)` and `1 / 3` are not.

**Not chosen.** Refusing only an assignment that is nothing else would miss the same slip in a comparison, a list or a branch.

**Cost.** A new expression such as `10-3` needs spaces. Stored indexes and checks go on working.

**Test.** `TestTextWithoutQuotesIsRefusedUnlessItWasAccepted`.
