# The advice for a span delete outside a repair's spans falls short (open)

**Found by** an independent model's test of the clients. It came with [the sums of span deletes](undo-overlooks-a-span-delete-elsewhere.md). No data is changed wrongly.

**How it shows.** A transaction puts `acct/1` and deletes `inv/..pay0`. A repair of `acct/` is rightly refused. The advised command adds `inv/`, then `inv0`, then `inv1`, and was refused 19 times. Naming the span works.
If the span delete found no key, `--leave` of it draws a false warning that there is nothing to leave, and with `--dependents cut` the transaction is listed with no reason.

**Cause.** `searchIn` keeps only the prefix of a piece's first key, and drops its end. The client's warning and its reasons look only at keys.

**Why it is open.** No fix has been tried. The refusal would have to carry spans in place of prefixes, trimmed by the user's rights.

**Tests.** `TestAdviceFallsShortOfASpanDeleteAcrossPrefixes` and `TestPreviewMisdescribesASpanDeleteThatFoundNoKey` are expected to fail.
