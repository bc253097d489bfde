# A span delete was refused for the size of the values that it deleted

**Found by** an independent model's test of transactions.

**How it showed.** Deleting 75,000 keys with values of 6 KB was refused, though the limit is 100,000 keys.

**Cause.** Each KiB of a value cost a step of the request's ration, and a value is loaded to see that its key exists.

**Fix.** Those values cost nothing. The number of keys and the range's size bound the work.

**Test.** `TestValuesDoNotCountAgainstASpanDelete`.

The same report has [two more refusals](long-keys-refused-within-the-limits.md).
