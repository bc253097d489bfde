# Expressions misjudged rows that they should have left unjudged

**Found by** an independent test of Ebb against the libraries that it relies on.

| How it showed | Cause |
|---|---|
| A total of `"49.00"` was unjudged in `total == 49`, and differed from 49 inside a list. A rewind deleted that correct invoice. | Equality existed three times. Only the outermost knew of strings that spell numbers, and cel-go's lists drop an item's error. |
| An invoice that was encoded twice had no `paid_at` for `has`, and a discount of 0 for `.?`. | cel-go says that a field of any scalar is absent. |
| Three tenants with binary ids shared one group. | cel-go's string functions read each bad byte as U+FFFD. So did our unquoting of half a surrogate pair. |
| `key.startsWith("t/\x81")` chose another key than the one that is listed so. | In CEL that escape is a character. |
| `getHours("Local")` went by the node's zone. So did a stored time whose offset fitted that zone, once days were added to it. | Go's `time.LoadLocation` and `time.Parse`. |

**Fix.** `expr/equal.go` is the one equality. It descends into lists, objects, maps and optionals, and also serves `in` and the look-up of a key. A part that surely differs decides, and otherwise an error does.
`expr/guards.go` wraps the operands for which cel-go would guess, and makes those cases errors. The ambiguous escape and the zone `Local` are refused when the expression is compiled.

cel-go has a switch that makes every presence test of a scalar an error. It was not used, since `has(before.x)` of a new key and `has(after.x)` of a balance are rightly false.

An independent test of the fix found that an optional differed from its own value, as in `after.?currency in ["USD"]`. That is now an error too. It also found a right literal of bytes refused, since cel-go gives a literal's end in bytes and its start in characters.

Two mismatches with the manual went with it. An integer literal past 64 bits is now read, and the manual's amount of an add allows for a new key.

**Cost.** Some rows that were judged are now counted as unjudged: `size` and `matches` of a binary key, and `has` of a string. An expression with an optional field makes one more call for each field that it selects. Until an upgrade has ended, old nodes judge as before.

**Tests.** `TestSpelledValuesAreNotJudgedAtAnyDepth`, `TestAStringIsNotTakenForAnObjectWithoutTheField`, `TestBytesAreNotReadAsCharacters`, `TestNoResultDependsOnTheNodesZone` and `TestIntegersPast64BitsCanBeWritten`.
