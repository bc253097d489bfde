# A fix wrote an id into a string as if it were money

**Found by** an independent test of [the rules on places in strings](fixes-wrote-what-nobody-meant.md). No release had it.

**How it showed.** `customer=string(value.customer_id)` over `"1234.0"` stored `"4711.0"`, and a filter with the same expression still found the row.

**Cause.** Every `string(x)` that could reach the result took the places of the text that it replaced.

**Fix.** Only an amount does. That is a number which is rounded, multiplied, divided, or computed from text that `decimal(x)` has read. Any other is written as in a filter.
To take every sum for an amount was considered, but `string(value.id + 1)` would then have kept the bug.

**Cost.** A sum of plain numbers is written as `"12.5"`, as in 0.6.0, unless it says `round(x, 2)`.

**Test.** `TestIDInAStringGainsNoPlaces`.
