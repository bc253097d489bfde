# Computed fixes wrote what nobody meant

**Found by** an independent test of expressions. Each fix exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| `--set due="2027-03-31"` stored 1993, and `zip=01067` stored 1067. `--where 'value.due != 2027-02-01'` chose the rows with that date. | The shell strips the quotes, and what is left is valid arithmetic. | A new expression is refused if it has a bare date, a leading zero, or long numbers that a hyphen joins. |
| `net=string(decimal(value.net) / 1.19)` turned `"12.50"` into 50 digits. With `round(…, 2)`, 15.00 became `"15"`. | The rules on places were applied only to a result that was a number. | They apply to each `string(x)` whose text can reach the result. |
| `--set value=old` gave `{"total":4000,"value":{"total":40}}`. For a key that had not existed, it stored `null` over a bare number. | `value` was the row if that was a bare number, and a field otherwise. | `value=old` puts back the old bytes, and has no result if there were none. |

An object's own field named `value` is still set by `value=…`, as the manual of 0.6.0 had it. Making that replace the row would have turned `value=value.value + 1` into the loss of every document. A field of that name is no longer created that way, and the error says to write `value.value=`.

**Stored expressions.** An index, a check or a recorded fix of an earlier release may have such a literal. Refusing it where it is compiled would have dropped the index's postings and stopped the check. So the doubt is kept beside the compiled expression, and counts only where one is first given. To declare the same index or check again still succeeds.

**Options that were dropped.** Refusing every subtraction of two literals would refuse `10-3`. A pattern over the whole source would refuse `value*100-10`, and dates inside strings. Giving every `string(x)` the field's places would make `string(5) == "5"` false in a condition.

**Cost.** `getHours() < 09` and `1000-10` must be written `9` and `1000 - 10`.

**Tests.** `TestTextWithoutQuotesIsRefusedUnlessItWasAccepted`, `TestAmountInAStringKeepsItsPlaces` and `TestWholeValueIsPutBackAndNeverNested`.
