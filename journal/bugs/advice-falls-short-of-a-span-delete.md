# The advice for a span delete outside a repair's spans falls short

**Found by** an independent model's test of the clients. It came with [the sums of span deletes](undo-overlooks-a-span-delete-elsewhere.md). No data is changed wrongly.

**How it shows.** A transaction puts `acct/1` and deletes `inv/..pay0`. A repair of `acct/` is rightly refused. The advised command adds `inv/`, then `inv0`, then `inv1`, and was refused 19 times. Naming the span works.
If the span delete found no key, `--leave` of it draws a false warning that there is nothing to leave, and with `--dependents cut` the transaction is listed with no reason.

**Cause.** `searchIn` keeps only the prefix of a piece's first key, and drops its end. The client's warning and its reasons look only at keys.

**Fix.** The account also has the spans of such deletes, trimmed by the user's rights, and the advice uses them. Before the client calls a span vacant, it asks whether a span delete was made there.
It asks only if at most 32 spans look vacant, since each takes a search. A cut transaction with no other reason is said to have reached outside the spans.

**Tests.** `TestAdviceCoversASpanDeleteAcrossPrefixes`, `TestPreviewDescribesASpanDeleteThatFoundNoKey`.
