# Filters gave wrong answers on awkward amounts

**Found by** reading how exact decimals are fitted into CEL, and trying sixty expressions at the seams. Sums, exponents, negative zero and repeated members were right. These were not, and none gave a warning:

| Expression | It gave | Cause | Now |
|---|---|---|---|
| `type(value.total) == double` | false for 5.00, so a sum that excluded strings this way lost every whole amount | Whole numbers are held as CEL's `int`, and `type` showed that. | Every number's type is `double`. The type name `int` is refused, since either answer would mislead someone. |
| `value.total != 0` | true for `"0.00"`, so a repair would have taken it back | CEL's values of two types are unequal. Only ordering had been replaced. | The row cannot be judged. The same goes for `==` and `in`. |
| `value.rate in {0.19: "DE"}` | always false | The map compared fractions by address. | A map's keys must be literal strings or integers. |
| `value.list == [1]` | true for `[1e999]` | An unreadable number was an error inside the list, and CEL's lists take an error to equal anything. | The row remembers the error. |
| `x / 1 == x` | false with over 50 digits | Every quotient was rounded. | It is first tried with 100 digits. |

The first idea for strings was to refuse every comparison of one with a number. But `value.total != "n/a"` is how one excludes such rows, and it would then have failed on all the good ones.
So only a string that spells that very number is refused, which is the one case where the two readings disagree.

**Tests.** `TestAwkwardAmounts` and `TestBadExpressionsAreRefused`.
