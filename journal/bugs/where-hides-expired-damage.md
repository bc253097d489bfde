# `rewind --where` did not mention damage that was too old to repair

**Found by** comparing the warnings of one repair by tag with and without an expression.

**Cause.** The expression becomes a list of transactions, and a plan with a list skipped every search for its tags' earlier writes.

**Fix.** It now searches for the keys that still hold such a write from before the history kept. Earlier writes inside the window are still not counted. Most are the ones that the expression rejected, so the warning would come with nearly every use.

**Test.** `TestDamageBeforeTheWindowIsMentioned`.
