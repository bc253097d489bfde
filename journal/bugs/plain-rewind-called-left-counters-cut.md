# A plain rewind called transactions cut for writing a key that is always left

**Found by** an independent check of the promises.

**How it showed.** Transactions added to an always-left counter and wrote an invoice. A plain rewind of the invoices warned that they would be undone only in part, and listed them as `cut`. With `--leave counter/` they were `undone`.

**Cause.** The client kept only the left keys that met the rewind's spans, for the request and for the preview alike.

**Fix.** The request still names only those, so that its user needs no right over the rest. The preview and the node's record have them all.

**Test.** `TestAPlainRewindLeavesWhatTheSettingsDoOutsideItsSpansToo`.
